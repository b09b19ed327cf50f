#include "mount/fragment_split.h"

#include "evidence/plausibility.h"
#include "mount/transaction.h"
#include "planner/dirfrag_reader.h"
#include "rules/fragments.h"
#include "store/omap_paging.h"

namespace nsrebuild::mount {
namespace {

constexpr size_t kMaxWriteBytes = 512 << 10;
constexpr size_t kMaxBufferedBytes = 64 << 20;

store::ObjectId get_object(const job::FilesystemWriter& writer, InodeNumber directory, cephfs::Frag frag) {
  return planner::get_dirfrag_object(writer.get_job().get_parameters().settings.metadata_pool,
                                     {directory, frag});
}

// Writes one new dirfrag in parts. The first part discards what an interrupted split has left.
class FragmentWriter {
 public:
  FragmentWriter(const job::FilesystemWriter& writer, store::ObjectId object, cephfs::Fnode source)
      : writer_(writer), object_(std::move(object)), fnode_(std::move(source)) {
    fnode_.fragstat.file_count = fnode_.fragstat.subdirectory_count = 0;
    fnode_.rstat.byte_count = fnode_.rstat.file_count = fnode_.rstat.subdirectory_count = 0;
    fnode_.rstat.snapshot_count = 0;
    fnode_.accounted_fragstat = {};
    fnode_.accounted_rstat = {};
  }

  void add_entry(const std::string& key, std::string value, bool is_head, size_t max_write_bytes) {
    cephfs::Dentry dentry;
    if (is_head && evidence::try_decode_dentry(value, cephfs::kHeadSnapId, dentry))
      count_dentry(fnode_, dentry, 1);
    buffered_bytes_ += key.size() + value.size();
    entries_.emplace(key, std::move(value));
    if (buffered_bytes_ >= max_write_bytes) flush_entries();
  }

  void flush_entries() {
    store::WriteRequest request{.clear_omap = std::exchange(is_first_write_, false),
                                .omap_header = cephfs::encode_fnode(fnode_),
                                .set_omap = std::exchange(entries_, {}),
                                .ignores_full_flag = true};
    writer_.update_objects({{object_}}, [&](size_t /*index*/, const store::ReadResult&) { return request; });
    buffered_bytes_ = 0;
  }

 private:
  const job::FilesystemWriter& writer_;
  store::ObjectId object_;
  cephfs::Fnode fnode_;
  std::map<std::string, std::string> entries_;
  size_t buffered_bytes_ = 0;
  bool is_first_write_ = true;
};

}  // namespace

uint64_t query_max_entry_count(store::Cluster& cluster) {
  return std::clamp<uint64_t>(cluster.query_fragment_size_limit() / 2, 1, rules::kMaxEntriesPerFragment);
}

cephfs::FragTree copy_oversized_fragments(const job::FilesystemWriter& writer,
                                          const cephfs::InodeStore& directory, uint64_t max_entry_count) {
  store::ObjectReader& store = writer.get_job().get_store();
  const cephfs::Inode& inode = directory.inode;
  const std::vector<cephfs::Frag> leaves = directory.frag_tree.get_leaves();
  std::vector<store::ReadRequest> requests;
  requests.reserve(leaves.size());
  for (const cephfs::Frag leaf : leaves)
    requests.push_back({.object = get_object(writer, inode.number, leaf), .omap_header = true});
  const std::vector<store::ReadResult> results = store.read_batch(requests);

  cephfs::FragTree frag_tree = directory.frag_tree;
  for (size_t index = 0; index < leaves.size(); ++index) {
    const cephfs::Fnode fnode = cephfs::decode_fnode(results[index].omap_header);
    const int64_t entry_count = fnode.fragstat.file_count + fnode.fragstat.subdirectory_count;
    if (entry_count <= static_cast<int64_t>(max_entry_count)) continue;
    const auto split_bits = std::min<uint32_t>(std::bit_width(2 * entry_count / max_entry_count),
                                               cephfs::kFragHashBits - leaves[index].get_bits());
    if (split_bits == 0) continue;
    frag_tree.splits[leaves[index]] = static_cast<int32_t>(split_bits);
    std::map<cephfs::Frag, FragmentWriter> children;
    for (uint32_t child_index = 0; child_index < (1U << split_bits); ++child_index) {
      const cephfs::Frag child = leaves[index].get_child(child_index, split_bits);
      children.try_emplace(child, writer, get_object(writer, inode.number, child), fnode);
    }
    const size_t max_write_bytes = std::min(kMaxWriteBytes, kMaxBufferedBytes / children.size());
    store::for_each_omap_entry(store, requests[index].object, "", [&](std::string& key, std::string& value) {
      const std::optional<cephfs::DentryKey> parsed = cephfs::parse_dentry_key(key);
      auto child = children.end();
      if (parsed)
        child = children.find(frag_tree.find_leaf(cephfs::hash_dentry_name(inode.dir_hash, parsed->name)));
      if (child == children.end()) child = children.begin();
      child->second.add_entry(key, std::move(value), parsed && parsed->is_head(), max_write_bytes);
    });
    for (auto& [frag, child] : children) child.flush_entries();
  }
  return frag_tree;
}

void remove_split_fragments(const job::FilesystemWriter& writer, const cephfs::InodeStore& directory) {
  std::vector<cephfs::Frag> frags;
  std::vector<store::ReadRequest> requests;
  for (const auto& [frag, split_bits] : directory.frag_tree.splits) {
    frags.push_back(frag);
    requests.push_back({.object = get_object(writer, directory.inode.number, frag), .omap_header = true});
  }
  writer.update_objects(
      requests, [&](size_t index, const store::ReadResult& object) -> std::optional<store::WriteRequest> {
        if (object.omap_header.empty()) return std::nullopt;
        return store::WriteRequest{.remove = !frags[index].is_root(),
                                   .clear_omap = frags[index].is_root(),
                                   .ignores_full_flag = true};
      });
}

}  // namespace nsrebuild::mount
