// Decides at which locations each snapshot shows one inode after its placement.
#pragma once

#include <deque>
#include <set>

#include "rules/snapshots/snapshot_views.h"

namespace nsrebuild::rules {

// One snapshot's entry for the inode that the head dentry does not serve.
struct View {
  const DentrySource* source = nullptr;  // The surviving head dentry that the snapshot saw.
  bool is_hard_link = false;

  bool is_inferred() const { return source == nullptr; }
};

struct SnapshotEntries {
  std::optional<EntryLocation> head;  // Absent if the inode is in lost+found or does not exist.
  bool keeps_location = false;        // `head` is where the attributes were.
  bool is_link_promoted = false;      // `head` was a hard link of the inode.
  SnapId new_first = 0;               // Of the head dentry. 0 keeps it.
  bool is_first_inferred = false;
  SnapIds referenced_ids;        // The snapshots that surviving snapshot dentries show the inode to.
  SnapIds linked_ids;            // Those that reach the inode through a remote dentry.
  std::set<SnapId> located_ids;  // Those for which `views` has the primary link.
  std::map<EntryLocation, std::map<SnapId, View>> views;
  // The snapshots for which no record shows whether the location had the inode, with or without a view.
  std::map<EntryLocation, SnapIds> uncertain_ids;
  SnapIds dropped_ids;                 // Those of them that lose a stored dentry.
  std::deque<DentrySource> addresses;  // The sources of the views of stored dentries.
};

// What the rules for one inode's snapshots read.
struct InodeSnapshots {
  const SnapshotContext& context;
  const Resolution& resolution;
  const SnapshotFileSizes& file_sizes;
  const Placement& placement;
  SnapshotEntries entries;

  bool is_valid_first(SnapId first) const { return first <= context.history.max_first; }
  bool has_recorded_first() const { return resolution.summary && is_valid_first(resolution.summary->first); }
  SnapId get_head_first() const {
    return entries.new_first != 0 ? entries.new_first : resolution.summary->first;
  }
  SnapshotFileSize get_file_size(SnapId id) const;
  // A primary snapshot dentry locates the inode at every id in its range, also those of other realms.
  bool has_primary_copy(SnapId id) const;
  // Whether an event or a dirfrag survives in which an MDS removed the inode's dentry at `location`.
  bool is_removal_recorded(const EntryLocation& location) const;
};

template <class Record>
EntryLocation get_entry_location(const Record& record) {
  return {record.parent, record.name};
}

// Sets inode.entries.
void locate_snapshot_entries(InodeSnapshots& inode);

}  // namespace nsrebuild::rules
