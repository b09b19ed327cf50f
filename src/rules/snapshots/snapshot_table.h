// The first step of plan_snapshot_views: the locations at which each snapshot shows one inode.
#pragma once

#include <set>

#include "rules/snapshots/snapshot_views.h"

namespace nsrebuild::rules {

// A location other than the head dentry's at which one snapshot shows the inode.
struct SnapshotLocation {
  const DentrySource* source = nullptr;  // The head dentry that the snapshot saw. Null if that is lost.
  bool is_hard_link = false;
};

struct SnapshotTable {
  SnapshotFileSize get_size(SnapId id) const;

  std::optional<EntryLocation> head;  // Absent if the inode is in lost+found or does not exist.
  SnapId head_first = 0;              // The new `first` of the head dentry, or 0 to keep the recorded one.
  bool is_first_inferred = false;
  bool keeps_location = false;    // `head` is where the attributes were.
  bool is_link_promoted = false;  // `head` was a hard link of the inode.
  std::map<EntryLocation, std::map<SnapId, SnapshotLocation>> locations;
  std::vector<DentrySource> stored_sources;  // `locations` points to them.
  std::map<EntryLocation, SnapIds> inferred_ids;

  SnapIds referenced_ids;        // The snapshots that surviving snapshot dentries show the inode to.
  SnapIds linked_ids;            // Those that reach the inode through a remote dentry.
  SnapIds shown_ids;             // Those that read their attributes from the inode's primary dentry.
  SnapIds copied_ids;            // Those that get a new snapshot dentry.
  std::set<SnapId> located_ids;  // Those for which `locations` has the primary link.

  const SnapshotFileSizes* sizes = nullptr;
  std::optional<SnapId> first_recorded_size_id;  // This snapshot and later ones keep the recorded attributes.
};

// Leaves shown_ids and copied_ids empty. The result refers to `resolution` and `sizes`.
SnapshotTable infer_snapshot_table(const SnapshotContext& context, const Resolution& resolution,
                                   const SnapshotFileSizes& sizes, const Placement& placement);

template <class Record>
EntryLocation get_location(const Record& record) {
  return {record.parent, record.name};
}

inline std::span<const SnapId> list_snapshots(const SnapshotContext& context, InodeNumber directory,
                                              SnapRange range = {}) {
  return evidence::select_snap_ids(context.get_realm(directory).snap_ids, range);
}

inline bool has_recorded_first(const SnapshotContext& context, const Resolution& resolution) {
  return resolution.summary && resolution.summary->first <= context.history.max_first;
}

}  // namespace nsrebuild::rules
