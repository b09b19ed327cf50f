#include "mount/settlement.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "engine/concurrency.h"
#include "job/control.h"
#include "job/staleness.h"
#include "mount/fragment_split.h"
#include "mount/orphan_copy.h"
#include "mount/tree.h"
#include "mount/write_log.h"
#include "store/omap_paging.h"

namespace nsrebuild::mount {
namespace {

// Of the encoded orphans that one write moves to a stray directory.
constexpr size_t kOrphanBatchBytes = 512 << 10;
constexpr uint64_t kOrphansPerLogLine = 100'000;
constexpr size_t kThreadCount = 16;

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

  // The orphan directories stay unchanged, so a repeated call skips the inodes that it has moved. Returns the
  // stray directories that have them.
  std::vector<InodeNumber> move_orphans() {
    struct Batch {
      std::vector<cephfs::Dentry> dentries;
      size_t byte_count = 0;
    };
    std::map<InodeNumber, Batch> batches;
    uint64_t orphan_count = 0;
    const auto add_orphan = [&](const std::string& /*key*/, const std::string& value) {
      cephfs::Dentry dentry = try_decode_orphan(value).value();
      const InodeNumber stray = get_orphan_stray_directory(dentry.store.inode.number);
      Batch& batch = batches[stray];
      batch.dentries.push_back(std::move(dentry));
      batch.byte_count += value.size();
      if (batch.byte_count >= kOrphanBatchBytes)
        move_to_stray_directory(stray, std::exchange(batch, {}).dentries);
      if (++orphan_count % kOrphansPerLogLine == 0)
        spdlog::info("{} inodes that the mount has removed are read for the stray directories", orphan_count);
    };
    for (uint32_t index = 0; index < kOrphanDirectoryCount; ++index) {
      store::for_each_omap_entry(
          store_,
          get_orphan_directory_object(writer_.get_job().get_location(), kFirstOrphanDirectory + index), "",
          add_orphan);
    }
    std::vector<InodeNumber> strays;
    for (const auto& [stray, batch] : batches)
      move_to_stray_directory(strays.emplace_back(stray), batch.dentries);
    return strays;
  }

  // A split changes the parent's dirfrag and the children's nodes, so only the search is concurrent.
  void split_directories(const std::vector<InodeNumber>& directories, uint64_t max_entry_count) {
    std::vector<uint8_t> may_need_split(directories.size());
    for_each_index(directories.size(), [&](size_t index) {
      const NodePtr node = locate_directory(directories[index]);
      may_need_split[index] = !node->directory->frag_tree.splits.empty() ||
                              std::cmp_greater(count_entries(*node), max_entry_count);
    });
    for (size_t index = 0; index < directories.size(); ++index) {
      if (may_need_split[index] != 0) split_fragments(directories[index], max_entry_count);
    }
  }

  // Settles `directories` and their ancestors, the deepest first. Only siblings write the same objects.
  void settle_statistics(const std::vector<InodeNumber>& directories) {
    for_each_index(directories.size(),
                   [&](size_t index) { queue_directory(*locate_directory(directories[index])); });
    while (!queue_.empty()) {
      const auto deepest = queue_.extract(std::prev(queue_.end()));
      std::vector<const std::set<InodeNumber>*> groups;
      for (const auto& [parent, siblings] : deepest.mapped()) groups.push_back(&siblings);
      for_each_index(groups.size(), [&](size_t index) {
        for (const InodeNumber inode : *groups[index]) {
          const NodePtr node = locate_directory(inode);
          settle_directory(*node);
          if (node->parent) queue_directory(*node->parent);
        }
      });
    }
  }

 private:
  void for_each_index(size_t count, const std::function<void(size_t)>& action) const {
    engine::for_each_index(writer_.get_job().get_backend().runtime, kThreadCount, count, action);
  }

  void queue_directory(const Node& node) {
    const std::lock_guard lock(queue_mutex_);
    queue_[get_depth(node)][node.parent ? node.parent->inode : 0].insert(node.inode);
  }

  // Of a directory with one dirfrag.
  int64_t count_entries(const Node& directory) {
    const cephfs::Fnode fnode = cephfs::decode_fnode(
        store_.read_object({.object = views_.get_object(directory.inode, {}), .omap_header = true})
            .omap_header);
    return fnode.fragstat.file_count + fnode.fragstat.subdirectory_count;
  }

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

  void move_to_stray_directory(InodeNumber stray_inode, const std::vector<cephfs::Dentry>& dentries) {
    const NodePtr stray = locate_directory(stray_inode);
    std::vector<std::string> names;
    names.reserve(dentries.size());
    for (const cephfs::Dentry& dentry : dentries)
      names.push_back(cephfs::format_stray_dentry_name(dentry.store.inode.number));
    Transaction transaction = start_transaction();
    transaction.load_dentries(*stray, names);
    std::vector<WriteStep> backtraces;
    for (size_t index = 0; index < dentries.size(); ++index) {
      if (transaction.find_dentry(*stray, names[index])) continue;
      cephfs::Inode inode = dentries[index].store.inode;
      inode.version = transaction.set_dentry(*stray, names[index], dentries[index], inode.ctime);
      backtraces.push_back(transaction.make_backtrace_step(*stray, names[index], inode));
    }
    write_backtraces(writer_, backtraces);
    commit_record(transaction.finish_record());  // A dentry marks its move as complete.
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
  std::mutex queue_mutex_;
  std::map<size_t, std::map<InodeNumber, std::set<InodeNumber>>> queue_;  // By depth and parent.
};

}  // namespace

void finalize_mount_writes(const job::FilesystemWriter& writer, const store::FilesystemInfo& filesystem) {
  store::ObjectStore& store = writer.get_job().get_store();
  const engine::JobLocation& location = writer.get_job().get_location();
  const store::ObjectId control_object = job::ControlObject(store, location).get_object_id();
  bool has_orphans = false;
  std::vector<InodeNumber> directories = read_modified_directories(store, control_object, has_orphans);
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

  // Nodes from before a split have the old fragtree, so each step has its own instance.
  if (has_orphans)
    std::ranges::copy(Settlement(writer, filesystem).move_orphans(), std::back_inserter(directories));
  Settlement(writer, filesystem)
      .split_directories(directories, query_max_entry_count(writer.get_job().get_backend().cluster));
  Settlement(writer, filesystem).settle_statistics(directories);
}

}  // namespace nsrebuild::mount
