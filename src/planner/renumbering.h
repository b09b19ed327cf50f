// Gives new numbers to the inodes that rules/location/reused_numbers.h displaces, and moves their entries
// along.
#pragma once

#include "engine/task.h"
#include "planner/records.h"
#include "rules/location/reused_numbers.h"

namespace nsrebuild::planner {

// Key: the reused number.
constexpr Dataset<rules::DisplacedInode> kDisplacedInodesDataset{"displaced_inodes"};
// The highest count of displaced inodes of one number.
constexpr std::string_view kDisplacedInodeMaximum = "displaced_inodes_per_number";

// Returns masks whose XORs with the inode numbers in use are distinct, unused numbers of the same ranks.
std::vector<InodeNumber> choose_renumbering_masks(engine::DatasetReader& reader, size_t mask_count);

// See rules::find_new_parent.
InodeNumber find_new_parent(const rules::Candidate& entry, cephfs::SnapId last,
                            std::span<const rules::Renumbering> renumberings,
                            const evidence::Settings& settings, store::ObjectReader& reader);

}  // namespace nsrebuild::planner
