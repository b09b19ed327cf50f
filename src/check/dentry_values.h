// Reads the plan's encoded dentries for check/snapshot_entries.h, and corrects them.
#pragma once

#include "check/facts.h"

namespace nsrebuild::check {

// Key: an inode whose primary head dentry the plan writes, and that root owns in the head or in a snapshot.
// The ranges in which only root has access to it.
constexpr Dataset<std::vector<SnapRange>> kRootOnlyRangesDataset{"check_root_only_ranges"};

// Records the change of one omap value of `dirfrag`. Returns whether the planned value may get a Correction.
bool record_value_change(engine::TaskContext& context, cephfs::DirfragId dirfrag, std::string_view omap_key,
                         const std::optional<std::string>& prior, const std::optional<std::string>& planned,
                         SnapId last_snap_id);

struct Correction {
  InodeNumber directory = 0;
  cephfs::Frag frag;
  std::string omap_key;
  SnapIds snap_ids;  // Those in which the dentry is inferred, and gives access. Not empty.
  NSREBUILD_FIELDS(directory, frag, omap_key, snap_ids)
};
// Key: evidence::get_object_key() of the dirfrag.
constexpr Dataset<Correction> kCorrectionsDataset{"check_corrections"};

// Returns the safe value. A primary dentry becomes root's in those snapshots. A remote one has no attributes,
// so it starts after them, and may have no value left.
std::optional<std::string> apply_correction(const Correction& correction, std::string_view planned);

}  // namespace nsrebuild::check
