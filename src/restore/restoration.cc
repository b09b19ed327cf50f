#include "restore/restoration.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "restore/live_inode.h"
#include "restore/precedence.h"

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

// After an error the change stays pending, since a part of it may have taken effect.
void send_changes(std::span<LostInode* const> inodes, const ParallelMds& mds) {
  mds.for_each_index(inodes.size(), [&](size_t index) {
    LostInode& lost = *inodes[index];
    std::optional<Reason> reason = Reason::kMdsError;
    if (try_mds_calls(lost.path, [&] { reason = apply_change(lost, mds.client); }))
      lost.change.value().outcome = reason ? ChangeRecord::kSkipped : ChangeRecord::kApplied;
    spdlog::debug("{} the change of inode {:#x}", reason ? "skipped" : "sent", lost.inode);
    if (reason) lost.exclude(*reason);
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

void apply_batches(std::vector<LostInode*> changed, const ChangeLog& log, const ParallelMds& mds) {
  // The files come first, while the lost directories still keep the users away from them.
  std::ranges::stable_sort(changed, {}, &LostInode::is_directory);
  for (size_t first = 0; first < changed.size(); first += kBatchSize) {
    mds.check_interruption();
    if (first > 0) spdlog::info("{} of {} inodes are done", first, changed.size());
    apply_batch(std::span(changed).subspan(first, std::min(kBatchSize, changed.size() - first)), log, mds);
  }
}

// Afterwards each `change` that follows an interrupted one starts from that one's result.
void finish_replaced_changes(LostInodes& inodes, const ChangeLog& log, const ParallelMds& mds) {
  const std::vector<LostInode*> replaced =
      select_inodes(inodes, [](const LostInode& lost) { return lost.unfinished_change != nullptr; });
  for (LostInode* lost : replaced) std::swap(lost->change.value(), *lost->unfinished_change);
  apply_batches(replaced, log, mds);
  for (LostInode* lost : replaced) {
    lost->records.back() = lost->change.value();
    lost->change = std::move(*std::exchange(lost->unfinished_change, nullptr));
    if (lost->state == LostInode::kExcluded) {
      lost->change.reset();
    } else {
      lost->state = LostInode::kRestored;
      lost->current = lost->change.value().prior;
    }
  }
}

}  // namespace

void inspect_inodes(LostInodes& inodes, const ChangeLog& log, const ParallelMds& mds) {
  log.for_each_record([&](uint64_t inode, std::optional<ChangeRecord> record) {
    const auto found = inodes.find(inode);
    if (found == inodes.end() || (record && record->entry)) return;
    if (record) return found->second.records.push_back(std::move(*record));
    found->second.exclude(Reason::kLogDamaged);
  });
  const std::vector<LostInode*> all = select_inodes(inodes, [](const LostInode& /*lost*/) { return true; });
  mds.for_each_index(all.size(), [&](size_t index) {
    LostInode& lost = *all[index];
    if (!try_mds_calls(lost.path, [&] { inspect_inode(lost, mds.client); })) lost.exclude(Reason::kMdsError);
    if (lost.state == LostInode::kInterrupted) lost.change = lost.records.back();
  });
}

void plan_changes(LostInodes& inodes, const AttributeSource& source, const ParallelMds& mds) {
  const std::string origin = source.describe_origin();
  // Each change takes the memory of the decisions before it.
  for (Decisions decisions = source.decide_attributes(inodes, mds); !decisions.empty();
       decisions.erase(decisions.begin())) {
    auto& [inode, decision] = *decisions.begin();
    LostInode& lost = inodes.at(inode);
    if (!lost.accepts_proposal(source.is_guess())) continue;
    if (const Reason* reason = std::get_if<Reason>(&decision)) {
      if (*reason == Reason::kListedAsLocked && lost.state == LostInode::kLocked) lost.exclude(*reason);
      // An earlier source that has rejected its own line has told the operator more.
      if (lost.reason == Reason::kNotListed || lost.reason == Reason::kNotInBackup) lost.reason = *reason;
      continue;
    }
    auto& proposal = std::get<Proposal>(decision);
    if (proposal.origin.empty()) proposal.origin = origin;
    lost.backup_size = std::max(lost.backup_size, proposal.size);
    merge_proposal(lost, std::move(proposal), source.is_guess());
  }
}

void apply_changes(LostInodes& inodes, const ChangeLog& log, const ParallelMds& mds) {
  finish_replaced_changes(inodes, log, mds);
  apply_batches(select_inodes(inodes, [](const LostInode& lost) { return lost.change.has_value(); }), log,
                mds);
}

}  // namespace nsrebuild::restore
