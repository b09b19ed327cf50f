// The operations that change the tree. Each checks the fence and commits one transaction. Thread-safe.
#pragma once

#include "mount/client_fence.h"
#include "mount/mounted_tree.h"
#include "mount/pending_transactions.h"
#include "mount/write_log.h"

namespace nsrebuild::mount {

struct Caller {
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t umask = 0;
};

cephfs::Time get_current_time(engine::Runtime& runtime);

class TreeWriter {
 public:
  using InodeUpdate = std::function<void(cephfs::InodeStore&, Transaction&)>;

  TreeWriter(const job::Backend& backend, JobMonitor& monitor, MountedTree& mounted_tree,
             store::FilesystemInfo filesystem, ClientFence client_fence);
  ~TreeWriter();

  engine::Runtime& get_runtime() const { return monitor_.get_runtime(); }

  // Does nothing if the lease is held. Requires a plan. Throws Error(kRefused) if another mount holds the
  // lease, or former clients are not fenced.
  void acquire_lease();
  // Closes the mount if the lease was held and is lost.
  void renew_lease();
  void restore_client_fence();
  // Throws EROFS unless the data of the file may be written and the lease can be acquired.
  void require_writable(const NodePtr& node);
  // Throws EROFS if only the attributes of the regular file may change.
  void require_writable_data(const cephfs::Inode& inode) const;
  // Returns `directory` as the repaired tree has it. Throws EROFS if it is fenced.
  Entry load_writable_directory(const NodePtr& directory);
  // Likewise for any inode.
  Entry load_writable_inode(const NodePtr& node);
  uint64_t get_max_file_size() const { return filesystem_.max_file_size; }
  // Throws EFBIG if `size` grows the file beyond the filesystem's max_file_size.
  void require_permitted_size(const cephfs::Inode& inode, uint64_t size) const;
  // Whether the file's truncate_seq and truncate_size must not change.
  //
  // librados cannot give an object a truncate_seq. A client's next write then makes the OSD truncate and
  // write in one transaction, which in an erasure-coded pool zeroes the rest of the last stripe.
  bool is_erasure_coded(const cephfs::Inode& inode) const {
    return erasure_coded_pools_.contains(inode.layout.pool);
  }
  // For the data objects of files. Acquires the lease, and disables `undo`.
  const job::FilesystemWriter& get_filesystem_writer();
  // Completes or rolls back the interrupted operations on a regular file, and returns it. Call it before the
  // file's data or size changes. Throws EROFS if it is fenced, and EINVAL if its layout is unusable.
  Entry prepare_data_write(const NodePtr& node);
  // Acquires the lease.
  WriteLog& get_log();
  // Whether another mount had written when this one acquired the lease.
  bool has_taken_over() const { return has_taken_over_; }
  // Whether no other process changes the tree.
  bool holds_lease() const { return is_log_replayed_; }

  // `mode` is that of a regular file or a directory.
  Entry create_inode(const NodePtr& parent, const std::string& name, uint32_t mode, const Caller& caller);
  void remove_entry(const NodePtr& parent, const std::string& name, bool is_directory);
  void rename_entry(const NodePtr& parent, const std::string& name, const std::string& new_name,
                    bool may_replace);
  // Applies `update` to the stored inode, and returns the result.
  Entry update_inode(const NodePtr& node, const InodeUpdate& update);

  // Shows the plan's and the mounts' changes to `directory`, a node of the repaired tree, in the times of its
  // `inode`. The stored inode gets them at reopening.
  void apply_directory_mtime(const Node& directory, cephfs::Inode& inode);

 private:
  // Returns false, without committing, if `build` returns false because the tree changed before the locks
  // were taken. The first of `directories` selects the log slot.
  bool run_transaction(const std::vector<InodeNumber>& directories,
                       const std::function<bool(Transaction&)>& build);
  void complete_transaction(size_t slot, const TransactionRecord& record);
  void invalidate_cache(const TransactionRecord& record);
  // Like apply_directory_mtime, for an inode that is about to be stored.
  void account_directory_mtime(const Node& directory, cephfs::Inode& inode);
  void require_usable_layout(const cephfs::Inode& inode);
  // Returns the target of a name that is about to be unlinked, and appends the directories to lock for that.
  std::optional<Entry> prepare_unlink(const NodePtr& directory, const std::string& name,
                                      std::vector<InodeNumber>& directories);
  std::string read_current_path(NodePtr directory, const std::string& name);
  // Lowers the link count of `target` for `dentry` at `path`, which the caller removes or replaces.
  bool drop_link(Transaction& transaction, const cephfs::Dentry& dentry, const std::string& path,
                 const Entry& target, cephfs::Time now);

  store::ObjectReader& store_;
  JobMonitor& monitor_;
  MountedTree& mounted_tree_;
  Tree& tree_;  // The repaired one.
  store::FilesystemInfo filesystem_;
  ClientFence client_fence_;
  BoundedCache<InodeNumber, cephfs::Time> directory_mtimes_{8 << 20};

  std::mutex lease_mutex_;  // Serializes acquisition.
  std::unique_ptr<publish::MountLease> lease_;
  std::atomic<publish::MountLease*> held_lease_ = nullptr;
  std::atomic<bool> has_taken_over_ = false;
  std::set<store::PoolId> erasure_coded_pools_;
  std::atomic<bool> is_log_replayed_ = false;
  std::unique_ptr<WriteLog> log_;
  std::optional<engine::Duration> refused_at_;
  PendingTransactions pending_;
};

}  // namespace nsrebuild::mount
