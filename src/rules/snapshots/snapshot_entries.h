// Decides at which locations each snapshot shows one inode after its placement.
#pragma once

#include <absl/container/btree_map.h>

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
  std::deque<DentrySource> addresses;  // The sources of the views, except Resolution::source.
};

// Finds the records of one location among those of an inode, which may have millions of links.
template <class Record>
class LocationIndex {
 public:
  // `name` and `record` must outlive the index.
  void add_record(InodeNumber parent, std::string_view name, const Record& record) {
    records_.emplace(Key(parent, name), &record);
  }

  // Returns the first added record at `location` that satisfies `predicate`, or null.
  template <class Predicate>
  const Record* find_record(const EntryLocation& location, Predicate predicate) const {
    for (auto [entry, end] = records_.equal_range(Key(location.parent, location.name)); entry != end;
         ++entry) {
      if (predicate(*entry->second)) return entry->second;
    }
    return nullptr;
  }

 private:
  using Key = std::pair<InodeNumber, std::string_view>;
  absl::btree_multimap<Key, const Record*> records_;
};

template <class Records>
auto index_by_location(const Records& records) {
  LocationIndex<typename Records::value_type> index;
  for (const auto& record : records) index.add_record(record.parent, record.name, record);
  return index;
}

// What the rules for one inode's snapshots read.
struct InodeSnapshots {
  const SnapshotContext& context;
  const Resolution& resolution;
  const SnapshotFileSizes& file_sizes;
  const Placement& placement;
  SnapshotEntries entries;
  LocationIndex<JournaledRemoval> removals = index_by_location(context.journaled_removals);
  LocationIndex<LinkDecision> decisions = index_by_location(context.decisions);

  bool is_valid_first(SnapId first) const { return first <= context.history.max_first; }
  bool has_recorded_first() const { return resolution.summary && is_valid_first(resolution.summary->first); }
  SnapId get_head_first() const {
    return entries.new_first != 0 ? entries.new_first : resolution.summary->first;
  }
  SnapshotFileSize get_file_size(SnapId id) const;
  // A primary snapshot dentry locates the inode at every id in its range, also those of other realms.
  bool has_primary_copy(SnapId id) const;
  const JournaledRemoval* find_journaled_removal(const EntryLocation& location) const;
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
