// The rules for renames that a peer rank has journaled.
#pragma once

#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

// Returns, in journal order, the committed renames of primary or of remote dentries whose leader may have
// lost them.
std::vector<evidence::PeerRename> list_lost_renames(const InodeEvidence& evidence, const Settings& settings,
                                                    bool is_remote);

// Until a rename is rolled back, the peer journals its destination as context, and writes it into backtraces.
void drop_rolled_back_claims(const InodeEvidence& evidence, std::vector<Claim>& claims);

struct RenameChain {
  Claim destination;
  std::optional<cephfs::Time> stamp;  // Of the rename to `destination`.
  // The inode has changed at its winning claim after the rename away from it, by clocks that may differ.
  bool may_be_reverted = false;
};

// Returns where the renames that only peers recorded lead from `winner`.
RenameChain follow_peer_renames(const InodeEvidence& evidence, const std::vector<Claim>& claims,
                                const Claim& winner, const Settings& settings);

// Adds to `links` the destinations of the hard links whose renames only peers recorded, as far as
// `link_count` counts names that `links` lacks.
void add_renamed_links(const InodeEvidence& evidence, const Settings& settings, int64_t link_count,
                       std::vector<RemoteLink>& links);

}  // namespace nsrebuild::rules
