#include "planner/renumbering.h"

#include <absl/algorithm/container.h>

#include "cephfs/backtrace.h"
#include "scan/plausibility.h"

namespace nsrebuild::planner {

InodeNumber choose_renumbering_mask(engine::DatasetReader& reader) {
  constexpr uint64_t kBlocksPerRank = cephfs::kFirstRegularInode >> kInodeBlockBits;
  std::vector<uint64_t> blocks;
  for (auto cursor = reader.open_cursor(kUsedInodeBlocksDataset, {}); cursor->is_valid();
       cursor->seek_forward(cursor->get_key() + 1)) {
    blocks.push_back(cursor->get_key());
  }
  for (uint64_t mask = kBlocksPerRank / 2; mask < kBlocksPerRank; ++mask) {
    if (absl::c_none_of(blocks, [&](uint64_t block) { return absl::c_binary_search(blocks, block ^ mask); }))
      return mask << kInodeBlockBits;
  }
  throw Error("too few inode numbers are unused to separate the inodes that share one", ExitCode::kRefused);
}

bool follows_renumbering(const merge::Contender& entry, const Renumbering& renumbering,
                         const merge::Settings& settings, store::ObjectReader& reader) {
  const std::optional<merge::StoredPrimary>& later = renumbering.later_directory;
  if (!later) return true;
  if (!entry.dentry) return false;
  const merge::InodeSummary& summary = entry.dentry->summary;
  if (summary.birth_seconds >= later->summary.birth_seconds) return false;
  if (summary.ctime_ceiling <= later->summary.birth_seconds) return true;
  // It has changed since the later directory was created, perhaps by a rename into that directory.
  const store::PoolId pool = summary.directory ? settings.metadata_pool : summary.layout.pool;
  if (!summary.directory && !absl::c_linear_search(settings.data_pools, pool)) return true;
  store::ReadResult object =
      reader.read_object({.object = {pool, "", cephfs::format_object_name(entry.inode, 0)}, .xattrs = true});
  cephfs::BacktraceView backtrace;
  return !scan::try_decode_backtrace(object.xattrs[cephfs::kBacktraceXattr], entry.inode, backtrace) ||
         backtrace.ancestors.size() < 2 || backtrace.ancestors[1].parent != later->address.parent ||
         backtrace.ancestors[1].name != later->address.name;
}

}  // namespace nsrebuild::planner
