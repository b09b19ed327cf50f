// What the evidence says about snapshots: of the whole filesystem, and of one inode.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "evidence/index_ranges.h"
#include "evidence/records.h"
#include "evidence/settings.h"
#include "rules/common_names.h"

namespace nsrebuild::rules {

struct SnapshotHistory {
  bool is_table_readable = false;
  bool is_table_complete = false;    // See SnapTableReport::is_complete.
  bool has_damaged_journal = false;  // See kIncompleteJournalsDataset.
  SnapId table_last_snap_id = 1;     // These two include the journaled updates.
  SnapId table_last_removal_id = 0;
  SnapIds table_removed_ids;  // See SnapTableReport::removed_ids.
  SnapIds table_pending_ids;  // These two as in SnapTableReport.
  std::vector<cephfs::SnapInfo> unnumbered_snapshots;
  // The ids that a complete table no longer has, and whose removal no OSD map or clone can confirm or refute.
  // Empty if no journal is damaged, since a realm then has every removal.
  std::vector<SnapRange> forgotten_removals;
  evidence::PoolSnapshots pools;

  // These are known once every inode is resolved.
  bool has_snapshots = false;
  SnapId last_snap_id = 1;                        // The highest id in any evidence.
  SnapId max_first = evidence::kSnapIdLimit - 1;  // A dentry with a higher `first` is invalid.
  NSREBUILD_FIELDS(is_table_readable, is_table_complete, has_damaged_journal, table_last_snap_id,
                   table_last_removal_id, table_removed_ids, table_pending_ids, unnumbered_snapshots,
                   forgotten_removals, pools, has_snapshots, last_snap_id, max_first)

  // Whether some snapshot with this id was removed.
  bool is_removed(SnapId id) const {
    return absl::c_binary_search(table_removed_ids, id) ||
           absl::c_any_of(pools.removed, [&](SnapRange range) { return range.contains(id); });
  }
  // Whether `first` is invalid unless other evidence shows that the snap table is behind.
  bool exceeds_table(SnapId first) const { return is_table_complete && first > table_last_snap_id + 1; }
};

struct EntryLocation {
  InodeNumber parent = 0;
  std::string name;
  NSREBUILD_FIELDS(parent, name)
  auto operator<=>(const EntryLocation&) const = default;
};

// A directory's newest attributes, if they are a journal's copy of an update whose own event is lost.
struct ReplicaState {
  bool changes_ownership = false;  // A stored dentry has another owner, group or mode.
  NSREBUILD_FIELDS(changes_ownership)
};

// A journaled primary head dentry that a later one has replaced, with the snapshots up to that one's `first`.
struct OutdatedDentry {
  EntryLocation location;
  evidence::SnapRange range;
  NSREBUILD_FIELDS(location, range)
};

// The part of a Resolution that only the rules for snapshots use.
struct SnapshotState {
  std::vector<evidence::SnapshotReference> references;
  std::vector<evidence::CloneBacktrace> clone_backtraces;  // Highest version first.
  std::optional<SnapIds> purge_context;
  evidence::IndexRanges object_ranges;  // The listed objects in the layout, whiteouts included.
  std::optional<EntryLocation>
      source_location;             // Of Resolution::source, if that is not Resolution::location.
  SnapId replaced_link_first = 0;  // Of the inode's own hard link at Resolution::location, or 0.
  SnapId oldest_snap_id = 0;       // The attributes show that the inode existed from here on; 0 without them.
  SnapIds removed_snapshots;       // Removed snapshots that the directory's realm still lists.
  bool has_lost_entries = false;   // Dentries of the directory are lost, and no journal replaces them.
  bool lacks_objects =
      false;                 // A snapshot dentry has data, and the file has neither an object nor a whiteout.
  bool is_unstored = false;  // A journal has the whole directory, and its dirfrag object has no omap.
  std::optional<ReplicaState> replica;
  // After a journal loss, a whiteout lies beyond the recorded size, so its clones may have data beyond it
  // too.
  bool has_later_whiteout = false;
  bool has_larger_clones = false;  // They do: see require_clone_sizes.
  bool is_unnamed = false;  // After a journal loss, the file has objects, and no record has a name for it.
  std::vector<EntryLocation> rename_destinations;  // Of the renames that only a peer rank may have recorded.
  std::vector<OutdatedDentry> outdated_dentries;   // Empty unless a journal is incomplete.
  // Of a journaled dentry at Resolution::location that is later than Resolution::source, or 0.
  SnapId destination_first = 0;
  NSREBUILD_FIELDS(references, clone_backtraces, purge_context, object_ranges, source_location,
                   replaced_link_first, oldest_snap_id, removed_snapshots, has_lost_entries, lacks_objects,
                   is_unstored, replica, has_later_whiteout, has_larger_clones, is_unnamed,
                   rename_destinations, outdated_dentries, destination_first)
};

// The snapshots in `range` of `parent` include the directory.
struct RealmLink {
  enum Kind : uint8_t {
    kHeadDentry,      // Counts if the directory exists.
    kSnapshotDentry,  // Always counts.
    kBacktrace,       // Counts if `parent` has lost entries.
    kFormerDentry,    // A snapshot dentry of a directory whose realm survives. Counts where `parent` is
                      // visible.
    kStaleDentry,     // An older head dentry, which the plan copies to the snapshots that the realm has.
  };
  Kind kind = kHeadDentry;
  InodeNumber parent = 0;
  SnapRange range;
  SnapId dentry_first = 0;  // The realm inherits earlier snapshots too, but they have no dentry for it.
  NSREBUILD_FIELDS(kind, parent, range, dentry_first)
  bool operator==(const RealmLink&) const = default;
};

// Where a directory gets its snapshots from.
struct RealmRecord {
  SnapIds snap_ids;  // Its own and those of its past parents. Some may have been removed.
  std::vector<RealmLink> links;
  bool has_lost_entries = false;
  SnapIds own_snap_ids;
  NSREBUILD_FIELDS(snap_ids, links, has_lost_entries, own_snap_ids)
};

}  // namespace nsrebuild::rules
