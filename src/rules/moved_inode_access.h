// A file follows its backtrace even if that may be a snapshot's, or another file's (see
// rules/location/shared_numbers.h). A directory follows its descendants' backtraces even if its own backtrace
// confirms its dentry. Neither such a move nor a larger size may let further users read any data. Nor
// may the snapshot copy of the dentry that it leaves, since the move may have preceded that snapshot.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>

#include "rules/dentry_reader.h"
#include "rules/placement.h"
#include "rules/snapshots/snapshot_views.h"

namespace nsrebuild::rules {

struct DirectoryAccess {
  evidence::Ownership ownership;
  std::string acl;  // The access ACL's xattr, or empty.
  bool operator==(const DirectoryAccess&) const = default;
};

// Returns the access of the head and, with `includes_snapshots`, of each old_inode.
std::vector<DirectoryAccess> list_directory_access(const cephfs::InodeStore& store, bool includes_snapshots);

// By inode, every state that a directory may have had when the data was written or is read. Empty if its
// attributes are lost.
using Ownerships = absl::flat_hash_map<InodeNumber, std::vector<DirectoryAccess>>;

// Whether a user who cannot reach the source directory may reach `target`. `sources` and `targets` have the
// two directories and their ancestors.
bool exposes_inode(const Ownerships& sources, const Ownerships& targets, InodeNumber target,
                   uint32_t inode_uid, bool may_share_number);

// Returns the result of exposes_inode for the directories `source` and `target`.
using ExposurePredicate = absl::FunctionRef<bool(InodeNumber source, InodeNumber target, uint32_t inode_uid,
                                                 bool may_share_number)>;

// Returns the change that clears the group and other bits of such an inode if its new directory is reachable
// for users who could not reach its dentry, or if it may have grown into another file's data. Adds its former
// mode to the finding in `placement`. `conditional_note` is that of a decision for which
// is_conditional_note() holds, or null.
std::optional<SetAttributes> restrict_moved_mode(const Resolution& resolution,
                                                 std::span<const LinkDecision> decisions,
                                                 const FindingNote* conditional_note,
                                                 const Settings& settings, ExposurePredicate is_exposed,
                                                 DentryReader read_dentry, Placement& placement);

// Applies a decision of make_restriction to `placement`, and to the snapshots that read the head's
// attributes. It keeps its mode in those that a remote dentry dates before its move.
void apply_restriction(const Resolution& resolution, std::span<const LinkDecision> decisions,
                       DentryReader read_dentry, Placement& placement);

// Like restrict_moved_mode for the copies of a former dentry in `views`, if further users can reach its
// directory than the inode's present one. Adds the mode to their finding. Returns false if that needs an
// old_inode and `placement` does not write the primary dentry. `views` is then invalid.
bool restrict_snapshot_copies(const Resolution& resolution, ExposurePredicate is_exposed,
                              DentryReader read_dentry, Placement& placement, SnapshotViews& views);

}  // namespace nsrebuild::rules
