#include "restore/restoration.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "restore/acl.h"
#include "restore/live_inode.h"

namespace nsrebuild::restore {
namespace {

template <class Predicate>
std::vector<LostInode*> select_inodes(LostInodes& inodes, Predicate predicate) {
  std::vector<LostInode*> selected;
  for (auto& [number, lost] : inodes) {
    if (predicate(lost)) selected.push_back(&lost);
  }
  return selected;
}

// Whether an earlier command has restored all of `planned`.
bool is_repeated(const LostInode& lost, const Attributes& planned) {
  return lost.state == LostInode::kRestored && !planned.mtime_ns &&
         (planned.xattrs.empty() || std::ranges::any_of(lost.records, [&](const ChangeRecord& record) {
            return record.outcome == ChangeRecord::kApplied && record.planned.xattrs == planned.xattrs;
          }));
}

void send_changes(std::span<LostInode* const> inodes, const ParallelMds& mds) {
  mds.for_each_index(inodes.size(), [&](size_t index) {
    LostInode& lost = *inodes[index];
    const std::optional<Reason> reason = apply_change(lost, mds.client);
    lost.change.value().outcome = reason ? ChangeRecord::kSkipped : ChangeRecord::kApplied;
    spdlog::debug("{} the change of inode {:#x}", reason ? "skipped" : "sent", lost.inode);
    if (!reason) return;
    lost.state = LostInode::kExcluded;
    lost.reason = *reason;
  });
}

void apply_batch(std::span<LostInode* const> batch, const ChangeLog& log, const ParallelMds& mds) {
  std::vector<ChangeRecord> records;
  for (LostInode* lost : batch) {
    if (lost->state == LostInode::kInterrupted) continue;
    lost->change.value().time_ns = absl::GetCurrentTimeNanos();
    records.push_back(lost->change.value());
  }
  log.append_records(records);
  spdlog::debug("logged {} changes", records.size());
  // The replacement of a file by a symlink saves and resets its directory's mtime, so directories follow.
  const auto first_directory = std::ranges::find_if(batch, &LostInode::is_directory);
  send_changes({batch.begin(), first_directory}, mds);
  send_changes({first_directory, batch.end()}, mds);
  mds.client.sync_changes();
  spdlog::debug("synced {} changes", batch.size());
  records.clear();
  for (const LostInode* lost : batch) records.push_back(lost->change.value());
  log.store_outcomes(records);
}

}  // namespace

void sanitize_attributes(uint32_t file_type, Proposal& proposal) {
  Attributes& attributes = proposal.attributes;
  const auto add_detail = [&](const char* text) {
    proposal.detail += (proposal.detail.empty() ? "" : "; ") + std::string(text);
  };
  // The file's contents may have changed since the source saw these privileges.
  if (!S_ISDIR(file_type) && (attributes.permissions & (S_ISUID | S_ISGID)) != 0) {
    attributes.permissions &= ~(S_ISUID | S_ISGID);
    add_detail("without its set-id bits");
  }
  if (attributes.xattrs.erase("security.capability") > 0) add_detail("without security.capability");
  if (!S_ISDIR(file_type)) attributes.default_acl.clear();
  if (S_ISLNK(file_type) || !attributes.symlink_target.empty()) {
    attributes.permissions = ACCESSPERMS;
    attributes.access_acl.clear();
  }
  attributes.access_acl = apply_permissions(attributes.access_acl, attributes.permissions);
}

void inspect_inodes(LostInodes& inodes, const ChangeLog& log, const ParallelMds& mds) {
  log.for_each_record([&](uint64_t inode, std::optional<ChangeRecord> record) {
    const auto found = inodes.find(inode);
    if (found == inodes.end() || (record && record->entry)) return;
    if (record) return found->second.records.push_back(std::move(*record));
    found->second.state = LostInode::kExcluded;
    found->second.reason = Reason::kLogDamaged;
  });
  const std::vector<LostInode*> all = select_inodes(inodes, [](const LostInode& /*lost*/) { return true; });
  mds.for_each_index(all.size(), [&](size_t index) {
    LostInode& lost = *all[index];
    inspect_inode(lost, mds.client);
    if (lost.state == LostInode::kInterrupted) lost.change = lost.records.back();
  });
}

void plan_changes(LostInodes& inodes, const AttributeSource& source, const ParallelMds& mds) {
  const std::string origin = source.describe_origin();
  for (auto& [inode, decision] : source.decide_attributes(inodes, mds)) {
    LostInode& lost = inodes.at(inode);
    if (!lost.accepts_proposal(source.is_guess())) continue;
    if (const Reason* reason = std::get_if<Reason>(&decision)) {
      // An earlier source that has rejected its own line has told the operator more.
      if (lost.reason == Reason::kNotListed || lost.reason == Reason::kNotInBackup) lost.reason = *reason;
      continue;
    }
    auto& proposal = std::get<Proposal>(decision);
    sanitize_attributes(lost.file_type, proposal);
    Attributes& planned = proposal.attributes;
    if (planned.mtime_ns == lost.status.mtime_ns && planned.symlink_target.empty()) planned.mtime_ns.reset();
    const bool is_same = planned.has_same_access(lost.current) && planned.symlink_target.empty();
    if (is_same && lost.state == LostInode::kLocked && !source.predates_job()) {
      lost.state = LostInode::kExcluded;
      lost.reason = Reason::kListedAsLocked;
      continue;
    }
    // A confirmed guess is logged, and so becomes evidence.
    if (is_same && is_repeated(lost, planned)) continue;
    lost.change = {.inode = inode,
                   .sequence = lost.records.empty() ? 0 : lost.records.back().sequence + 1,
                   .path = lost.path,
                   .source = origin,
                   .is_guess = source.is_guess(),
                   .detail = std::move(proposal.detail),
                   .prior = lost.current,
                   .planned = planned,
                   .prior_ctime_ns = lost.status.ctime_ns};
    lost.change->prior.mtime_ns = lost.status.mtime_ns;
  }
}

void apply_changes(LostInodes& inodes, const ChangeLog& log, const ParallelMds& mds) {
  std::vector<LostInode*> changed =
      select_inodes(inodes, [](const LostInode& lost) { return lost.change.has_value(); });
  // The files come first, while the lost directories still keep the users away from them.
  std::ranges::stable_sort(changed, {}, &LostInode::is_directory);
  for (size_t first = 0; first < changed.size(); first += kBatchSize) {
    mds.check_interruption();
    if (first > 0) spdlog::info("{} of {} inodes are done", first, changed.size());
    apply_batch(std::span(changed).subspan(first, std::min(kBatchSize, changed.size() - first)), log, mds);
  }
}

}  // namespace nsrebuild::restore
