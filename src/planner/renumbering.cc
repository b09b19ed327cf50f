#include "planner/renumbering.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>

#include "cephfs/backtrace.h"
#include "evidence/plausibility.h"

namespace nsrebuild::planner {
namespace {

// Whether `entry` belongs to the directory of `renumbering`, or to an earlier one.
bool follows_renumbering(const rules::Candidate& entry, cephfs::SnapId last,
                         const rules::Renumbering& renumbering, const evidence::Settings& settings,
                         store::ObjectReader& reader) {
  const std::optional<evidence::StoredPrimary>& later = renumbering.later_directory;
  if (!later) return true;
  if (last < (later->summary.versions ? later->summary.versions->oldest_snap_id : later->summary.first))
    return true;
  if (!entry.dentry) return false;
  const evidence::InodeSummary& summary = entry.dentry->summary;
  if (summary.birth_seconds >= later->summary.birth_seconds) return false;
  if (summary.ctime_ceiling <= later->summary.birth_seconds) return true;
  // It has changed since the later directory was created, perhaps by a rename into that directory.
  const store::PoolId pool = summary.directory ? settings.metadata_pool : summary.layout.pool;
  if (!summary.directory && !absl::c_linear_search(settings.data_pools, pool)) return true;
  store::ReadResult object =
      reader.read_object({.object = {pool, "", cephfs::format_object_name(entry.inode, 0)}, .xattrs = true});
  cephfs::BacktraceView backtrace;
  return !evidence::try_decode_backtrace(object.xattrs[cephfs::kBacktraceXattr], entry.inode, backtrace) ||
         backtrace.ancestors.size() < 2 || backtrace.ancestors[1].parent != later->address.parent ||
         backtrace.ancestors[1].name != later->address.name;
}

}  // namespace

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
  InodeNumber new_parent = 0;
  for (const rules::Renumbering& renumbering : renumberings) {
    if (!follows_renumbering(entry, last, renumbering, settings, reader)) break;
    new_parent = renumbering.new_number;
  }
  return new_parent;
}

}  // namespace nsrebuild::planner
