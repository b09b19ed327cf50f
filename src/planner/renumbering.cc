#include "planner/renumbering.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>

#include "cephfs/backtrace.h"
#include "rules/location/renumbered_entries.h"

namespace nsrebuild::planner {

std::vector<InodeNumber> choose_renumbering_masks(engine::DatasetReader& reader, size_t mask_count) {
  constexpr uint64_t kBlocksPerRank = cephfs::kFirstRegularInode >> kInodeBlockBits;
  std::vector<uint64_t> blocks;
  for (auto cursor = reader.open_cursor(kUsedInodeBlocksDataset, {}); cursor->is_valid();
       cursor->seek_forward(cursor->get_key() + 1)) {
    blocks.push_back(cursor->get_key());
  }
  absl::flat_hash_set<uint64_t> reserved_blocks(blocks.begin(), blocks.end());
  std::vector<InodeNumber> masks;
  for (uint64_t mask = kBlocksPerRank / 2; mask < kBlocksPerRank; ++mask) {
    if (absl::c_any_of(blocks, [&](uint64_t block) { return reserved_blocks.contains(block ^ mask); }))
      continue;
    for (const uint64_t block : blocks) reserved_blocks.insert(block ^ mask);
    masks.push_back(mask << kInodeBlockBits);
    if (masks.size() == mask_count) return masks;
  }
  throw Error("too few inode numbers are unused to separate the inodes that share one", ExitCode::kRefused);
}

InodeNumber find_new_parent(const rules::Candidate& entry, cephfs::SnapId last,
                            std::span<const rules::Renumbering> renumberings,
                            const evidence::Settings& settings, store::ObjectReader& reader) {
  return rules::find_new_parent(entry, last, renumberings, settings, [&](int64_t pool) {
    store::ReadResult object = reader.read_object(
        {.object = {pool, "", cephfs::format_object_name(entry.inode, 0)}, .xattrs = true});
    return std::move(object.xattrs[cephfs::kBacktraceXattr]);
  });
}

}  // namespace nsrebuild::planner
