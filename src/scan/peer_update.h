// Interprets a peer rank's prepared part of an operation that spans ranks.
#pragma once

#include <optional>

#include "cephfs/journal_event.h"
#include "evidence/records.h"

namespace nsrebuild::scan {

// Returns the lowest and the highest version of the changes in `lump`, or nothing if its rank has made none
// as the dirfrag's authority. `has_peers` says that its event is part of an operation that spans ranks.
std::optional<std::pair<uint64_t, uint64_t>> find_changed_versions(const cephfs::Dirlump& lump,
                                                                   bool has_peers);

// Returns the dentries that the MDS has after it has replayed `prepare` and rolled it back. The peer applies
// a prepared update at once, so it may have stored the dirfrags without them.
cephfs::MetaBlob make_rollback_metablob(const cephfs::PeerUpdateEvent& prepare);

// Returns the renamed inode and its record, without the members that describe the journal. Returns nothing if
// the peer has neither the source dentry nor a replica of the new one.
std::optional<std::pair<cephfs::InodeNumber, evidence::PeerRename>> extract_peer_rename(
    const cephfs::PeerUpdateEvent& prepare);

}  // namespace nsrebuild::scan
