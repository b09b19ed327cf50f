#include "mount/filesystem.h"

#include <spdlog/spdlog.h>

#include "mount/acl.h"
#include "mount/errno_error.h"
#include "mount/fence.h"

namespace nsrebuild::mount {
namespace {

void require_valid_name(std::string_view name) {
  if (name.size() > cephfs::kMaxNameLength) throw ErrnoError(ENAMETOOLONG);
}

// A stock client reserves this name in every directory for its snapshots.
void require_creatable_name(std::string_view name) {
  require_valid_name(name);
  if (name == ".snap") throw ErrnoError(EPERM);
}

}  // namespace

Filesystem::Filesystem(const job::Backend& backend, const job::JobSelector& selector,
                       const store::FilesystemInfo& info, bool is_writable)
    : store_(backend.store),
      cluster_(backend.cluster),
      default_data_pool_(info.data_pools.front()),
      is_writable_(is_writable),
      monitor_(backend, selector, info),
      views_(&monitor_, info.metadata_pool),
      tree_(store_, views_, info),
      writer_(store_, monitor_, views_, tree_, info),
      read_ahead_pool_(store_) {
  monitor_.poll_job();
  if (monitor_.is_closed()) throw Error(monitor_.describe_state(), ExitCode::kRefused);
  if (is_writable && monitor_.get_plan()) writer_.acquire_lease();
  nodes_.update_node(tree_.locate_inode(cephfs::kRootInode, true)->node, 1);
}

int Filesystem::handle_exception(const std::exception& exception, bool is_write) {
  int error_number = EIO;
  try {
    throw;
  } catch (const ErrnoError& error) {
    error_number = error.code().value();
  } catch (const LeaseLostError& error) {
    monitor_.close_mount(error.what());
  } catch (const store::StoreError& error) {
    const int cause = error.get_error_number();
    if (cause == ESHUTDOWN) monitor_.close_mount("its write lease was revoked or taken over");
    if (cause == ENOSPC || cause == EDQUOT) error_number = cause;
    if (!is_closed()) spdlog::error("{}", error.what());
  } catch (const Error& error) {
    if (is_write && error.get_exit_code() == ExitCode::kRefused) error_number = EROFS;
    if (!is_closed()) spdlog::error("{}", error.what());
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
  }
  if (!is_closed()) return error_number;
  // EROFS would tell the caller that nothing was written.
  if (dynamic_cast<const UnknownOutcome*>(&exception) != nullptr) return EIO;
  return is_write ? EROFS : ESTALE;
}

Entry Filesystem::lookup_entry(InodeNumber directory, std::string_view name) {
  require_valid_name(name);
  const NodePtr parent = get_directory(directory);
  std::optional<Entry> entry = tree_.find_entry(parent, name);
  if (!entry) throw ErrnoError(ENOENT);
  // A duplicate primary dentry can make a directory its own descendant.
  for (const Node* ancestor = parent.get(); entry->node->directory && ancestor;
       ancestor = ancestor->parent.get()) {
    if (ancestor->inode == entry->node->inode) throw ErrnoError(ELOOP);
  }
  if (const auto open_file = nodes_.update_node(entry->node, 0))
    entry->store = open_file->reload_entry().store;
  nodes_.update_node(entry->node, 1);
  writer_.apply_directory_mtime(entry->store.inode);
  return std::move(*entry);
}

Entry Filesystem::get_entry(InodeNumber inode) {
  const NodeTable::Record record = nodes_.get_record(inode);
  if (record.open_file) return record.open_file->reload_entry();
  // The root of a closed mount stays accessible, so that users can read its state.
  if (inode == cephfs::kRootInode && is_closed()) return {record.node, *record.node->directory};
  std::optional<Entry> entry = tree_.reload_entry(record.node);
  if (!entry) {
    // A moving directory is under neither name between the publications of its two parents.
    if (!record.node->directory) throw ErrnoError(ESTALE);
    return {record.node, *record.node->directory};
  }
  nodes_.update_node(entry->node, 0);
  writer_.apply_directory_mtime(entry->store.inode);
  return std::move(*entry);
}

Listing Filesystem::list_directory(InodeNumber directory) {
  return tree_.get_reader().list_directory(*get_directory(directory));
}

std::unique_ptr<FileHandle> Filesystem::open_file(InodeNumber inode, bool is_for_writing) {
  const Entry entry = get_entry(inode);
  if (!entry.store.inode.is_regular_file()) throw ErrnoError(EISDIR);
  if (is_for_writing) {
    require_write_access();
    writer_.require_writable(entry);
  }
  std::unique_ptr<FileHandle> handle = make_file_handle(entry);
  handle->file->reload_entry();  // Another handle may have been flushed and released since get_entry.
  return handle;
}

std::unique_ptr<FileHandle> Filesystem::make_file_handle(const Entry& entry) {
  std::shared_ptr<OpenFile> file = nodes_.share_open_file(entry.node->inode, [&] {
    return std::make_shared<OpenFile>(tree_, writer_, total_dirty_bytes_, entry);
  });
  return std::make_unique<FileHandle>(std::move(file), read_ahead_pool_);
}

FileSlice Filesystem::read_file(FileHandle& handle, uint64_t offset, uint64_t length) {
  monitor_.get_plan();  // Throws if the mount is closed.
  return handle.read_ahead.read_range(handle.file->prepare_read(), offset, length);
}

Entry Filesystem::create_inode(InodeNumber directory, const std::string& name, uint32_t mode,
                               const Caller& caller) {
  require_write_access();
  require_creatable_name(name);
  Entry parent = get_entry(directory);
  parent.node = get_directory(directory);
  Entry entry = writer_.create_inode(parent, name, mode, caller);
  nodes_.update_node(entry.node, 1);
  return entry;
}

void Filesystem::write_file(FileHandle& handle, uint64_t offset, std::string_view bytes) {
  monitor_.get_plan();  // Throws if the mount is closed.
  handle.file->write_range(offset, bytes);
}

Entry Filesystem::set_attributes(InodeNumber inode, const AttributeChange& change) {
  require_write_access();
  const auto update = [&](cephfs::InodeStore& store, Transaction& transaction) {
    cephfs::Inode& attributes = store.inode;
    if (change.mode) set_permissions(store, *change.mode);
    if (change.uid) attributes.uid = *change.uid;
    if (change.gid) attributes.gid = *change.gid;
    if (change.removes_capabilities) attributes.xattr_version += store.xattrs.erase(kCapabilityXattr);
    if (change.size) {
      if (!attributes.is_regular_file()) throw ErrnoError(EINVAL);
      writer_.require_permitted_size(attributes, *change.size);
      resize_file(writer_.get_filesystem_writer(), attributes, *change.size, transaction);
      attributes.mtime = attributes.ctime;
    }
    if (change.atime) attributes.atime = *change.atime;
    if (change.mtime) attributes.mtime = *change.mtime;
    if (change.atime || change.mtime) ++attributes.time_warp_seq;
  };
  const NodeTable::Record record = nodes_.get_record(inode);
  Entry entry =
      record.open_file ? record.open_file->update_inode(update) : writer_.update_inode(record.node, update);
  nodes_.update_node(entry.node, 0);
  return entry;
}

void Filesystem::remove_entry(InodeNumber directory, const std::string& name, bool is_directory) {
  require_write_access();
  writer_.remove_entry(get_directory(directory), name, is_directory);
}

void Filesystem::rename_entry(InodeNumber directory, const std::string& name, const std::string& new_name,
                              bool may_replace) {
  require_write_access();
  require_creatable_name(new_name);
  writer_.rename_entry(get_directory(directory), name, new_name, may_replace);
}

void Filesystem::refuse_write(InodeNumber inode, int error_number) {
  require_write_access();
  const Entry entry = get_entry(inode);
  require_writable_directory(monitor_, entry.node->directory ? *entry.node : *entry.node->parent);
  throw ErrnoError(error_number);
}

store::PoolUsage Filesystem::query_usage() {
  return cluster_.get_pool_usage(default_data_pool_).value_or(store::PoolUsage{});
}

NodePtr Filesystem::get_directory(InodeNumber inode) const {
  NodePtr node = nodes_.get_record(inode).node;
  if (!node->directory) throw ErrnoError(ENOTDIR);
  return node;
}

void Filesystem::require_write_access() const {
  if (!is_writable_) throw ErrnoError(EROFS);
}

}  // namespace nsrebuild::mount
