// Reads the objects behind the claims that contradict complete metadata: see
// rules/location/untrusted_backtraces.h.
#pragma once

#include "cephfs/backtrace.h"
#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "store/object_store.h"

namespace nsrebuild::planner {

// Returns the entries of the backtrace of `inode` that `object` has, or none if it is unreadable.
std::vector<cephfs::BackpointerView> decode_links(const store::ReadResult& object, cephfs::InodeNumber inode);

// For resolve_inodes: removes the untrusted claims that would move a directory, and sets has_ignored_claims.
// It also removes descendants' claims about a file.
void discard_untrusted_ancestor_claims(evidence::InodeEvidence& evidence, const evidence::Settings& settings,
                                       store::ObjectReader& reader);

// For resolve_inodes: after a journal loss, sets snapshot_inode_versions from the stored snapshot dentries
// that a file's backtrace names at a version above that of the file's attributes.
void read_snapshot_inode_versions(evidence::InodeEvidence& evidence, const evidence::Settings& settings,
                                  store::ObjectReader& reader);

// For resolve_inodes: marks a backtrace as corrupt if its version of an ancestor exceeds that of the
// ancestor's own backtrace by more than kMaxVersionLead. A scrub rejects it. Its claims stay.
void mark_implausible_backtraces(evidence::InodeEvidence& evidence, const evidence::Settings& settings,
                                 store::ObjectReader& reader);

}  // namespace nsrebuild::planner
