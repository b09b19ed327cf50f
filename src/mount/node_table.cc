#include "mount/node_table.h"

#include "mount/errno_error.h"

namespace nsrebuild::mount {
namespace {

bool are_equivalent(const Node& left, const Node& right) {
  if (left.parent != right.parent || left.name != right.name) return false;
  return left.directory && right.directory ? *left.directory == *right.directory
                                           : left.directory == right.directory;
}

}  // namespace

NodeTable::Record NodeTable::get_record(InodeNumber inode) const {
  const std::lock_guard lock(mutex_);
  const auto found = slots_.find(inode);
  if (found == slots_.end()) throw ErrnoError(ESTALE);
  return {found->second.node, found->second.open_file.lock()};
}

std::shared_ptr<OpenFile> NodeTable::update_node(const NodePtr& node, uint64_t reference_count) {
  const std::lock_guard lock(mutex_);
  if (reference_count == 0 && !slots_.contains(node->inode)) return nullptr;
  Slot& slot = slots_[node->inode];
  slot.reference_count += reference_count;
  // Keeping an equivalent node lets all of its children share one parent chain.
  if (!slot.node || !are_equivalent(*slot.node, *node)) slot.node = node;
  return slot.open_file.lock();
}

void NodeTable::release_references(InodeNumber inode, uint64_t reference_count) {
  const std::lock_guard lock(mutex_);
  const auto found = slots_.find(inode);
  if (found == slots_.end() || inode == cephfs::kRootInode) return;
  found->second.reference_count -= std::min(reference_count, found->second.reference_count);
  if (found->second.reference_count == 0) slots_.erase(found);
}

std::shared_ptr<OpenFile> NodeTable::share_open_file(
    InodeNumber inode, const std::function<std::shared_ptr<OpenFile>(std::shared_ptr<WriteErrors>)>& create) {
  const std::lock_guard lock(mutex_);
  Slot& slot = slots_.at(inode);
  if (!slot.write_errors) slot.write_errors = std::make_shared<WriteErrors>();
  std::shared_ptr<OpenFile> open_file = slot.open_file.lock();
  if (!open_file) slot.open_file = open_file = create(slot.write_errors);
  return open_file;
}

std::shared_ptr<OpenFile> NodeTable::reference_open_file(InodeNumber inode) {
  const std::lock_guard lock(mutex_);
  const auto found = slots_.find(inode);
  std::shared_ptr<OpenFile> open_file = found == slots_.end() ? nullptr : found->second.open_file.lock();
  if (open_file) ++found->second.reference_count;
  return open_file;
}

bool NodeTable::mark_seen_under_lease(InodeNumber inode) {
  const std::lock_guard lock(mutex_);
  return std::exchange(slots_.at(inode).is_seen_under_lease, true);
}

uint64_t NodeTable::exchange_cache_generation(InodeNumber inode, uint64_t generation) {
  const std::lock_guard lock(mutex_);
  return std::exchange(slots_.at(inode).cache_generation, generation);
}

}  // namespace nsrebuild::mount
