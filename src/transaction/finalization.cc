#include "transaction/finalization.h"

#include <fmt/format.h>

#include "engine/concurrency.h"
#include "job/staleness.h"
#include "store/omap_paging.h"
#include "transaction/prefetched_reader.h"
#include "transaction/write_log.h"
#include "tree/tree.h"

namespace nsrebuild::transaction {
namespace {

constexpr size_t kBatchSize = 256;
// Locating a directory takes several dependent reads.
constexpr size_t kDirectoriesPerThread = 16;
constexpr char kProgressKey[] = "finalization/progress";
// The directories whose statistics are not yet accounted. The value is a QueuedDirectory.
constexpr std::string_view kQueuePrefix = "finalization/queue/";

struct Progress {
  uint32_t orphan_directory_index = 0;
  std::string last_orphan_key;
  InodeNumber last_queued_inode = 0;  // Of the modified directories.
  NSREBUILD_FIELDS(orphan_directory_index, last_orphan_key, last_queued_inode)
};

struct QueuedDirectory {
  uint32_t depth = 0;
  InodeNumber inode = 0;
  NSREBUILD_FIELDS(depth, inode)
};

// The deepest directory sorts first.
std::string format_queue_key(const QueuedDirectory& directory) {
  return fmt::format("{}{:08x}{:016x}", kQueuePrefix, ~directory.depth, ~directory.inode);
}

uint32_t get_depth(const Node& node) {
  uint32_t depth = 0;
  for (const Node* ancestor = node.parent.get(); ancestor != nullptr; ancestor = ancestor->parent.get())
    ++depth;
  return depth;
}

// Sets the statistics of a directory's inode to the sums over its dirfrags.
void gather_statistics(const std::vector<cephfs::Fnode>& fnodes, cephfs::Inode& inode) {
  cephfs::FragStat& dirstat = inode.dirstat;
  dirstat.file_count = dirstat.subdirectory_count = 0;
  for (const cephfs::Fnode& fnode : fnodes) {
    dirstat.file_count += fnode.fragstat.file_count;
    dirstat.subdirectory_count += fnode.fragstat.subdirectory_count;
    dirstat.mtime = std::max(dirstat.mtime, fnode.fragstat.mtime);
    dirstat.change_attr = std::max(dirstat.change_attr, fnode.fragstat.change_attr);
  }
  if (dirstat.mtime > inode.ctime) inode.mtime = inode.ctime = dirstat.mtime;
  inode.change_attr = std::max(inode.change_attr, dirstat.change_attr);

  const int64_t snapshot_count = inode.rstat.snapshot_count;  // The mount changes no snapshot.
  inode.rstat.byte_count = inode.rstat.file_count = 0;
  inode.rstat.subdirectory_count = 1;
  for (const cephfs::Fnode& fnode : fnodes) add_statistics(inode.rstat, fnode.rstat);
  inode.rstat.snapshot_count = snapshot_count;
}

class Finalization {
 public:
  Finalization(const job::FilesystemWriter& writer, const store::FilesystemInfo& filesystem)
      : writer_(writer),
        store_(writer.get_job().get_store()),
        control_object_(writer.get_job().get_control_object().get_object_id()),
        filesystem_(filesystem),
        views_(filesystem.metadata_pool),
        tree_(store_, views_, filesystem) {
    const store::ReadResult stored =
        store_.read_object({.object = control_object_, .omap_keys = {kProgressKey}});
    if (!stored.omap.empty()) progress_ = deserialize<Progress>(stored.omap.front().second);
  }

  // The orphan directories stay unchanged, so a repeated batch skips the inodes that it has moved.
  void move_orphans() {
    while (progress_.orphan_directory_index < tree::kOrphanDirectoryCount) {
      const store::ReadResult page =
          store_.read_object({.object = tree::get_orphan_directory_object(
                                  writer_.get_job().get_location(),
                                  tree::kFirstOrphanDirectory + progress_.orphan_directory_index),
                              .omap_range = store::OmapRange{progress_.last_orphan_key, kBatchSize}});
      std::vector<cephfs::Dentry> orphans;
      orphans.reserve(page.omap.size());
      for (const auto& [key, value] : page.omap) orphans.push_back(cephfs::decode_dentry(value));
      const bool has_more = page.has_more_omap && !orphans.empty();
      progress_.last_orphan_key = has_more ? page.omap.back().first : "";
      if (!has_more) ++progress_.orphan_directory_index;
      if (!orphans.empty()) store_checkpoint(move_to_stray_directories(orphans));
    }
  }

  void queue_directories(std::vector<InodeNumber> inodes) {
    std::erase_if(inodes, [&](InodeNumber inode) { return inode <= progress_.last_queued_inode; });
    std::ranges::sort(inodes);
    for (size_t begin = 0; begin < inodes.size(); begin += kBatchSize) {
      const auto batch = std::span(inodes).subspan(begin, std::min(kBatchSize, inodes.size() - begin));
      progress_.last_queued_inode = batch.back();
      store_checkpoint(locate_directories(batch));
    }
  }

  // A batch has directories of one depth.
  void propagate_statistics() {
    while (true) {
      const store::ReadResult page = store_.read_object(
          {.object = control_object_, .omap_range = store::OmapRange{std::string(kQueuePrefix), kBatchSize}});
      std::vector<std::string> keys;
      std::vector<InodeNumber> inodes;
      std::optional<uint32_t> depth;
      for (const auto& [key, value] : page.omap) {
        if (!key.starts_with(kQueuePrefix)) break;
        const auto directory = deserialize<QueuedDirectory>(value);
        if (std::exchange(depth, directory.depth).value_or(directory.depth) != directory.depth) break;
        keys.push_back(key);
        inodes.push_back(directory.inode);
      }
      if (inodes.empty()) return;
      std::vector<NodePtr> parents;
      const std::vector<NodePtr> nodes = locate_directories(inodes);
      for (const NodePtr& node : nodes) {
        if (node->parent) parents.push_back(node->parent);
      }
      account_directories(nodes);
      store_checkpoint(parents, std::move(keys));
    }
  }

 private:
  // A delayed checkpoint of an earlier coordinator only causes completed work to be repeated.
  void store_checkpoint(const std::vector<NodePtr>& queued, std::vector<std::string> dequeued_keys = {}) {
    store::WriteRequest request{.object = control_object_,
                                .require_exists = true,
                                .remove_omap_keys = std::move(dequeued_keys),
                                .set_omap = {{kProgressKey, serialize(progress_)}}};
    for (const NodePtr& node : queued) {
      const QueuedDirectory directory{get_depth(*node), node->inode};
      request.set_omap[format_queue_key(directory)] = serialize(directory);
    }
    if (!store_.write_object(request).applied) throw Error("the job was deleted", ExitCode::kRefused);
  }

  NodePtr locate_directory(InodeNumber inode) {
    const std::optional<tree::Entry> entry = tree_.locate_inode(inode, true);
    if (!entry || !entry->node->directory) {
      throw Error(
          fmt::format("cannot find directory {:#x}, which the mount modified, through its backtrace", inode));
    }
    return entry->node;
  }

  std::vector<NodePtr> locate_directories(std::span<const InodeNumber> inodes) {
    std::vector<NodePtr> nodes(inodes.size());
    std::vector<std::function<void()>> actions;
    for (size_t begin = 0; begin < inodes.size(); begin += kDirectoriesPerThread) {
      actions.emplace_back([&, begin] {
        for (size_t index = begin; index < std::min(begin + kDirectoriesPerThread, inodes.size()); ++index)
          nodes[index] = locate_directory(inodes[index]);
      });
    }
    engine::run_concurrently(writer_.get_job().get_backend().runtime, actions);
    return nodes;
  }

  void request_dentry(const Node& directory, const std::string& name, tree::ReadBatch& reads) {
    store::ReadRequest& request =
        reads.get_request(views_.get_object(directory.inode, views_.get_view(directory).find_frag(name)));
    request.omap_header = true;
    request.omap_keys.push_back(cephfs::format_dentry_key(name));
  }

  Transaction start_transaction(store::ObjectReader& reader) {
    return {reader, views_, filesystem_, [](InodeNumber, uint64_t) {}, [](const auto&...) {}};
  }

  void write_steps(std::span<const WriteStep> steps, const std::set<InodeNumber>& modified_directories) {
    // A transient error: the delayed write of an earlier coordinator can change an object.
    if (!apply_steps(writer_, steps)) {
      throw store::StoreError("an object changed while the mount's writes were being settled", ETIMEDOUT);
    }
    for (const InodeNumber directory : modified_directories)
      tree_.get_reader().invalidate_directory(directory);
  }

  // Returns the stray directories.
  std::vector<NodePtr> move_to_stray_directories(const std::vector<cephfs::Dentry>& orphans) {
    std::map<InodeNumber, NodePtr> strays;
    tree::ReadBatch reads;
    for (const cephfs::Dentry& orphan : orphans) {
      const cephfs::Inode& inode = orphan.store.inode;
      const auto [stray, is_new] = strays.try_emplace(tree::get_orphan_stray_directory(inode.number));
      if (is_new) stray->second = locate_directory(stray->first);
      request_dentry(*stray->second, cephfs::format_stray_dentry_name(inode.number), reads);
      reads.get_request(get_backtrace_object(inode, filesystem_.metadata_pool));
    }
    PrefetchedReader reader(store_, std::move(reads));
    Transaction transaction = start_transaction(reader);
    for (const cephfs::Dentry& orphan : orphans) {
      const cephfs::Inode& inode = orphan.store.inode;
      const Node& stray = *strays.at(tree::get_orphan_stray_directory(inode.number));
      const std::string name = cephfs::format_stray_dentry_name(inode.number);
      if (!transaction.find_dentry(stray, name)) transaction.relink_inode(stray, name, orphan, inode.ctime);
    }
    TransactionRecord record = transaction.finish_record();
    // The dentry marks a move as complete, so the backtraces are written first.
    const auto first_dentry_step =
        std::stable_partition(record.steps.begin(), record.steps.end(),
                              [](const WriteStep& step) { return step.set_omap.empty(); });
    write_steps({record.steps.begin(), first_dentry_step}, {});
    write_steps({first_dentry_step, record.steps.end()}, record.modified_directories);
    std::vector<NodePtr> nodes;
    nodes.reserve(strays.size());
    for (const auto& [inode, node] : strays) nodes.push_back(node);
    return nodes;
  }

  // Writes the directories' inodes, and then marks their dirfrags' statistics as accounted.
  void account_directories(const std::vector<NodePtr>& nodes) {
    tree::ReadBatch reads;
    for (const NodePtr& node : nodes) {
      for (const cephfs::Frag frag : node->directory->frag_tree.get_leaves())
        reads.get_request(views_.get_object(node->inode, frag)).omap_header = true;
      if (node->parent) {
        request_dentry(*node->parent, node->name, reads);
      } else {
        reads.get_request(tree::get_base_inode_object(filesystem_.metadata_pool, node->inode)).data.emplace();
      }
    }
    PrefetchedReader reader(store_, std::move(reads));
    Transaction transaction = start_transaction(reader);
    std::vector<WriteStep> header_steps;
    for (const NodePtr& node : nodes) account_directory(*node, reader, transaction, header_steps);
    const TransactionRecord record = transaction.finish_record();
    write_steps(record.steps, record.modified_directories);
    write_steps(header_steps, {});
  }

  void account_directory(const Node& node, store::ObjectReader& reader, Transaction& transaction,
                         std::vector<WriteStep>& header_steps) {
    std::vector<store::ReadRequest> requests;
    for (const cephfs::Frag frag : node.directory->frag_tree.get_leaves()) {
      requests.push_back({.object = views_.get_object(node.inode, frag), .omap_header = true});
    }
    const std::vector<store::ReadResult> results = reader.read_batch(requests);
    std::vector<cephfs::Fnode> fnodes;
    fnodes.reserve(results.size());
    for (const store::ReadResult& result : results)
      fnodes.push_back(cephfs::decode_fnode(result.omap_header));

    // Every update raises the inode's version, so a transaction that is discarded tries it first.
    bool is_changed = false;
    const auto update = [&](cephfs::InodeStore& store) {
      const cephfs::Inode stored = store.inode;
      gather_statistics(fnodes, store.inode);
      is_changed = store.inode != stored;
    };
    const auto updated = start_transaction(reader).update_inode(node, update);
    if (!updated)
      throw Error(fmt::format("directory {:#x} moved while its statistics were settled", node.inode));
    if (is_changed) transaction.update_inode(node, update);
    for (size_t index = 0; index < fnodes.size(); ++index) {
      cephfs::Fnode& fnode = fnodes[index];
      if (fnode.accounted_fragstat == fnode.fragstat && fnode.accounted_rstat == fnode.rstat) continue;
      fnode.fragstat.version = updated->inode.dirstat.version;
      fnode.rstat.version = updated->inode.rstat.version;
      fnode.accounted_fragstat = fnode.fragstat;
      fnode.accounted_rstat = fnode.rstat;
      header_steps.push_back({.object = requests[index].object,
                              .require_version = results[index].version,
                              .omap_header = cephfs::encode_fnode(fnode)});
    }
  }

  const job::FilesystemWriter& writer_;
  store::ObjectStore& store_;
  const store::ObjectId control_object_;
  const store::FilesystemInfo& filesystem_;
  tree::ViewResolver views_;
  tree::Tree tree_;
  Progress progress_;
};

}  // namespace

void finalize_mount_writes(const job::FilesystemWriter& writer, const store::FilesystemInfo& filesystem) {
  store::ObjectStore& store = writer.get_job().get_store();
  const engine::JobLocation& location = writer.get_job().get_location();
  const store::ObjectId control_object = job::ControlObject(store, location).get_object_id();
  bool has_orphans = false;
  const std::vector<InodeNumber> directories = read_modified_directories(store, control_object, has_orphans);
  if (directories.empty() && !has_orphans) return;
  store.write_object(
      {.object = control_object, .require_exists = true, .remove_omap_keys = replay_write_log(writer)});
  // An orphan whose dentry another program has rewritten is still linked, and must not be purged.
  if (const std::string reason = writer.get_job().get_control_object().read_control().outside_write;
      !reason.empty())
    job::throw_stale_job(writer.get_job(), reason);

  Finalization finalization(writer, filesystem);
  if (has_orphans) finalization.move_orphans();
  finalization.queue_directories(directories);
  finalization.propagate_statistics();
}

}  // namespace nsrebuild::transaction
