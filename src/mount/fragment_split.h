// Splits the dirfrags that the mount has filled. An MDS refuses new entries in a dirfrag above
// mds_bal_fragment_size_max, and splits it only once a client has read the directory.
#pragma once

#include "job/filesystem_writer.h"
#include "mount/node.h"

namespace nsrebuild::mount {

// The MDS's default split size, or half of its limit if that is lower.
uint64_t query_max_entry_count(store::Cluster& cluster);

// Copies the entries of each leaf of `directory` that has more than `max_entry_count` to new dirfrags, and
// returns the fragtree that has those. Their statistics are not accounted. Idempotent until that fragtree is
// stored.
cephfs::FragTree copy_oversized_fragments(const job::FilesystemWriter& writer,
                                          const cephfs::InodeStore& directory, uint64_t max_entry_count);

// Removes the dirfrags that the stored fragtree of `directory` splits. The root frag keeps its xattrs.
void remove_split_fragments(const job::FilesystemWriter& writer, const cephfs::InodeStore& directory);

}  // namespace nsrebuild::mount
