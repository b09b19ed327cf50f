#include "restore/acl_traces.h"

#include <sys/stat.h>

#include <deque>

#include "restore/acl.h"

namespace nsrebuild::restore {
namespace {

constexpr size_t kMaxSampledEntryCount = 1000;

}  // namespace

std::string AclTraces::read_acl(uint64_t inode, const char* xattr_name) const {
  const std::optional<store::MdsInode> opened = client_.open_inode(inode);
  return opened ? opened->read_xattr(xattr_name) : "";
}

AclTraces::Sample AclTraces::read_sample(uint64_t directory) const {
  Sample sample;
  bool has_entry_without_acl = false;
  size_t entry_count = 0;
  for (std::deque<uint64_t> pending{directory}; !pending.empty() && entry_count < kMaxSampledEntryCount;
       pending.pop_front()) {
    const std::optional<store::MdsInode> opened = client_.open_inode(pending.front());
    if (!opened) continue;
    const bool is_child = pending.front() == directory;
    opened->for_each_entry(store::StatusFields::kOwnership, [&](const store::InodeStatus& entry) {
      const bool is_directory = S_ISDIR(entry.mode);
      if (inodes_.contains(entry.inode)) {
        if (is_directory) pending.push_back(entry.inode);
      } else if (is_directory || (!has_entry_without_acl && !S_ISLNK(entry.mode) && entry.link_count == 1)) {
        sample.common_acl = read_acl(entry.inode, is_directory ? kDefaultAclXattr : kAccessAclXattr);
        has_entry_without_acl |= sample.common_acl.empty();
        if (is_directory && is_child && sample.default_acl.empty()) sample.default_acl = sample.common_acl;
      }
      return ++entry_count < kMaxSampledEntryCount;
    });
    if (has_entry_without_acl) return {sample.default_acl};
  }
  return sample;
}

AclTraces::Sample AclTraces::get_sample(uint64_t directory) const {
  if (const std::lock_guard lock(mutex_); samples_.contains(directory)) return samples_.at(directory);
  Sample sample = read_sample(directory);
  const std::lock_guard lock(mutex_);
  return samples_.try_emplace(directory, std::move(sample)).first->second;
}

std::string AclTraces::find_acl(const LostInode& lost) const {
  for (const uint64_t ancestor : lost.ancestors ? *lost.ancestors : std::vector<uint64_t>()) {
    const bool is_intact = !inodes_.contains(ancestor);
    std::string acl = read_acl(ancestor, kDefaultAclXattr);
    if (acl.empty() && !is_intact) acl = get_sample(ancestor).common_acl;
    if (!acl.empty()) return acl;
    if (is_intact) break;
  }
  if (!lost.is_directory()) return "";
  const Sample sample = get_sample(lost.inode);
  return sample.default_acl.empty() ? sample.common_acl : sample.default_acl;
}

}  // namespace nsrebuild::restore
