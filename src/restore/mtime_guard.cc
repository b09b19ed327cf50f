#include "restore/mtime_guard.h"

#include <absl/hash/hash.h>
#include <absl/time/clock.h>
#include <fmt/format.h>

#include "restore/symlink_replacement.h"

namespace nsrebuild::restore {

MtimeGuard::MtimeGuard(const LostInodes& inodes, const LostEntries& entries, const ParallelMds& mds)
    : mds_(mds) {
  for (const auto& [inode, lost] : inodes) {
    if (lost.change && !lost.change->planned.symlink_target.empty() && lost.ancestors)
      directories_[lost.ancestors->front()].changed_names.insert({lost.get_name(), get_temporary_name(lost)});
  }
  add_entries(entries);
  for_each_directory(
      [](const store::MdsInode&, Directory& directory, uint64_t digest) { directory.digest = digest; });
}

// A directory that this command has recreated is added by the second call, and began empty.
void MtimeGuard::add_entries(const LostEntries& entries) {
  std::map<uint64_t, uint64_t> created_inodes;
  for (const LostEntry& lost : entries) {
    if (!lost.change) continue;
    const EntryChange& entry = lost.change->entry.value();
    if (entry.kind == EntryChange::kCreate) created_inodes[lost.inode] = entry.created_inode;
    if (lost.is_finished || (lost.is_logged && lost.change->outcome == ChangeRecord::kSkipped)) continue;
    const auto created = created_inodes.find(entry.parent);
    directories_[created != created_inodes.end() ? created->second : entry.parent].changed_names.insert(
        entry.name);
  }
}

void MtimeGuard::for_each_directory(
    const std::function<void(const store::MdsInode&, Directory&, uint64_t digest)>& visit) {
  std::vector<uint64_t> numbers;
  numbers.reserve(directories_.size());
  for (const auto& [number, directory] : directories_) numbers.push_back(number);
  mds_.for_each_index(numbers.size(), [&](size_t index) {
    try_mds_calls(fmt::format("the mtime of inode {:#x}", numbers[index]), [&] {
      const std::optional<store::MdsInode> inode = mds_.client.open_inode(numbers[index]);
      if (!inode) return;
      Directory& directory = directories_.at(numbers[index]);
      uint64_t digest = 0;
      inode->for_each_name(store::StatusFields::kOwnership,
                           [&](std::string_view name, const store::InodeStatus& status) {
                             if (!directory.changed_names.contains(name))
                               digest += absl::HashOf(name, status.inode);
                             return true;
                           });
      visit(*inode, directory, digest);
    });
  });
}

void MtimeGuard::raise_mtimes(const LostEntries& entries) {
  add_entries(entries);
  for_each_directory([](const store::MdsInode& inode, const Directory& directory, uint64_t digest) {
    if (digest != directory.digest) inode.set_mtime(absl::GetCurrentTimeNanos());
  });
  mds_.client.sync_changes();
}

}  // namespace nsrebuild::restore
