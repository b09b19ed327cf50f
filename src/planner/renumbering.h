// Gives new numbers to the inodes that merge/reused_numbers.h displaces, and moves their entries along.
#pragma once

#include "engine/task.h"
#include "planner/records.h"

namespace nsrebuild::planner {

// Key: the reused number. merge::DisplacedInode.
constexpr std::string_view kDisplacedInodesDataset = "displaced_inodes";

// Returns a mask whose XOR with any inode number in use is an unused number of the same rank.
InodeNumber choose_renumbering_mask(engine::DatasetReader& reader);

// Whether `entry`, which has its name in a dirfrag of the reused number, belongs to the renumbered directory.
bool follows_renumbering(const merge::Contender& entry, const Renumbering& renumbering,
                         const merge::Settings& settings, store::ObjectReader& reader);

}  // namespace nsrebuild::planner
