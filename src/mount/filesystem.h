// The filesystem operations by inode number, independent of FUSE. Thread-safe.
//
// Operations throw ErrnoError, or another exception that handle_exception translates. The caller checks
// permissions, as the kernel does for a FUSE mount with default_permissions.
#pragma once

#include <absl/functional/function_ref.h>

#include "mount/errno_error.h"
#include "mount/node_table.h"
#include "mount/open_file.h"
#include "mount/removed_data.h"
#include "mount/suspension_detector.h"
#include "mount/truncated_files.h"
#include "mount/write_back.h"

namespace nsrebuild::mount {

// The kernel removes this xattr before it changes a file's data or owner.
constexpr char kCapabilityXattr[] = "security.capability";

// Tells users what the mount permits, or for an inode other than the root, whether it accepts writes. It is
// not listed, so copies omit it.
constexpr std::string_view kStateXattr = "user.nsrebuild.state";

struct AttributeChange {
  std::optional<uint32_t> mode;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<uint64_t> size;
  std::optional<cephfs::Time> atime;
  std::optional<cephfs::Time> mtime;
  bool removes_capabilities = false;
};

struct FileHandle {
  FileHandle(InodeNumber inode_number, std::shared_ptr<OpenFile> open_file, ReadAheadPool& pool,
             bool is_old_name)
      : inode(inode_number),
        file(std::move(open_file)),
        read_ahead(pool, is_old_name),
        error_cursor(file->get_errors().make_cursor()) {}

  // For fsync and synchronous writes.
  void flush_writes() {
    file->store_or_drop_writes();
    file->get_errors().report_to_sync(error_cursor);
  }

  void flush_for_close() const {
    file->store_or_drop_writes();
    file->get_errors().report_to_close(error_cursor);
  }

  InodeNumber inode;
  std::shared_ptr<OpenFile> file;
  ReadAhead read_ahead;
  WriteErrors::Cursor error_cursor;
};

struct NamedEntry : Entry {
  bool is_final = false;     // No later publication replaces the name.
  bool is_obsolete = false;  // The plan removes the name, or gives it to another inode.
};

class Filesystem {
 public:
  // Throws Error(kRefused) if the job has ended, or if `is_writable` and it cannot get the lease.
  Filesystem(const job::Backend& backend, const job::JobSelector& selector, const store::FilesystemInfo& info,
             bool is_writable, ClientFence client_fence = {});

  // Call each of these about once per second.
  void poll_job() { monitor_.poll_job(); }
  void finish_truncations() { truncated_files_.finish_expired_truncations(); }
  void renew_lease() { writer_.renew_lease(); }
  void restore_client_fence() { writer_.restore_client_fence(); }
  void record_tick() { suspensions_.record_tick(); }
  // Call it every kWriteBackInterval.
  void start_write_back() { write_back_.start_expired_flushes(); }
  // Call it after the last request and start_write_back. Throws Error if buffered writes are lost.
  void finish_write_back();

  // Repeats `read` if it times out after the process was suspended meanwhile.
  void run_read(absl::FunctionRef<void()> read);
  bool is_closed() const { return monitor_.is_closed(); }
  std::string describe_state() const { return monitor_.describe_state(); }
  // Call it in the block that caught `exception`. Returns its errno value, and logs an unexpected one.
  int handle_exception(const std::exception& exception, bool is_write);

  // lookup_entry and create_inode add a reference to the inode, which the other operations require.
  // Throws EACCES for an unprivileged user unless the repaired tree is known to have the name.
  NamedEntry lookup_entry(InodeNumber directory, std::string_view name, bool is_privileged = true);
  void release_references(InodeNumber inode, uint64_t count) { nodes_.release_references(inode, count); }
  Entry get_entry(InodeNumber inode);
  // For an unprivileged user. Throws EACCES if the permissions that get_entry returns may be outdated.
  void require_current_permissions(InodeNumber inode);
  // Returns whether `inode` accepts writes, or why it does not, as text for users. Like a write, it requests
  // the lease.
  std::string describe_write_state(InodeNumber inode, bool is_obsolete_name = false);
  // For an unprivileged user, it omits the names that lookup_entry refuses.
  Listing list_directory(InodeNumber directory, bool is_privileged = true);
  std::unique_ptr<FileHandle> open_file(InodeNumber inode, bool is_for_writing,
                                        bool is_obsolete_name = false);
  // Call it for each open. Returns whether the pages that the kernel has cached for `inode` are current, and
  // otherwise assumes that it drops them.
  bool keep_cached_pages(InodeNumber inode);
  // Opens the file that create_inode returned. It cannot fail, so a failed creation leaves no file.
  std::unique_ptr<FileHandle> make_file_handle(const Entry& entry, bool is_old_name = false);
  FileSlice read_file(FileHandle& handle, uint64_t offset, uint64_t length, bool fills_page_cache = false);

  Entry create_inode(InodeNumber directory, const std::string& name, uint32_t mode, const Caller& caller);
  void write_file(FileHandle& handle, uint64_t offset, std::string_view bytes, bool is_append = false);
  Entry set_attributes(InodeNumber inode, const AttributeChange& change);
  void remove_entry(InodeNumber directory, const std::string& name, bool is_directory);
  void rename_entry(InodeNumber directory, const std::string& name, const std::string& new_name,
                    bool may_replace);
  // For a write to `inode` that the mount does not support. Throws EROFS if it is fenced, or else
  // `error_number`.
  [[noreturn]] void refuse_write(InodeNumber inode, int error_number);
  // That of the default data pool, or zeros if no ceph-mgr reports it.
  store::PoolUsage query_usage();

 private:
  NodePtr get_directory(InodeNumber inode) const;
  // Throws EROFS if the entries of a directory, or any other inode, are fenced.
  Entry load_write_target(InodeNumber inode);
  std::shared_ptr<OpenFile> share_open_file(const Entry& entry);
  void confirm_holes(const cephfs::Inode& inode, std::span<const store::ObjectId> short_objects,
                     bool is_old_name);
  // Logs each reason once.
  void log_refusal(const FenceError& error);
  void require_write_access() const;

  store::ObjectReader& store_;
  store::Cluster& cluster_;
  store::PoolId default_data_pool_;
  bool is_writable_;
  JobMonitor monitor_;
  MountedTree tree_;
  TreeWriter writer_;
  NodeTable nodes_;
  RemovedDataDetector removed_data_;
  std::atomic<size_t> total_dirty_bytes_ = 0;
  SuspensionDetector suspensions_{monitor_.get_runtime()};
  TruncatedFiles truncated_files_{nodes_, monitor_.get_runtime()};
  // Raised by each error of Ceph, after which the kernel's pages may differ from the stored data.
  std::atomic<uint64_t> cache_generation_ = 1;
  std::mutex logged_reasons_mutex_;
  std::set<std::string_view> logged_reasons_;
  // These are last, because their threads use the other members.
  WriteBack write_back_{nodes_, monitor_.get_runtime(),
                        [this](const std::exception& error) { handle_exception(error, true); }};
  ReadAheadPool read_ahead_pool_;
};

}  // namespace nsrebuild::mount
