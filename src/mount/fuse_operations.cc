#include "mount/fuse_operations.h"

#include <sys/sysmacros.h>
#include <unistd.h>

#include "mount/errno_error.h"

namespace nsrebuild::mount {
namespace {

enum Access : bool { kRead, kWrite };

// The listing is read as a whole at offset 0, so one pass never mixes two views.
using DirectoryHandle = std::optional<Listing>;

// A file that was reached by an obsolete name gets this prefix in its node id, and refuses writes: they were
// meant for whatever has that name in the repaired tree. No valid inode number has the prefix.
constexpr fuse_ino_t kObsoleteNamePrefix = kFirstOrphanDirectory;

// A directory at or below an obsolete name gets this one. The kernel keeps one dentry per node id of a
// directory, so the lookup would otherwise move other users' working directories below the former parent.
constexpr fuse_ino_t kDirectoryAliasPrefix = kObsoleteNamePrefix | (kObsoleteNamePrefix >> 1);

bool is_directory_alias(fuse_ino_t node_id) { return node_id >= kDirectoryAliasPrefix; }
bool is_obsolete_file(fuse_ino_t node_id) {
  return node_id >= kObsoleteNamePrefix && !is_directory_alias(node_id);
}

InodeNumber get_inode(fuse_ino_t node_id) {
  return node_id >= kObsoleteNamePrefix ? node_id & ~kDirectoryAliasPrefix : node_id;
}

InodeNumber get_writable_inode(fuse_ino_t node_id) {
  if (is_obsolete_file(node_id)) throw FenceError(kObsoleteNameReason);
  return get_inode(node_id);
}

Filesystem& get_filesystem(fuse_req_t request) {
  return *static_cast<Filesystem*>(fuse_req_userdata(request));
}

template <class Handle>
Handle& get_handle(const fuse_file_info* info) {
  return *reinterpret_cast<Handle*>(info->fh);  // NOLINT(performance-no-int-to-ptr)
}

// `operation` must send the reply unless it throws.
template <class Operation>
void run_operation(fuse_req_t request, Access access, Operation operation) {
  Filesystem& filesystem = get_filesystem(request);
  try {
    if (access == kWrite) return operation(filesystem);
    filesystem.run_read([&] { operation(filesystem); });
  } catch (const std::exception& error) {
    fuse_reply_err(request, filesystem.handle_exception(error, access == kWrite));
  }
}

timespec to_timespec(cephfs::Time time) { return {time.seconds, std::min(time.nanoseconds, 999'999'999U)}; }

cephfs::Time to_ceph_time(const timespec& time) {
  return {static_cast<uint32_t>(std::clamp<time_t>(time.tv_sec, 0, UINT32_MAX)),
          static_cast<uint32_t>(time.tv_nsec)};
}

// The kernel caches no name that a publication may replace, so it cannot bring an old view back. Each path
// walk then repeats the lookup, which also replaces the cached attributes.
fuse_entry_param make_entry_reply(const Entry& entry, bool is_final = true) {
  const cephfs::Inode& inode = entry.store.inode;
  fuse_entry_param reply{.ino = inode.number};
  // With the writer's buffer and this mount's own cache, a write is then visible after twice kCacheTimeout.
  constexpr std::chrono::duration<double> kAttributeTimeout = kCacheTimeout - 2 * kWriteBackInterval;
  reply.attr_timeout = entry.is_current ? kAttributeTimeout.count() : 0;
  reply.entry_timeout = is_final && entry.is_current ? kCacheTimeout.count() : 0;
  struct stat& attributes = reply.attr;
  attributes.st_ino = inode.number;
  attributes.st_mode = inode.mode;
  attributes.st_nlink = std::max(inode.nlink, 0);  // 1 for a directory, which tools read as "not counted".
  attributes.st_uid = inode.uid;
  attributes.st_gid = inode.gid;
  attributes.st_rdev = inode.rdev;
  const uint64_t size = inode.is_directory() ? std::max<int64_t>(inode.rstat.byte_count, 0) : inode.size;
  attributes.st_size = static_cast<off_t>(std::min<uint64_t>(size, INT64_MAX));
  attributes.st_blocks = inode.is_directory() ? 1 : static_cast<blkcnt_t>(size / 512 + (size % 512 != 0));
  attributes.st_blksize = inode.is_regular_file() ? 1 << 20 : 4096;
  attributes.st_atim = to_timespec(inode.atime);
  attributes.st_mtim = to_timespec(inode.mtime);
  attributes.st_ctim = to_timespec(inode.ctime);
  return reply;
}

void reply_entry(fuse_req_t request, Filesystem& filesystem, fuse_ino_t parent_id, const NamedEntry& entry) {
  fuse_entry_param reply = make_entry_reply(entry, entry.is_final);
  const bool is_directory = entry.store.inode.is_directory();
  const bool needs_prefix = entry.is_obsolete || (is_directory && is_directory_alias(parent_id));
  if (needs_prefix && (reply.ino & kDirectoryAliasPrefix) == 0)
    reply.ino |= is_directory ? kDirectoryAliasPrefix : kObsoleteNamePrefix;
  if (fuse_reply_entry(request, &reply) != 0) filesystem.release_references(entry.store.inode.number, 1);
}

void reply_attributes(fuse_req_t request, const Entry& entry) {
  const fuse_entry_param reply = make_entry_reply(entry);
  fuse_reply_attr(request, &reply.attr, reply.attr_timeout);
}

void reply_xattr(fuse_req_t request, std::string_view value, size_t capacity) {
  if (capacity == 0) {
    fuse_reply_xattr(request, value.size());
  } else if (capacity < value.size()) {
    fuse_reply_err(request, ERANGE);
  } else {
    fuse_reply_buf(request, value.data(), value.size());
  }
}

Caller get_caller(fuse_req_t request) {
  const fuse_ctx* context = fuse_req_ctx(request);
  return {context->uid, context->gid, context->umask};
}

// Whoever runs the mount has its keyring, which reads every file.
bool is_privileged(fuse_req_t request) {
  const uid_t uid = fuse_req_ctx(request)->uid;
  return uid == 0 || uid == geteuid();
}

void handle_init(void*, fuse_conn_info* connection) {
  connection->want |= connection->capable & (FUSE_CAP_POSIX_ACL | FUSE_CAP_DONT_MASK);
  // The kernel then sends truncation and the removal of set-id bits as setattr, and no getattr before each
  // read.
  connection->want &= ~(FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_HANDLE_KILLPRIV | FUSE_CAP_AUTO_INVAL_DATA);
  // The parts of a direct write then arrive in order, which an append relies on.
  connection->want &= ~FUSE_CAP_ASYNC_DIO;
  connection->max_background = 256;
  connection->congestion_threshold = 192;
}

void handle_lookup(fuse_req_t request, fuse_ino_t directory, const char* name) {
  run_operation(request, kRead, [&](Filesystem& filesystem) {
    reply_entry(request, filesystem, directory,
                filesystem.lookup_entry(get_inode(directory), name, is_privileged(request)));
  });
}

void handle_forget(fuse_req_t request, fuse_ino_t node_id, uint64_t count) {
  get_filesystem(request).release_references(get_inode(node_id), count);
  fuse_reply_none(request);
}

void handle_getattr(fuse_req_t request, fuse_ino_t node_id, fuse_file_info*) {
  run_operation(request, kRead, [&](Filesystem& filesystem) {
    reply_attributes(request, filesystem.get_entry(get_inode(node_id)));
  });
}

void handle_setattr(fuse_req_t request, fuse_ino_t node_id, struct stat* values, int mask, fuse_file_info*) {
  run_operation(request, kWrite, [&](Filesystem& filesystem) {
    AttributeChange change;
    if ((mask & FUSE_SET_ATTR_MODE) != 0) change.mode = values->st_mode;
    if ((mask & FUSE_SET_ATTR_UID) != 0) change.uid = values->st_uid;
    if ((mask & FUSE_SET_ATTR_GID) != 0) change.gid = values->st_gid;
    if ((mask & FUSE_SET_ATTR_SIZE) != 0) change.size = values->st_size;
    if ((mask & FUSE_SET_ATTR_ATIME) != 0) change.atime = to_ceph_time(values->st_atim);
    if ((mask & FUSE_SET_ATTR_MTIME) != 0) change.mtime = to_ceph_time(values->st_mtim);
    if ((mask & FUSE_SET_ATTR_ATIME_NOW) != 0) change.atime = get_current_time(engine::get_system_runtime());
    if ((mask & FUSE_SET_ATTR_MTIME_NOW) != 0) change.mtime = get_current_time(engine::get_system_runtime());
    reply_attributes(request, filesystem.set_attributes(get_writable_inode(node_id), change));
  });
}

void handle_readlink(fuse_req_t request, fuse_ino_t node_id) {
  run_operation(request, kRead, [&](Filesystem& filesystem) {
    fuse_reply_readlink(request, filesystem.get_entry(get_inode(node_id)).store.symlink_target.c_str());
  });
}

void handle_mknod(fuse_req_t request, fuse_ino_t directory, const char* name, mode_t mode, dev_t) {
  run_operation(request, kWrite, [&](Filesystem& filesystem) {
    if (!S_ISREG(mode)) filesystem.refuse_write(get_inode(directory), EPERM);
    reply_entry(request, filesystem, directory,
                {filesystem.create_inode(get_inode(directory), name, mode, get_caller(request)), true});
  });
}

void handle_mkdir(fuse_req_t request, fuse_ino_t directory, const char* name, mode_t mode) {
  run_operation(request, kWrite, [&](Filesystem& filesystem) {
    reply_entry(
        request, filesystem, directory,
        {filesystem.create_inode(get_inode(directory), name, S_IFDIR | mode, get_caller(request)), true});
  });
}

template <bool IsDirectory>
void handle_remove(fuse_req_t request, fuse_ino_t directory, const char* name) {
  run_operation(request, kWrite, [&](Filesystem& filesystem) {
    filesystem.remove_entry(get_inode(directory), name, IsDirectory);
    fuse_reply_err(request, 0);
  });
}

void handle_rename(fuse_req_t request, fuse_ino_t directory, const char* name, fuse_ino_t new_directory,
                   const char* new_name, unsigned flags) {
  run_operation(request, kWrite, [&](Filesystem& filesystem) {
    if (directory != new_directory) filesystem.refuse_write(get_inode(directory), EXDEV);
    if ((flags & ~RENAME_NOREPLACE) != 0) filesystem.refuse_write(get_inode(directory), EINVAL);
    filesystem.rename_entry(get_inode(directory), name, new_name, flags == 0);
    fuse_reply_err(request, 0);
  });
}

void handle_open(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  const bool is_for_writing = (info->flags & O_ACCMODE) != O_RDONLY;
  run_operation(request, Access{is_for_writing}, [&](Filesystem& filesystem) {
    const InodeNumber inode = is_for_writing ? get_writable_inode(node_id) : get_inode(node_id);
    if (!is_privileged(request)) filesystem.require_current_permissions(inode);
    const bool is_obsolete_name = inode != node_id;
    info->fh =
        reinterpret_cast<uint64_t>(filesystem.open_file(inode, is_for_writing, is_obsolete_name).release());
    info->keep_cache = !is_obsolete_name && filesystem.keep_cached_pages(inode);
    info->noflush = !is_for_writing;
    if (fuse_reply_open(request, info) != 0) delete &get_handle<FileHandle>(info);
  });
}

void handle_create(fuse_req_t request, fuse_ino_t directory, const char* name, mode_t mode,
                   fuse_file_info* info) {
  run_operation(request, kWrite, [&](Filesystem& filesystem) {
    const Entry entry = filesystem.create_inode(get_inode(directory), name, mode, get_caller(request));
    const fuse_entry_param reply = make_entry_reply(entry);
    info->fh = reinterpret_cast<uint64_t>(filesystem.make_file_handle(entry).release());
    info->keep_cache = filesystem.keep_cached_pages(reply.ino);
    if (fuse_reply_create(request, &reply, info) == 0) return;
    delete &get_handle<FileHandle>(info);
    filesystem.release_references(reply.ino, 1);
  });
}

void handle_read(fuse_req_t request, fuse_ino_t, size_t length, off_t offset, fuse_file_info* info) {
  run_operation(request, kRead, [&](Filesystem& filesystem) {
    const FileSlice slice =
        filesystem.read_file(get_handle<FileHandle>(info), offset, length, (info->flags & O_DIRECT) == 0);
    fuse_reply_buf(request, slice.bytes.data(), slice.bytes.size());
  });
}

void handle_write(fuse_req_t request, fuse_ino_t, const char* bytes, size_t length, off_t offset,
                  fuse_file_info* info) {
  run_operation(request, kWrite, [&](Filesystem& filesystem) {
    auto& handle = get_handle<FileHandle>(info);
    const bool is_append = (info->flags & O_APPEND) != 0 && info->writepage == 0;
    filesystem.write_file(handle, offset, {bytes, length}, is_append);
    // The kernel sends no fsync for a synchronous write that bypasses the page cache.
    if ((info->flags & (O_DSYNC | O_DIRECT)) != 0) handle.flush_writes();
    fuse_reply_write(request, length);
  });
}

void handle_flush(fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
  run_operation(request, kWrite, [&](Filesystem&) {
    get_handle<FileHandle>(info).flush_for_close();
    fuse_reply_err(request, 0);
  });
}

void handle_fsync(fuse_req_t request, fuse_ino_t, int, fuse_file_info* info) {
  run_operation(request, kWrite, [&](Filesystem&) {
    get_handle<FileHandle>(info).flush_writes();
    fuse_reply_err(request, 0);
  });
}

// Pages of a shared mapping can be written after the last flush.
void handle_release(fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
  const std::unique_ptr<FileHandle> handle(&get_handle<FileHandle>(info));
  run_operation(request, kWrite, [&](Filesystem&) {
    handle->flush_for_close();
    fuse_reply_err(request, 0);
  });
}

void handle_opendir(fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
  info->fh = reinterpret_cast<uint64_t>(new DirectoryHandle);
  if (fuse_reply_open(request, info) != 0) delete &get_handle<DirectoryHandle>(info);
}

void handle_readdir(fuse_req_t request, fuse_ino_t directory, size_t capacity, off_t offset,
                    fuse_file_info* info) {
  run_operation(request, kRead, [&](Filesystem& filesystem) {
    auto& listing = get_handle<DirectoryHandle>(info);
    if (offset == 0 || !listing) {
      listing = filesystem.list_directory(get_inode(directory), is_privileged(request));
    }
    std::string reply(capacity, '\0');
    size_t length = 0;
    std::string name;
    listing->read_entries(offset, [&](const ListedEntry& entry, uint64_t next_offset) {
      struct stat attributes {};
      attributes.st_ino = entry.inode;
      attributes.st_mode = cephfs::get_file_type(entry.dentry_type);
      name = entry.name;
      const size_t entry_length =
          fuse_add_direntry(request, reply.data() + length, capacity - length, name.c_str(), &attributes,
                            static_cast<off_t>(next_offset));
      if (entry_length > capacity - length) return false;
      length += entry_length;
      return true;
    });
    fuse_reply_buf(request, reply.data(), length);
  });
}

void handle_releasedir(fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
  delete &get_handle<DirectoryHandle>(info);
  fuse_reply_err(request, 0);
}

void handle_getxattr(fuse_req_t request, fuse_ino_t node_id, const char* name, size_t capacity) {
  run_operation(request, kRead, [&](Filesystem& filesystem) {
    const InodeNumber inode = get_inode(node_id);
    if (name == kStateXattr)
      return reply_xattr(request, filesystem.describe_write_state(inode, is_obsolete_file(node_id)),
                         capacity);
    const cephfs::XattrMap xattrs = filesystem.get_entry(inode).store.xattrs;
    const auto found = xattrs.find(name);
    if (found == xattrs.end()) throw ErrnoError(ENODATA);
    reply_xattr(request, found->second, capacity);
  });
}

void handle_listxattr(fuse_req_t request, fuse_ino_t node_id, size_t capacity) {
  run_operation(request, kRead, [&](Filesystem& filesystem) {
    const Entry entry = filesystem.get_entry(get_inode(node_id));
    std::string names;
    for (const auto& [name, value] : entry.store.xattrs) {
      const bool is_hidden = name.starts_with("trusted.") && get_caller(request).uid != 0;
      if (!is_hidden && !name.empty()) names.append(name, 0, name.find('\0')).push_back('\0');
    }
    reply_xattr(request, names, capacity);
  });
}

void handle_removexattr(fuse_req_t request, fuse_ino_t node_id, const char* name) {
  run_operation(request, kWrite, [&](Filesystem& filesystem) {
    if (std::string_view(name) != kCapabilityXattr)
      filesystem.refuse_write(get_writable_inode(node_id), EOPNOTSUPP);
    filesystem.set_attributes(get_writable_inode(node_id), {.removes_capabilities = true});
    fuse_reply_err(request, 0);
  });
}

void handle_statfs(fuse_req_t request, fuse_ino_t) {
  run_operation(request, kRead, [&](Filesystem& filesystem) {
    constexpr uint64_t kBlockBytes = 1 << 20;
    const store::PoolUsage usage = filesystem.query_usage();
    struct statvfs reply {};
    reply.f_bsize = reply.f_frsize = kBlockBytes;
    reply.f_blocks = (usage.stored_bytes + usage.available_bytes) / kBlockBytes;
    reply.f_bfree = reply.f_bavail = usage.available_bytes / kBlockBytes;
    reply.f_namemax = cephfs::kMaxNameLength;
    fuse_reply_statfs(request, &reply);
  });
}

void refuse_request(fuse_req_t request, fuse_ino_t node_id, int error_number) {
  run_operation(request, kWrite, [&](Filesystem& filesystem) {
    filesystem.refuse_write(get_writable_inode(node_id), error_number);
  });
}

}  // namespace

fuse_lowlevel_ops make_fuse_operations() {
  fuse_lowlevel_ops operations{};
  operations.init = handle_init;
  operations.lookup = handle_lookup;
  operations.forget = handle_forget;
  operations.getattr = handle_getattr;
  operations.setattr = handle_setattr;
  operations.readlink = handle_readlink;
  operations.mknod = handle_mknod;
  operations.mkdir = handle_mkdir;
  operations.unlink = handle_remove<false>;
  operations.rmdir = handle_remove<true>;
  operations.rename = handle_rename;
  operations.open = handle_open;
  operations.create = handle_create;
  operations.read = handle_read;
  operations.write = handle_write;
  operations.flush = handle_flush;
  operations.fsync = handle_fsync;
  operations.release = handle_release;
  operations.opendir = handle_opendir;
  operations.readdir = handle_readdir;
  operations.releasedir = handle_releasedir;
  operations.getxattr = handle_getxattr;
  operations.listxattr = handle_listxattr;
  operations.removexattr = handle_removexattr;
  operations.statfs = handle_statfs;
  operations.symlink = [](fuse_req_t request, const char*, fuse_ino_t directory, const char*) {
    refuse_request(request, directory, EPERM);
  };
  operations.link = [](fuse_req_t request, fuse_ino_t, fuse_ino_t directory, const char*) {
    refuse_request(request, directory, EPERM);
  };
  operations.setxattr = [](fuse_req_t request, fuse_ino_t node_id, const char*, const char*, size_t, int) {
    refuse_request(request, node_id, EOPNOTSUPP);
  };
  return operations;
}

}  // namespace nsrebuild::mount
