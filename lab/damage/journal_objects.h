// The journal of a rank: a subtree map, then one Update event per context directory and per journaled rename.
// Every entry is padded to a known size, so that each object can be computed by itself.
#pragma once

#include "cephfs/inode.h"
#include "lab/damage/history.h"
#include "lab/generator/system_objects.h"

namespace nsrebuild::lab {

// Includes object 0, the header.
uint64_t count_journal_objects(const History& history, uint32_t rank);

ObjectContents build_journal_object(const History& history, uint32_t rank, uint64_t index);

// Returns the subject's inode after `rename`.
cephfs::InodeStore build_renamed_inode(const NamespaceTree& tree, const Node& subject, const Rename& rename);

}  // namespace nsrebuild::lab
