// Applies the rule of absent_objects.h to a deleted file that snapshots still contain.
#pragma once

#include "merge/absent_objects.h"
#include "merge/placement.h"

namespace nsrebuild::merge {

// Returns nullopt unless only snapshots contain the file. A whiteout counts as an existing object. If no head
// dentry records the size, the result extends one object beyond the highest existing index.
std::optional<IncompleteFile> find_snapshot_only_file(const InodeEvidence& evidence,
                                                      const Resolution& resolution, const Settings& settings);

// Replaces the verdict on the absent objects of such a file with resolution.snapshots.lacks_objects, so that
// the finding has the paths of its snapshot dentries.
void apply_absent_clone_verdict(Resolution& resolution, std::vector<Verdict>& verdicts);

}  // namespace nsrebuild::merge
