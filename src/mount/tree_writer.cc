#include "mount/tree_writer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/host_name.hpp>

#include "job/staleness.h"
#include "mount/acl.h"
#include "mount/change_marks.h"
#include "mount/errno_error.h"
#include "mount/write_checks.h"

namespace nsrebuild::mount {
namespace {

// A request for a lease that another mount holds blocks for seconds, so it is not repeated for every write.
constexpr std::chrono::seconds kLeaseRetryInterval{10};
constexpr int kMaxAttemptCount = 16;

// Repeats `attempt`, which returns false if a concurrent operation moved an inode that it involves.
void retry_until_committed(const std::function<bool()>& attempt) {
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    if (attempt()) return;
  }
  throw ErrnoError(ESTALE);
}

void mark_changed(cephfs::Inode& inode, cephfs::Time now) {
  inode.ctime = now;
  ++inode.change_attr;
}

cephfs::FileLayout inherit_layout(const Node& directory, store::PoolId default_pool) {
  for (const Node* node = &directory; node != nullptr; node = node->parent.get()) {
    const cephfs::FileLayout& layout = node->directory->inode.layout;
    if (layout.pool >= 0 && cephfs::is_valid_layout(layout)) return layout;
  }
  return cephfs::make_default_layout(default_pool);
}

cephfs::InodeStore make_child(const Entry& directory, InodeNumber number, uint32_t mode, const Caller& caller,
                              store::PoolId default_pool, cephfs::Time now) {
  const cephfs::FileLayout layout =
      S_ISDIR(mode) ? cephfs::FileLayout{} : inherit_layout(*directory.node, default_pool);
  cephfs::InodeStore child{.inode = cephfs::make_inode(number, mode, now, layout)};
  child.inode.uid = caller.uid;
  child.inode.gid = caller.gid;
  if ((directory.store.inode.mode & S_ISGID) != 0) {
    child.inode.gid = directory.store.inode.gid;
    if (S_ISDIR(mode)) child.inode.mode |= S_ISGID;
  }
  if (!S_ISDIR(mode) && layout.pool != default_pool) child.inode.old_pools = {default_pool};
  inherit_permissions(directory.store, caller.umask, child);
  return child;
}

// The transaction checks for entries again, but only after it has taken objects over, which disables `undo`.
void require_replaceable(Tree& tree, const Entry& target, bool is_directory) {
  if (target.store.inode.is_directory() != is_directory) throw ErrnoError(is_directory ? ENOTDIR : EISDIR);
  if (is_directory) tree.get_reader().require_empty(*target.node);
}

}  // namespace

cephfs::Time get_current_time(engine::Runtime& runtime) {
  const std::chrono::nanoseconds now = runtime.get_wall_time();
  return {static_cast<uint32_t>(now.count() / std::nano::den),
          static_cast<uint32_t>(now.count() % std::nano::den)};
}

TreeWriter::TreeWriter(const job::Backend& backend, JobMonitor& monitor, MountedTree& mounted_tree,
                       store::FilesystemInfo filesystem, ClientFence client_fence)
    : store_(backend.store),
      monitor_(monitor),
      mounted_tree_(mounted_tree),
      tree_(mounted_tree.get_repaired_tree()),
      filesystem_(std::move(filesystem)),
      client_fence_(std::move(client_fence)),
      pending_(std::bind_front(&TreeWriter::complete_transaction, this)) {
  for (const store::PoolInfo& pool : backend.cluster.list_pools()) {
    if (pool.erasure_coded) erasure_coded_pools_.insert(pool.id);
  }
  mounted_tree.set_dentry_barrier(std::bind_front(&PendingTransactions::complete_for_dentry, &pending_));
}

TreeWriter::~TreeWriter() {
  try {
    // A write of an interrupted transaction may be in flight, so the next holder must blocklist this one.
    if (log_ && pending_.is_empty() && !log_->has_pending_truncations()) lease_->release();
  } catch (const Error& error) {
    spdlog::debug("cannot release the write lease: {}", error.what());
  }
}

void TreeWriter::acquire_lease() {
  const std::lock_guard lock(lease_mutex_);
  if (log_) return;
  const std::shared_ptr<Plan> plan = monitor_.get_plan();
  if (!lease_) {
    if (refused_at_ && get_runtime().get_monotonic_time() - *refused_at_ < kLeaseRetryInterval)
      throw FenceError("this mount's latest request for the write lease was refused");
    try {
      if (client_fence_.enforce) {
        job::require_current_format(plan->get_job());
        client_fence_.enforce(plan->get_job());
      }
      lease_ = std::make_unique<publish::MountLease>(plan->get_job(), boost::asio::ip::host_name());
    } catch (const Error& error) {
      if (error.get_exit_code() == ExitCode::kRefused) refused_at_ = get_runtime().get_monotonic_time();
      throw;
    }
    held_lease_ = lease_.get();
  }
  monitor_.read_plan();
  has_taken_over_ = monitor_.has_client_writes();
  log_ = std::make_unique<WriteLog>(plan, *lease_);
  tree_.get_reader().invalidate_all_directories();
  is_log_replayed_ = true;
  spdlog::info("This mount holds the write lease.");
}

void TreeWriter::renew_lease() {
  if (publish::MountLease* lease = held_lease_; lease != nullptr && !lease->renew()) {
    monitor_.close_mount("its write lease was revoked or taken over");
  }
}

void TreeWriter::restore_client_fence() {
  if (const publish::MountLease* lease = held_lease_; lease != nullptr && client_fence_.restore)
    client_fence_.restore(lease->get_job());
}

void TreeWriter::require_writable(const NodePtr& node) {
  require_writable_data(load_writable_inode(node).store.inode);
  get_log();
}

void TreeWriter::require_writable_data(const cephfs::Inode& inode) const {
  // A client would not see data beyond truncate_size in the objects that the mount creates.
  if (is_erasure_coded(inode) && inode.truncate_seq > 0 && inode.truncate_size != UINT64_MAX)
    throw FenceError(
        "it is in an erasure-coded pool and has been truncated; write a new file and rename that");
}

Entry TreeWriter::load_writable_directory(const NodePtr& directory) {
  Entry entry = mounted_tree_.require_repaired_entry(directory);
  require_writable_directory(*monitor_.get_plan(), *entry.node);
  return entry;
}

Entry TreeWriter::load_writable_inode(const NodePtr& node) {
  Entry entry = mounted_tree_.require_repaired_entry(node);
  require_writable_inode(*monitor_.get_plan(), entry);
  return entry;
}

void TreeWriter::require_permitted_size(const cephfs::Inode& inode, uint64_t size) const {
  if (size > std::max(inode.size, filesystem_.max_file_size)) throw ErrnoError(EFBIG);
}

Entry TreeWriter::create_inode(const NodePtr& parent, const std::string& name, uint32_t mode,
                               const Caller& caller) {
  const Entry directory = load_writable_directory(parent);
  cephfs::InodeStore child = make_child(directory, get_log().allocate_inode(), mode, caller,
                                        filesystem_.data_pools.front(), get_current_time(get_runtime()));
  if (!S_ISDIR(mode)) require_usable_layout(child.inode);
  const cephfs::SnapId first = monitor_.get_plan()->get_summary().mount_first_snap_id;
  run_transaction({directory.node->inode}, [&](Transaction& transaction) {
    // Its removal takes the same lock. Another mount, or an old view, may still have led to it.
    const std::optional<Entry> latest = tree_.reload_entry(directory.node);
    if (!latest || (latest->node->parent && is_orphan_directory(latest->node->parent->inode)))
      throw ErrnoError(ENOENT);
    if (transaction.find_dentry(*directory.node, name)) throw ErrnoError(EEXIST);
    child.inode.version =
        transaction.create_inode(*directory.node, name, cephfs::make_primary_dentry(child, first));
    return true;
  });
  directory_mtimes_.insert_value(directory.node->inode, child.inode.ctime);
  const NodePtr node = make_node(directory.node, name, child);
  // The transaction is dropped if the file's pool has been deleted since the check.
  if (!child.inode.old_pools.empty() && !run_with_unknown_outcome([&] { return tree_.reload_entry(node); }))
    throw ErrnoError(EINVAL);
  return {node, child, true};
}

void TreeWriter::remove_entry(const NodePtr& parent, const std::string& name, bool is_directory) {
  const NodePtr directory = load_writable_directory(parent).node;
  const cephfs::Time now = get_current_time(get_runtime());
  retry_until_committed([&] {
    std::vector<InodeNumber> directories{directory->inode};
    const std::optional<Entry> target = prepare_unlink(directory, name, directories);
    if (!target) throw ErrnoError(ENOENT);
    require_replaceable(tree_, *target, is_directory);
    const std::string path = read_current_path(directory, name);
    return run_transaction(directories, [&](Transaction& transaction) {
      const std::optional<cephfs::Dentry> dentry = transaction.find_dentry(*directory, name);
      if (!dentry || !drop_link(transaction, *dentry, path, *target, now)) return false;
      transaction.set_dentry(*directory, name, std::nullopt, now);
      return true;
    });
  });
  directory_mtimes_.insert_value(directory->inode, now);
}

void TreeWriter::rename_entry(const NodePtr& parent, const std::string& name, const std::string& new_name,
                              bool may_replace) {
  const NodePtr directory = load_writable_directory(parent).node;
  const cephfs::Time now = get_current_time(get_runtime());
  retry_until_committed([&] {
    const std::optional<Entry> source = tree_.find_entry(directory, name);
    if (!source) throw ErrnoError(ENOENT);
    require_writable_inode(*monitor_.get_plan(), *source);
    std::vector<InodeNumber> directories{directory->inode, source->node->inode};
    const std::optional<Entry> target = prepare_unlink(directory, new_name, directories);
    if (target && !may_replace) throw ErrnoError(EEXIST);
    if (target && target->node->inode == source->node->inode) return true;
    if (target) require_replaceable(tree_, *target, source->store.inode.is_directory());
    const std::string new_path = target ? read_current_path(directory, new_name) : "";
    return run_transaction(directories, [&](Transaction& transaction) {
      std::optional<cephfs::Dentry> dentry = transaction.find_dentry(*directory, name);
      const std::optional<cephfs::Dentry> replaced = transaction.find_dentry(*directory, new_name);
      if (!dentry || dentry->get_inode_number() != source->node->inode) return false;
      if (replaced && !(target && drop_link(transaction, *replaced, new_path, *target, now))) return false;
      dentry->first = std::max(dentry->first, monitor_.get_plan()->get_summary().mount_first_snap_id);
      if (dentry->is_primary()) {
        if (source->node->directory) mark_directory_rename(lease_->get_job());
        account_directory_mtime(*source->node, dentry->store.inode);
        mark_changed(dentry->store.inode, now);
        transaction.relink_inode(*directory, new_name, *dentry, now);
      } else {
        transaction.set_dentry(*directory, new_name, dentry, now);
      }
      transaction.set_dentry(*directory, name, std::nullopt, now);
      return true;
    });
  });
  directory_mtimes_.insert_value(directory->inode, now);
}

Entry TreeWriter::update_inode(const NodePtr& node, const InodeUpdate& update) {
  std::optional<Entry> entry;
  retry_until_committed([&] {
    entry = load_writable_inode(node);
    const Node& current = *entry->node;
    return run_transaction(
        {current.parent ? current.parent->inode : current.inode}, [&](Transaction& transaction) {
          std::optional<cephfs::InodeStore> updated =
              transaction.update_inode(current, [&](cephfs::InodeStore& store) {
                account_directory_mtime(current, store.inode);
                mark_changed(store.inode, get_current_time(get_runtime()));
                const std::pair prior_access(store.inode.uid, store.inode.mode);
                update(store, transaction);
                if (current.directory && !monitor_.get_plan()->is_mount_inode(current.inode) &&
                    prior_access != std::pair(store.inode.uid, store.inode.mode))
                  mark_directory_access_change(lease_->get_job());
              });
          if (updated) entry->store = std::move(*updated);
          return updated.has_value();
        });
  });
  return {make_node(entry->node->parent, entry->node->name, entry->store), entry->store, true};
}

Entry TreeWriter::prepare_data_write(const NodePtr& node) {
  require_writable(node);
  get_log().cut_file_objects(node->inode);
  Entry entry = load_writable_inode(node);
  require_usable_layout(entry.store.inode);
  get_log().lock_objects(node->inode, 0);
  return entry;
}

// A logged transaction must be possible: every later write, and the reopening, first completes it.
void TreeWriter::require_usable_layout(const cephfs::Inode& inode) {
  const cephfs::FileLayout& layout = inode.layout;
  if (!cephfs::is_valid_layout(layout)) throw ErrnoError(EIO);
  if (std::ranges::count(filesystem_.data_pools, layout.pool) == 0) throw ErrnoError(EINVAL);
  if (layout.pool == filesystem_.data_pools.front() && layout.pool_namespace.empty()) return;
  // It throws if the OSDs reject the namespace, or the key does not cover it.
  store_.read_object({{layout.pool, layout.pool_namespace, cephfs::format_object_name(inode.number, 0)}});
}

void TreeWriter::apply_directory_mtime(const Node& directory, cephfs::Inode& inode) {
  if (!inode.is_directory() || !directory.directory || !monitor_.get_plan()) return;
  // The plan writes a directory's times with its statistics, as late as the reopening. A mount's change
  // raises the version.
  const std::optional<cephfs::Inode> planned = tree_.get_reader().find_planned_inode(directory);
  if (planned && planned->version >= inode.version) {
    inode.atime = planned->atime;
    inode.mtime = planned->mtime;
    inode.ctime = planned->ctime;
    inode.dirstat.mtime = planned->dirstat.mtime;
  }
  // This mount's changes are later than those of the mounts that held the lease before it.
  std::optional<cephfs::Time> mtime = directory_mtimes_.find_value(inode.number);
  if (!mtime) mtime = tree_.get_reader().read_unaccounted_mtime(directory);
  if (mtime && *mtime > get_accounted_mtime(inode)) inode.mtime = inode.ctime = *mtime;
}

// A later job, like an MDS, replaces the inode's mtime with that of a dirfrag if it exceeds dirstat.mtime.
void TreeWriter::account_directory_mtime(const Node& directory, cephfs::Inode& inode) {
  if (!inode.is_directory() || !directory.directory) return;
  apply_directory_mtime(directory, inode);
  inode.dirstat.mtime = std::max(inode.dirstat.mtime, tree_.get_reader().read_unaccounted_mtime(directory));
}

void TreeWriter::invalidate_cache(const TransactionRecord& record) {
  for (const InodeNumber directory : record.modified_directories)
    tree_.get_reader().invalidate_directory(directory);
}

void TreeWriter::complete_transaction(size_t slot, const TransactionRecord& record) {
  log_->complete_transaction(slot, record);
  invalidate_cache(record);
  for (const InodeNumber directory : record.modified_directories) directory_mtimes_.erase_value(directory);
}

bool TreeWriter::run_transaction(const std::vector<InodeNumber>& directories,
                                 const std::function<bool(Transaction&)>& build) {
  WriteLog& log = get_log();
  const DirectoryLocks::Guard guard = tree_.get_locks().lock_directories(directories);
  pending_.complete_for_locks(directories);
  Transaction transaction(
      store_, mounted_tree_.get_repaired_views(), filesystem_,
      [&](InodeNumber inode, uint64_t index) { log.lock_objects(inode, index); },
      std::cref(log.get_outside_write_detector()));
  if (!build(transaction)) return false;
  const TransactionRecord record = transaction.finish_record();
  require_reachable_objects(lease_->get_writer(), record);
  const absl::Cleanup cleanup = [&] { invalidate_cache(record); };
  const size_t slot = DirectoryLocks::get_stripe(directories.front());
  try {
    log.commit_transaction(slot, record);
  } catch (const InterruptedWriteError<store::StoreError>&) {
    pending_.add_transaction(slot, record, directories);
    throw;
  }
  return true;
}

const job::FilesystemWriter& TreeWriter::get_filesystem_writer() {
  get_log().record_client_writes();
  return lease_->get_writer();
}

WriteLog& TreeWriter::get_log() {
  acquire_lease();
  return *log_;
}

std::optional<Entry> TreeWriter::prepare_unlink(const NodePtr& directory, const std::string& name,
                                                std::vector<InodeNumber>& directories) {
  std::optional<Entry> target = tree_.find_entry(directory, name);
  if (!target) return std::nullopt;
  require_writable_inode(*monitor_.get_plan(), *target);
  const Node& node = *target->node;
  directories.insert(directories.end(),
                     {node.inode, node.parent->inode, make_orphan_directory_node(node.inode)->inode});
  return target;
}

std::string TreeWriter::read_current_path(NodePtr directory, const std::string& name) {
  std::string path = "/" + name;
  for (; directory->parent; directory = directory->parent) {
    // A rename keeps the parent, so only the names in the chain can be outdated.
    const std::optional<Entry> entry = tree_.reload_entry(directory);
    path.insert(0, "/" + (entry ? entry->node : directory)->name);
  }
  return path;
}

bool TreeWriter::drop_link(Transaction& transaction, const cephfs::Dentry& dentry, const std::string& path,
                           const Entry& target, cephfs::Time now) {
  const InodeNumber inode = target.node->inode;
  if (dentry.get_inode_number() != inode) return false;
  const auto decrement_link_count = [&](cephfs::InodeStore& store) {
    store.inode.nlink = std::max(store.inode.nlink - 1, 0);
    // An MDS checks a client's path restriction against it while the inode is in a stray directory.
    store.inode.stray_prior_path = path;
    mark_changed(store.inode, now);
  };
  if (dentry.is_remote()) return transaction.update_inode(*target.node, decrement_link_count).has_value();
  if (target.node->directory) tree_.get_reader().require_empty(*target.node);
  cephfs::Dentry orphan = dentry;
  decrement_link_count(orphan.store);
  transaction.set_dentry(*make_orphan_directory_node(inode), cephfs::format_stray_dentry_name(inode), orphan);
  return true;
}

}  // namespace nsrebuild::mount
