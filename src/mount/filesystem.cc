#include "mount/filesystem.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "mount/acl.h"
#include "mount/errno_error.h"

namespace nsrebuild::mount {
namespace {

void require_valid_name(std::string_view name) {
  if (name.size() > cephfs::kMaxNameLength) throw ErrnoError(ENAMETOOLONG);
}

struct OutdatedSizeError : ErrnoError {
  OutdatedSizeError() : ErrnoError(ESTALE) {}
};

// A stock client reserves this name in every directory for its snapshots.
void require_creatable_name(std::string_view name) {
  require_valid_name(name);
  if (name == ".snap") throw ErrnoError(EPERM);
}

}  // namespace

Filesystem::Filesystem(const job::Backend& backend, const job::JobSelector& selector,
                       const store::FilesystemInfo& info, bool is_writable, ClientFence client_fence)
    : store_(backend.store),
      cluster_(backend.cluster),
      default_data_pool_(info.data_pools.front()),
      is_writable_(is_writable),
      monitor_(backend, selector, info),
      tree_(store_, monitor_, info),
      writer_(backend, monitor_, tree_, info, std::move(client_fence)),
      removed_data_(store_, info),
      read_ahead_pool_(store_) {
  read_ahead_pool_.confirm_holes = std::bind_front(&Filesystem::confirm_holes, this);
  monitor_.poll_job();
  if (monitor_.is_closed()) throw Error(monitor_.describe_state(), ExitCode::kRefused);
  if (is_writable && monitor_.get_plan()) writer_.acquire_lease();
  nodes_.update_node(tree_.read_root_node(), 1);
}

void Filesystem::run_read(absl::FunctionRef<void()> read) {
  for (;;) {
    const engine::Duration started_at = monitor_.get_runtime().get_monotonic_time();
    try {
      return read();
    } catch (const store::StoreError& error) {
      if (error.get_error_number() != ETIMEDOUT || is_closed() || suspensions_.record_tick() <= started_at)
        throw;
    }
  }
}

int Filesystem::handle_exception(const std::exception& exception, bool is_write) {
  int error_number = EIO;
  try {
    throw;
  } catch (const FenceError& error) {
    error_number = EROFS;
    log_refusal(error);
  } catch (const ErrnoError& error) {
    error_number = error.code().value();
  } catch (const LeaseLostError& error) {
    monitor_.close_mount(error.what());
  } catch (const store::StoreError& error) {
    ++cache_generation_;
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
  const bool is_outcome_unknown = dynamic_cast<const UnknownOutcome*>(&exception) != nullptr;
  if (!is_closed()) {
    // The kernel takes an error for "no effect". The names and sizes that it has cached must expire first.
    if (is_outcome_unknown) monitor_.get_runtime().sleep_for(2 * kCacheTimeout);
    return error_number;
  }
  // EROFS would tell the caller that nothing was written.
  if (is_outcome_unknown) return EIO;
  return is_write ? EROFS : ESTALE;
}

NamedEntry Filesystem::lookup_entry(InodeNumber directory, std::string_view name, bool is_privileged) {
  require_valid_name(name);
  if (!is_privileged) require_current_permissions(directory);
  const NodePtr parent = get_directory(directory);
  const bool holds_lease = writer_.holds_lease();
  const std::optional<NameTarget> target = tree_.resolve_name(parent, name);
  if (!target) throw ErrnoError(ENOENT);
  // The inode may have moved to a directory that this user cannot enter.
  if (!is_privileged && !target->is_current) throw ErrnoError(EACCES);
  const InodeNumber inode = target->node->inode;
  // A duplicate primary dentry can make a directory its own descendant.
  for (const Node* ancestor = parent.get(); target->node->directory && ancestor;
       ancestor = ancestor->parent.get()) {
    if (ancestor->inode == inode) throw ErrnoError(ELOOP);
  }
  nodes_.update_node(target->node, 1);
  absl::Cleanup release_reference = [&] { nodes_.release_references(inode, 1); };
  // The dentry that gave the name may be older than writes that have been flushed and closed since.
  Entry entry = get_entry(inode);
  const NodePtr& holder = entry.node->parent;
  if (!target->is_current && holder && is_orphan_directory(holder->inode) && entry.store.inode.nlink <= 0)
    throw ErrnoError(ESTALE);
  if (!is_privileged && !entry.is_current) throw ErrnoError(EACCES);
  std::move(release_reference).Cancel();
  if (holds_lease) nodes_.mark_seen_under_lease(inode);
  const bool is_obsolete = entry.is_current && !target->is_current;
  return {std::move(entry), target->is_final, is_obsolete};
}

Entry Filesystem::get_entry(InodeNumber inode) {
  const NodeTable::Record record = nodes_.get_record(inode);
  if (record.open_file) return record.open_file->reload_entry();
  // The root of a closed mount stays accessible, so that users can read its state.
  if (inode == cephfs::kRootInode && is_closed()) return {record.node, *record.node->directory};
  std::optional<Entry> entry = tree_.reload_entry(record.node);
  if (!entry) {
    // A directory that the plan deletes may still be a working directory.
    if (!record.node->directory) throw ErrnoError(ESTALE);
    return {record.node, *record.node->directory};
  }
  if (record.node->directory && entry->node->directory)
    nodes_.update_node(tree_.refresh_directory_node(record.node, *entry), 0);
  if (entry->is_current) writer_.apply_directory_mtime(*entry->node, entry->store.inode);
  return std::move(*entry);
}

void Filesystem::require_current_permissions(InodeNumber inode) {
  if (!monitor_.get_plan()) monitor_.read_plan();
  if (!get_entry(inode).is_current) throw ErrnoError(EACCES);
}

std::string Filesystem::describe_write_state(InodeNumber inode, bool is_obsolete_name) {
  if (inode == cephfs::kRootInode || is_closed()) return describe_state();
  try {
    if (is_obsolete_name) throw FenceError(kObsoleteNameReason);
    require_write_access();
    const Entry entry = load_write_target(inode);
    if (entry.store.inode.is_regular_file()) writer_.require_writable_data(entry.store.inode);
    writer_.acquire_lease();
  } catch (const FenceError& error) {
    return fmt::format("It refuses writes: {}.", error.get_reason());
  } catch (const Error& error) {
    if (error.get_exit_code() != ExitCode::kRefused) throw;
    return fmt::format("It refuses writes: {}.", error.what());
  }
  return "It accepts writes.";
}

Listing Filesystem::list_directory(InodeNumber directory, bool is_privileged) {
  if (is_privileged) return tree_.list_directory(get_directory(directory));
  require_current_permissions(directory);
  return tree_.list_current_names(get_directory(directory));
}

std::unique_ptr<FileHandle> Filesystem::open_file(InodeNumber inode, bool is_for_writing,
                                                  bool is_obsolete_name) {
  const Entry entry = get_entry(inode);
  if (!entry.store.inode.is_regular_file()) throw ErrnoError(EISDIR);
  if (is_for_writing) {
    require_write_access();
    writer_.require_writable(entry.node);
    // The kernel's name and size may precede the previous holder's last writes. It repeats the lookup.
    if (writer_.has_taken_over() && !nodes_.mark_seen_under_lease(inode)) throw ErrnoError(ESTALE);
  } else if (!entry.is_current && removed_data_.is_first_object_superseded(entry.store.inode)) {
    throw ErrnoError(ESTALE);
  }
  std::unique_ptr<FileHandle> handle = make_file_handle(entry, is_obsolete_name || !entry.is_current);
  handle->file->reload_entry();  // Another handle may have been flushed and released since get_entry.
  return handle;
}

// A write changes the kernel's pages before it reaches the mount. If another open dropped them in between,
// they would be read again without that write, and with zeros beyond the former size.
bool Filesystem::keep_cached_pages(InodeNumber inode) {
  const uint64_t generation = cache_generation_;
  return writer_.holds_lease() && !is_closed() &&
         nodes_.exchange_cache_generation(inode, generation) == generation;
}

std::shared_ptr<OpenFile> Filesystem::share_open_file(const Entry& entry) {
  return nodes_.share_open_file(entry.node->inode, [&](std::shared_ptr<WriteErrors> errors) {
    return std::make_shared<OpenFile>(tree_, writer_, total_dirty_bytes_, entry, std::move(errors));
  });
}

std::unique_ptr<FileHandle> Filesystem::make_file_handle(const Entry& entry, bool is_old_name) {
  return std::make_unique<FileHandle>(entry.node->inode, share_open_file(entry), read_ahead_pool_,
                                      is_old_name);
}

FileSlice Filesystem::read_file(FileHandle& handle, uint64_t offset, uint64_t length, bool fills_page_cache) {
  monitor_.get_plan();  // Throws if the mount is closed.
  for (;;) {
    InodeSnapshot inode = handle.file->prepare_read();
    if (std::exchange(fills_page_cache, false)) {
      if (InodeSnapshot untruncated = handle.file->find_untruncated_inode(offset + length))
        inode = untruncated;
    }
    try {
      return handle.read_ahead.read_range(inode, offset, length);
    } catch (const OutdatedSizeError&) {
      if (!may_be_truncated(*inode, handle.file->reload_entry().store.inode)) throw;
    }
  }
}

void Filesystem::confirm_holes(const cephfs::Inode& inode, std::span<const store::ObjectId> short_objects,
                               bool is_old_name) {
  const std::optional<Entry> current = tree_.reload_entry(nodes_.get_record(inode.number).node);
  // A plan may have been committed since the file was opened.
  if (current && may_be_truncated(inode, current->store.inode)) throw OutdatedSizeError();
  // The repaired tree may have what is left of a deleted file in lost+found.
  if ((is_old_name || !current || !current->is_current) &&
      removed_data_.is_data_removed(inode, short_objects))
    throw ErrnoError(ESTALE);
  // A mount's truncation is stored before the objects are cut.
  Tree& tree = tree_.get_repaired_tree();
  if (!writer_.holds_lease() && !tree_.get_repaired_views().has_client_writes()) return;
  std::optional<Entry> entry = tree.locate_inode(inode.number, false);
  if (entry && !writer_.holds_lease()) {
    tree.get_reader().invalidate_directory(entry->node->parent->inode);
    entry = tree.reload_entry(entry->node);
  }
  if (entry && may_be_truncated(inode, entry->store.inode)) throw OutdatedSizeError();
}

Entry Filesystem::create_inode(InodeNumber directory, const std::string& name, uint32_t mode,
                               const Caller& caller) {
  require_write_access();
  require_creatable_name(name);
  Entry entry = writer_.create_inode(get_directory(directory), name, mode, caller);
  nodes_.update_node(entry.node, 1);
  nodes_.mark_seen_under_lease(entry.node->inode);
  return entry;
}

void Filesystem::write_file(FileHandle& handle, uint64_t offset, std::string_view bytes, bool is_append) {
  monitor_.get_plan();  // Throws if the mount is closed.
  handle.file->write_range(offset, bytes, is_append, handle.error_cursor);
  write_back_.add_file(handle.inode);
}

void Filesystem::finish_write_back() {
  const std::vector<InodeNumber> inodes = write_back_.flush_all_files();
  if (inodes.empty()) return;
  throw Error(fmt::format("the buffered writes to these open files could not be stored: inodes {:#x}",
                          fmt::join(inodes, ", ")));
}

Entry Filesystem::set_attributes(InodeNumber inode, const AttributeChange& change) {
  require_write_access();
  const auto update = [&](cephfs::InodeStore& store) {
    cephfs::Inode& attributes = store.inode;
    if (change.mode) set_permissions(store, *change.mode);
    if (change.uid) attributes.uid = *change.uid;
    if (change.gid) attributes.gid = *change.gid;
    if (change.removes_capabilities) attributes.xattr_version += store.xattrs.erase(kCapabilityXattr);
    if (change.atime) attributes.atime = *change.atime;
    if (change.mtime) attributes.mtime = *change.mtime;
    if (change.atime || change.mtime) ++attributes.time_warp_seq;
  };
  Entry entry = get_entry(inode);
  // Also while it is not open: a file that is opened meanwhile must get the result.
  if (entry.store.inode.is_regular_file()) {
    const std::shared_ptr<OpenFile> file = share_open_file(entry);
    entry = file->update_inode(change.size, update);
    if (change.size) truncated_files_.add_file(entry.node, file);
    return entry;
  }
  if (change.size) throw ErrnoError(EINVAL);
  entry = writer_.update_inode(entry.node, [&](cephfs::InodeStore& store, Transaction&) { update(store); });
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
  load_write_target(inode);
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
  if (!is_writable_) throw FenceError("the mount was started without --read-write");
}

Entry Filesystem::load_write_target(InodeNumber inode) {
  const NodePtr node = nodes_.get_record(inode).node;
  return node->directory ? writer_.load_writable_directory(node) : writer_.load_writable_inode(node);
}

void Filesystem::log_refusal(const FenceError& error) {
  const std::lock_guard lock(logged_reasons_mutex_);
  if (!logged_reasons_.insert(error.get_reason()).second) return;
  spdlog::warn("A write was refused: {}. The xattr {} of a file or directory gives its state.",
               error.get_reason(), kStateXattr);
}

}  // namespace nsrebuild::mount
