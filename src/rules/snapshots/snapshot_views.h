// Decides what each snapshot shows of one inode after its placement: where, with which attributes, and under
// which snap realm. docs/snapshots.md has the rules.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>

#include "rules/placement.h"

namespace nsrebuild::rules {

// The snapshots that include a directory.
struct Realm {
  SnapIds snap_ids;
  bool has_lost_entries = false;
  bool has_snapshot_link = false;  // Some snapshot includes it through a link other than its head dentry.
  // Those in which a path leads to it. A directory that is moved into a realm inherits its earlier snapshots.
  SnapIds visible_snap_ids;
};

// A file's data as one snapshot reads it.
struct SnapshotFileSize {
  enum Presence : uint8_t {
    kUnknown,  // No object was ever written.
    kAbsent,   // Every written object was created after the snapshot.
    kPresent,
  };
  Presence presence = kUnknown;
  bool is_head = true;  // No object has changed since the snapshot; the members below are then unset.
  uint64_t size = 0;
  uint64_t mtime_ns = 0;
  uint32_t truncate_sequence = 0;
};
using SnapshotFileSizes = std::map<SnapId, SnapshotFileSize>;

// A surviving dentry that a journaled event has removed or replaced.
struct JournaledRemoval {
  InodeNumber parent = 0;
  std::string name;
  SnapId next_first =
      0;  // The lowest `first` of the later journaled dentries of the name; kHeadSnapId if none.
  // If set, the record shows no event, but that the dirfrag was stored after the journaled dentry and lacks
  // it.
  bool is_dirfrag_newer = false;
  static constexpr size_t kRequiredFieldCount = 2;
  NSREBUILD_FIELDS(parent, name, next_first, is_dirfrag_newer)
};

struct SnapshotContext {
  const SnapshotHistory& history;
  absl::FunctionRef<const Realm&(InodeNumber)> get_realm;  // For each of list_realm_directories().
  std::span<const LinkDecision> decisions;
  // The inode's dentries whose removal is in a journal, and with it the MDS's own copy-on-write.
  std::span<const JournaledRemoval> journaled_removals;
  bool repairs_realms = false;  // Set if the plan has other changes, and so settles pending statistics.
  // Whether a snapshot may show `directory`, one of list_realm_directories(), at or below `ancestor`.
  std::function<bool(InodeNumber directory, InodeNumber ancestor, SnapId)> may_be_below;
  // Whether the PG of a file's object with an index has lost objects. Empty if no PG has.
  std::function<bool(const cephfs::FileLayout&, InodeNumber, uint64_t)> is_in_damaged_pg;
  // The file has hard links and no global realm, as in a subvolume, and an ancestor has lost its attributes.
  bool may_have_lost_subvolume = false;
  bool may_have_lost_paths = true;  // A journal or dirfrag is incomplete, so visible_snap_ids may lack some.
};

inline std::span<const SnapId> list_snapshots(const SnapshotContext& context, InodeNumber directory,
                                              SnapRange range = {}) {
  return evidence::select_snap_ids(context.get_realm(directory).snap_ids, range);
}

struct SnapshotViews {
  std::vector<std::pair<InodeNumber, PutSnapshotDentry>> dentries;  // By parent.
  std::vector<FindingGroup> findings;
  SnapIds incomplete_snap_ids;
  SnapIds uncertain_snap_ids;
  SnapIds sparse_snap_ids;  // Uncertain only because of is_leading_hole, while no evidence is lost.
  // The inode needs an old_inode, and the placement does not write its primary dentry. The views are invalid.
  bool needs_primary_dentry = false;
};

// Also sets `snapshots` of the placement's primary dentry.
SnapshotViews plan_snapshot_views(const SnapshotContext& context, const Resolution& resolution,
                                  const SnapshotFileSizes& extents, Placement& placement);

}  // namespace nsrebuild::rules
