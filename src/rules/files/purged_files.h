// The rule for a file that is still linked, although its objects show that an MDS has purged or emptied it.
//
// The record of the unlink is lost. The objects do not prove one, so the file loses its names, and keeps its
// attributes and snapshots in lost+found.
#pragma once

#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

enum class PurgeTrace : uint8_t {
  kNone,
  kWhiteout,  // Object 0 was removed, which no client does. The loss of a PG leaves no whiteout.
  kEmptied,   // Only object 0 remains, as the MDS leaves a deleted inode that serves snapshots.
  kNoObject,  // The file has a size and no object, and no journal shows that object 0 is still unwritten.
};

// Returns what the objects of a non-directory show. `data_size` is 0 if its contents are not in objects.
PurgeTrace find_purge_trace(const InodeEvidence& evidence, const Resolution& resolution, uint64_t data_size,
                            const Settings& settings);

// Returns the finding of a purged file, or nullopt if `trace` has a more likely cause. `has_clone` and
// `is_in_damaged_pg` are about object 0 of the file's layout.
std::optional<FindingNote> confirm_purge(PurgeTrace trace, bool has_clone, bool is_in_damaged_pg);

}  // namespace nsrebuild::rules
