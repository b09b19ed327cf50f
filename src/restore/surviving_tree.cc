#include "restore/surviving_tree.h"

#include <sys/stat.h>

#include "restore/acl.h"

namespace nsrebuild::restore {
namespace {

// One thread walks a subtree.
constexpr uint64_t kMaxWalkedEntryCount = 10'000'000;

}  // namespace

bool TreeEntry::is_directory() const { return S_ISDIR(status.mode); }

TreeEntry SurvivingTree::make_entry(const store::InodeStatus& status) const {
  const auto lost = inodes_.find(status.inode);
  if (lost == inodes_.end()) return {status, true};
  TreeEntry entry{status};
  if (const Attributes* known = lost->second.find_known_attributes()) {
    entry.is_known = true;
    entry.status.uid = known->uid;
    entry.status.gid = known->gid;
    entry.status.mode = (status.mode & S_IFMT) | known->permissions;
  }
  return entry;
}

bool SurvivingTree::is_ownership_unchanged(const store::InodeStatus& status) const {
  if (const auto lost = inodes_.find(status.inode); lost != inodes_.end())
    return lost->second.state != LostInode::kExcluded || status.uid == 0;
  if (const auto found = repaired_.ancestor_modes.find(status.inode); found != repaired_.ancestor_modes.end())
    return found->second.uid == status.uid && ((found->second.permissions ^ status.mode) & ALLPERMS) == 0;
  return status.uid == 0 || status.ctime_ns < repaired_.job_start_time_ns;
}

TreeEntry SurvivingTree::get_ancestor(uint64_t inode) const {
  if (const std::lock_guard lock(mutex_); ancestors_.contains(inode)) return ancestors_.at(inode);
  const std::optional<store::MdsInode> directory = mds_.client.open_inode(inode);
  const store::InodeStatus status =
      directory ? directory->read_status(store::StatusFields::kAll) : store::InodeStatus{};
  const TreeEntry entry = status.link_count > 0 && is_ownership_unchanged(status)
                              ? make_entry(status)
                              : TreeEntry{{inode, S_IFDIR | ACCESSPERMS}, true};
  const std::lock_guard lock(mutex_);
  return ancestors_.try_emplace(inode, entry).first->second;
}

std::optional<PrivateDirectory> SurvivingTree::find_private_directory(
    const std::vector<uint64_t>& ancestors) const {
  std::optional<uint32_t> uid;
  auto highest = ancestors.end();
  for (auto ancestor = ancestors.begin(); ancestor != ancestors.end(); ++ancestor) {
    const auto [status, is_known] = get_ancestor(*ancestor);
    if (!is_known) continue;
    if (status.uid == 0 || status.uid != uid.value_or(status.uid)) break;
    uid = status.uid;
    // The group bits are an ACL's mask, so they cover its named users too.
    if ((status.mode & (S_IXGRP | S_IXOTH)) == 0) highest = ancestor;
  }
  // Within a shared directory, it may have been closed only after the others had put their files there.
  if (highest == ancestors.end() || !std::all_of(std::next(highest), ancestors.end(), [&](uint64_t inode) {
        const TreeEntry above = get_ancestor(inode);
        return above.is_known && (above.status.mode & (S_IWGRP | S_IWOTH)) == 0;
      }))
    return std::nullopt;
  const store::InodeStatus status = get_ancestor(*highest).status;
  return PrivateDirectory{status.inode, status.uid, status.gid};
}

uint32_t SurvivingTree::read_group_bits(const TreeEntry& directory) const {
  const std::optional<store::MdsInode> inode = mds_.client.open_inode(directory.status.inode);
  return inode ? restrict_permissions(directory.status.mode, inode->read_xattr(kAccessAclXattr)) & S_IRWXG
               : 0;
}

SurvivingTree::WalkResult SurvivingTree::walk_subtree(
    uint64_t directory, const std::function<Action(const TreeEntry&, bool is_child)>& visit) const {
  WalkResult result = kComplete;
  uint64_t entry_count = 0;
  for (std::vector<uint64_t> pending{directory}; !pending.empty() && result == kComplete;) {
    mds_.check_interruption();
    const bool is_child = pending.back() == directory;
    const std::optional<store::MdsInode> inode = mds_.client.open_inode(pending.back());
    pending.pop_back();
    if (!inode) continue;
    inode->for_each_entry(store::StatusFields::kOwnership, [&](const store::InodeStatus& status) {
      const Action action = visit(make_entry(status), is_child);
      if (action == kContinue && S_ISDIR(status.mode)) pending.push_back(status.inode);
      if (action == kStop) result = kStopped;
      if (++entry_count > kMaxWalkedEntryCount) result = kTooLarge;
      return result == kComplete;
    });
  }
  return result;
}

}  // namespace nsrebuild::restore
