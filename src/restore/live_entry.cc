#include "restore/live_entry.h"

#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "cephfs/types.h"
#include "restore/live_inode.h"
#include "restore/restoration.h"

namespace nsrebuild::restore {
namespace {

using store::InodeStatus;
using store::MdsInode;
using store::StatusFields;

// Their records stay below osd_max_write_size.
constexpr size_t kMaxNamesPerWrite = 8 * kBatchSize;

// Whether `inode` is as create_inode makes it, so that giving it away exposes nothing.
bool is_uninitialized(const MdsInode& inode, const InodeStatus& status) {
  if (status.uid != 0) return false;
  if (S_ISLNK(status.mode)) return true;
  bool is_empty = S_ISDIR(status.mode) || (status.size == 0 && status.link_count == 1);
  if (S_ISDIR(status.mode))
    inode.for_each_entry(StatusFields::kOwnership, [&](const InodeStatus&) { return is_empty = false; });
  return is_empty && (status.mode & (S_IRWXG | S_IRWXO)) == 0;
}

bool create_inode(const MdsInode& parent, LostEntry& lost, const store::MdsClient& client) {
  ChangeRecord& change = lost.change.value();
  EntryChange& entry = change.entry.value();
  // Only root can open it until it has its ACL.
  std::optional<MdsInode> inode =
      S_ISLNK(entry.file_type)
          ? parent.create_symlink(entry.name, change.planned.symlink_target, 0, 0)
          : parent.create_entry(entry.name, entry.file_type | (S_ISDIR(entry.file_type) ? S_IRWXU : 0),
                                entry.device);
  // An interrupted command may have created it.
  if (!inode && lost.is_logged)
    inode = client.open_inode(parent.find_entry(entry.name).value_or(InodeStatus{}).inode);
  const InodeStatus status = inode ? inode->read_status(StatusFields::kAll) : InodeStatus{};
  if (!inode || (status.mode & S_IFMT) != entry.file_type) return false;
  if (is_uninitialized(*inode, status)) {
    initialize_inode(*inode, status, change.planned);
  } else if (!change.planned.has_same_ownership({status.uid, status.gid, status.mode & ALLPERMS})) {
    return false;
  }
  entry.created_inode = status.inode;
  return true;
}

// Returns the directory of `path`, which only root can change, and sets `name`.
std::optional<MdsInode> open_lost_found_directory(const std::string& path, std::string& name,
                                                  const store::MdsClient& client) {
  std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  name = names.back();
  names.pop_back();
  std::optional<MdsInode> directory = client.open_inode(cephfs::kRootInode);
  for (const std::string& component : names) {
    const std::optional<InodeStatus> child = directory ? directory->find_entry(component) : std::nullopt;
    directory = child && S_ISDIR(child->mode) ? client.open_inode(child->inode) : std::nullopt;
  }
  return directory;
}

// A rename would replace a name.
std::optional<Reason> link_inode(const MdsInode& parent, const LostEntry& lost,
                                 const store::MdsClient& client) {
  const ChangeRecord& change = lost.change.value();
  const EntryChange& entry = change.entry.value();
  const auto has_name = [&](const MdsInode& directory, const std::string& name) {
    return directory.find_entry(name).value_or(InodeStatus{}).inode == change.inode;
  };
  std::string source_name;
  std::optional<MdsInode> source;
  if (entry.kind == EntryChange::kMove)
    source = open_lost_found_directory(entry.lost_found_path, source_name, client);
  const bool has_source = source && has_name(*source, source_name);
  if (!has_name(parent, entry.name)) {
    const std::optional<MdsInode> inode = client.open_inode(change.inode);
    const InodeStatus status = inode ? inode->read_status(StatusFields::kOwnership) : InodeStatus{};
    if (lost.may_be_withdrawn) return Reason::kLinkUncounted;
    if (!inode || status.link_count == 0 ||
        (entry.kind == EntryChange::kMove && (!has_source || status.link_count > 1)) ||
        !parent.link_entry(entry.name, *inode))
      return Reason::kNameTaken;
  }
  if (has_source) source->unlink_entry(source_name);
  return std::nullopt;
}

std::optional<Reason> send_entry(LostEntry& lost, uint64_t parent_inode, const store::MdsClient& client) {
  const EntryChange& entry = lost.change.value().entry.value();
  const std::optional<MdsInode> parent = client.open_inode(parent_inode);
  if (!parent || parent->read_status(StatusFields::kOwnership).link_count == 0) return Reason::kParentMissing;
  std::optional<Reason> reason;
  change_directory(*parent, entry.parent_mtime_ns, [&] {
    if (entry.kind != EntryChange::kCreate) {
      reason = link_inode(*parent, lost, client);
    } else if (!create_inode(*parent, lost, client)) {
      reason = Reason::kNameTaken;
    }
  });
  return reason;
}

// `creations` are by their numbers in the backup.
void apply_entry(LostEntry& lost, const std::map<uint64_t, const LostEntry*>& creations,
                 const store::MdsClient& client) {
  ChangeRecord& change = lost.change.value();
  uint64_t parent_inode = change.entry.value().parent;
  std::optional<Reason> reason = Reason::kMdsError;
  if (const auto creation = creations.find(parent_inode); creation != creations.end()) {
    parent_inode = creation->second->change.value().entry.value().created_inode;
    lost.has_failed = creation->second->has_failed;
  }
  lost.has_failed =
      lost.has_failed || !try_mds_calls(lost.path, [&] { reason = send_entry(lost, parent_inode, client); });
  if (!lost.has_failed) change.outcome = reason ? ChangeRecord::kSkipped : ChangeRecord::kApplied;
  if (reason) lost.reason = *reason;
  if (change.outcome == ChangeRecord::kSkipped) change.detail = get_reason_info(lost.reason).code;
  spdlog::debug("{} the entry of inode {:#x}", reason ? "skipped" : "sent", lost.inode);
}

std::vector<ChangeRecord> copy_records(std::span<LostEntry* const> entries) {
  std::vector<ChangeRecord> records;
  for (const LostEntry* entry : entries) records.push_back(entry->change.value());
  return records;
}

}  // namespace

void apply_entries(LostEntries& entries, const ChangeLog& log, const ParallelMds& mds) {
  std::vector<LostEntry*> unlogged;
  std::vector<LostEntry*> pending;
  std::map<uint64_t, const LostEntry*> creations;
  for (LostEntry& entry : entries) {
    if (!entry.change) continue;
    if (entry.change->entry.value().kind == EntryChange::kCreate) creations[entry.inode] = &entry;
    if (entry.change->outcome == ChangeRecord::kPending) pending.push_back(&entry);
    if (entry.is_logged) continue;
    entry.change->time_ns = absl::GetCurrentTimeNanos();
    unlogged.push_back(&entry);
  }
  // All are logged first, because each one changes the evidence for the others. An inode's names are in one
  // object of the log, so one write has them all unless a batch ends between them.
  std::ranges::stable_sort(unlogged, {}, &LostEntry::inode);
  for (std::span rest(unlogged); !rest.empty();) {
    size_t count = std::min(kBatchSize, rest.size());
    while (count < std::min(kMaxNamesPerWrite, rest.size()) && rest[count]->inode == rest[count - 1]->inode)
      ++count;
    log.append_records(copy_records(rest.first(count)));
    rest = rest.subspan(count);
  }
  spdlog::debug("the log has {} new entries", unlogged.size());
  for (std::span rest(pending); !rest.empty();) {
    size_t count = 1;
    while (count < std::min(kBatchSize, rest.size()) && rest[count]->depth == rest.front()->depth) ++count;
    mds.for_each_index(count, [&](size_t index) { apply_entry(*rest[index], creations, mds.client); });
    mds.client.sync_changes();
    log.store_outcomes(copy_records(rest.first(count)));
    rest = rest.subspan(count);
  }
}

}  // namespace nsrebuild::restore
