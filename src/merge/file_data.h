// The rules for a non-directory's layout, size and truncation state.
#pragma once

#include <vector>

#include "merge/inode_evidence.h"
#include "merge/resolution.h"
#include "merge/settings.h"

namespace nsrebuild::merge {

// Sorts evidence.data_objects, and returns the indexes of those whose `stat` is missing or incomplete but
// needed. For a file that agrees with its attributes, those are only the last object set that holds data. The
// caller reads those objects, removes the ones that do not exist, and repeats until nothing is returned.
std::vector<size_t> list_needed_stats(InodeEvidence& evidence, const Settings& settings);

// Whether the size depends on evidence.write_ceiling, which is absent. list_needed_stats must have returned
// nothing, and may return more once it is set.
bool needs_write_ceiling(const InodeEvidence& evidence, const Settings& settings);
// Returns an upper bound, in seconds, for the time of the last write that `inode` records.
uint32_t get_write_ceiling(const cephfs::Inode& inode);

// Whether any data object is known to be nonempty.
bool has_file_data(const InodeEvidence& evidence);

// Sets `file` from `summary` and the evidence, for which list_needed_stats must return nothing.
void resolve_file_state(const InodeEvidence& evidence, const Settings& settings, Resolution& resolution);

}  // namespace nsrebuild::merge
