// Checks a stopped or flushed filesystem as an MDS and its scrub would, and reads it as a client would.
#pragma once

#include "lab/simulation/sequence/stored_metadata.h"

namespace nsrebuild::lab {

// Throws Violation unless the journal of rank 0 is empty, the backtraces, link counts and inode table agree
// with `metadata`, and every object that is not empty belongs to one of its inodes.
void scrub_objects(MemoryStore& store, const StoredMetadata& metadata);
// Throws Violation unless the counts in every fnode and directory are right.
void scrub_statistics(const StoredMetadata& metadata);

ModelTree read_tree(const MemoryStore& store, const StoredMetadata& metadata);

}  // namespace nsrebuild::lab
