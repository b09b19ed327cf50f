#include "mount/settlement.h"

#include <fmt/format.h>

#include "job/control.h"
#include "job/staleness.h"
#include "mount/fragment_split.h"
#include "mount/orphan_copy.h"
#include "mount/tree.h"
#include "mount/write_log.h"
#include "store/omap_paging.h"

namespace nsrebuild::mount {
namespace {

size_t get_depth(const Node& node) {
  size_t depth = 0;
  for (const Node* ancestor = node.parent.get(); ancestor != nullptr; ancestor = ancestor->parent.get())
    ++depth;
  return depth;
}

// Sets the statistics of a directory's inode to the sums over its dirfrags.
void gather_statistics(const std::vector<cephfs::Fnode>& fnodes, cephfs::Inode& inode) {
  cephfs::FragStat& dirstat = inode.dirstat;
  const cephfs::Time accounted_mtime = get_accounted_mtime(inode);
  dirstat.file_count = dirstat.subdirectory_count = 0;
  for (const cephfs::Fnode& fnode : fnodes) {
    dirstat.file_count += fnode.fragstat.file_count;
    dirstat.subdirectory_count += fnode.fragstat.subdirectory_count;
    dirstat.mtime = std::max(dirstat.mtime, fnode.fragstat.mtime);
    dirstat.change_attr = std::max(dirstat.change_attr, fnode.fragstat.change_attr);
  }
  if (dirstat.mtime > accounted_mtime) inode.mtime = inode.ctime = dirstat.mtime;
  inode.change_attr = std::max(inode.change_attr, dirstat.change_attr);

  const int64_t snapshot_count = inode.rstat.snapshot_count;  // The mount changes no snapshot.
  inode.rstat.byte_count = inode.rstat.file_count = 0;
  inode.rstat.subdirectory_count = 1;
  for (const cephfs::Fnode& fnode : fnodes) add_statistics(inode.rstat, fnode.rstat);
  inode.rstat.snapshot_count = snapshot_count;
}

class Settlement {
 public:
  Settlement(const job::FilesystemWriter& writer, const store::FilesystemInfo& filesystem)
      : writer_(writer),
        store_(writer.get_job().get_store()),
        filesystem_(filesystem),
        views_(nullptr, filesystem.metadata_pool),
        tree_(store_, views_, filesystem) {}

  // The orphan directory stays unchanged, so a repeated call skips the inodes that it has moved.
  void move_orphans(const store::ObjectId& orphan_directory) {
    store::for_each_omap_entry(store_, orphan_directory, "",
                               [&](const std::string&, const std::string& value) {
                                 move_to_stray_directory(try_decode_orphan(value).value());
                               });
  }

  // Those that move_orphans has used.
  const std::set<InodeNumber>& get_stray_directories() const { return stray_directories_; }

  // An MDS does not split a base inode.
  void split_fragments(InodeNumber inode, uint64_t max_entry_count) {
    if (cephfs::is_base_inode(inode) || cephfs::is_stray_directory(inode)) return;
    const NodePtr node = locate_directory(inode);
    cephfs::InodeStore directory = *node->directory;
    directory.frag_tree = copy_oversized_fragments(writer_, directory, max_entry_count);
    if (directory.frag_tree != node->directory->frag_tree) {
      Transaction transaction = start_transaction();
      transaction
          .update_inode(*node, [&](cephfs::InodeStore& store) { store.frag_tree = directory.frag_tree; })
          .value();
      commit_record(transaction.finish_record());
      tree_.get_reader().invalidate_directory(inode);
    }
    remove_split_fragments(writer_, directory);
  }

  void queue_directory(InodeNumber inode) {
    const NodePtr node = locate_directory(inode);
    queue_[{get_depth(*node), inode}] = node;
  }

  void settle_statistics() {
    while (!queue_.empty()) {
      const auto deepest = queue_.extract(std::prev(queue_.end()));
      const Node& node = *deepest.mapped();
      settle_directory(node);
      if (node.parent) queue_.try_emplace({deepest.key().first - 1, node.parent->inode}, node.parent);
    }
  }

 private:
  NodePtr locate_directory(InodeNumber inode) {
    const std::optional<Entry> entry = tree_.locate_inode(inode, true);
    if (!entry || !entry->node->directory) {
      throw Error(
          fmt::format("cannot find directory {:#x}, which the mount modified, through its backtrace", inode));
    }
    return entry->node;
  }

  Transaction start_transaction() {
    return {store_, views_, filesystem_, [](InodeNumber, uint64_t) {}};
  }

  void commit_record(const TransactionRecord& record) {
    // A transient error: the delayed write of an earlier coordinator can change an object.
    if (!apply_transaction(writer_, record)) {
      throw store::StoreError("an object changed while the mount's writes were being settled", ETIMEDOUT);
    }
    for (const InodeNumber directory : record.modified_directories)
      tree_.get_reader().invalidate_directory(directory);
  }

  void move_to_stray_directory(const cephfs::Dentry& dentry) {
    const cephfs::Inode& inode = dentry.store.inode;
    const NodePtr stray = locate_directory(get_orphan_stray_directory(inode.number));
    stray_directories_.insert(stray->inode);
    const std::string name = cephfs::format_stray_dentry_name(inode.number);
    Transaction transaction = start_transaction();
    if (transaction.find_dentry(*stray, name)) return;
    transaction.relink_inode(*stray, name, dentry, inode.ctime);
    TransactionRecord record = transaction.finish_record();
    std::reverse(record.steps.begin(), record.steps.end());  // The dentry marks the move as complete.
    commit_record(record);
  }

  // Writes the directory's inode, and then marks its dirfrags' statistics as accounted.
  void settle_directory(const Node& node) {
    std::vector<store::ReadRequest> requests;
    for (const cephfs::Frag frag : node.directory->frag_tree.get_leaves()) {
      requests.push_back({.object = views_.get_object(node.inode, frag), .omap_header = true});
    }
    const std::vector<store::ReadResult> results = store_.read_batch(requests);
    std::vector<cephfs::Fnode> fnodes;
    fnodes.reserve(results.size());
    for (const store::ReadResult& result : results)
      fnodes.push_back(cephfs::decode_fnode(result.omap_header));

    Transaction transaction = start_transaction();
    bool is_changed = false;
    const auto updated = transaction.update_inode(node, [&](cephfs::InodeStore& store) {
      const cephfs::Inode stored = store.inode;
      gather_statistics(fnodes, store.inode);
      is_changed = store.inode != stored;
    });
    if (!updated)
      throw Error(fmt::format("directory {:#x} moved while its statistics were settled", node.inode));
    TransactionRecord record = is_changed ? transaction.finish_record() : TransactionRecord{};
    for (size_t index = 0; index < fnodes.size(); ++index) {
      cephfs::Fnode& fnode = fnodes[index];
      if (fnode.accounted_fragstat == fnode.fragstat && fnode.accounted_rstat == fnode.rstat) continue;
      fnode.fragstat.version = updated->inode.dirstat.version;
      fnode.rstat.version = updated->inode.rstat.version;
      fnode.accounted_fragstat = fnode.fragstat;
      fnode.accounted_rstat = fnode.rstat;
      record.steps.push_back({.object = requests[index].object,
                              .require_version = results[index].version,
                              .omap_header = cephfs::encode_fnode(fnode)});
    }
    if (!record.steps.empty()) commit_record(record);
  }

  const job::FilesystemWriter& writer_;
  store::ObjectReader& store_;
  const store::FilesystemInfo& filesystem_;
  ViewResolver views_;
  Tree tree_;
  std::set<InodeNumber> stray_directories_;
  std::map<std::pair<size_t, InodeNumber>, NodePtr> queue_;  // By depth.
};

}  // namespace

void finalize_mount_writes(const job::FilesystemWriter& writer, const store::FilesystemInfo& filesystem) {
  store::ObjectStore& store = writer.get_job().get_store();
  const engine::JobLocation& location = writer.get_job().get_location();
  const store::ObjectId control_object = job::ControlObject(store, location).get_object_id();
  bool has_orphans = false;
  const std::vector<InodeNumber> directories = read_modified_directories(store, control_object, has_orphans);
  if (directories.empty() && !has_orphans) return;
  std::vector<std::string> slot_keys = replay_write_log(writer);
  for (uint32_t index = 0; has_orphans && index < kOrphanDirectoryCount; ++index)
    detect_lost_orphans(writer.get_job(), kFirstOrphanDirectory + index);
  if (has_orphans) restore_orphans(store, location);
  // A transaction that has stopped halfway may have left an inode both linked and orphaned.
  const std::string outside_write = writer.get_job().get_control_object().read_control().outside_write;
  if (!outside_write.empty()) job::throw_stale_job(writer.get_job(), outside_write);
  store.write_object(
      {.object = control_object, .require_exists = true, .remove_omap_keys = std::move(slot_keys)});

  // Nodes from before a split have the old fragtree, so the statistics need another instance.
  Settlement preparation(writer, filesystem);
  for (uint32_t index = 0; has_orphans && index < kOrphanDirectoryCount; ++index) {
    preparation.move_orphans(get_orphan_directory_object(location, kFirstOrphanDirectory + index));
  }
  const uint64_t max_entry_count = query_max_entry_count(writer.get_job().get_backend().cluster);
  for (const InodeNumber directory : directories) preparation.split_fragments(directory, max_entry_count);
  Settlement settlement(writer, filesystem);
  for (const InodeNumber stray : preparation.get_stray_directories()) settlement.queue_directory(stray);
  for (const InodeNumber directory : directories) settlement.queue_directory(directory);
  settlement.settle_statistics();
}

}  // namespace nsrebuild::mount
