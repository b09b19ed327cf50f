// Combines the records about one name in one directory, and the stored dentries there, into a NameConflict.
#pragma once

#include <map>
#include <memory>

#include "rules/location/name_records.h"
#include "rules/snapshots/snapshot_views.h"

namespace nsrebuild::rules {

struct StoredHead {
  cephfs::Frag frag;
  uint64_t fnode_version = 0;  // get_committed_version()
  std::string value;
};

// Everything that the planner knows about one name before it reads the name's leaf.
struct NameState {
  InodeNumber parent = 0;
  std::string name;
  NameConflict conflict;
  std::vector<ObsoleteDentry> obsolete;
  std::vector<JournaledSource> journaled_sources;
  std::vector<StoredHead> misplaced;
  std::map<cephfs::SnapId, evidence::JournalSnapshotDentry> snapshot_dentries;  // The newest for each `last`.
  std::optional<cephfs::Frag> stored_leaf;  // Absent if there is nothing to read.
  uint64_t leaf_version = 0;                // This and the next field are as in LeafConflict.
  uint64_t directory_version = 0;
  std::map<cephfs::SnapId, uint64_t>
      journaled_versions;  // The newest of the head dentries with each `first`.
  bool is_leaf_incomplete = false;
  bool is_published = false;               // By a replaced job.
  cephfs::Time mtime_before_rename;        // A record with no later mtime precedes a peer's rename.
  std::optional<uint64_t> former_version;  // Of the newest FormerDentry.
  std::shared_ptr<const std::vector<Renumbering>> renumberings;  // Null if the parent has none.
  std::vector<UnconfirmedBacktrace> unconfirmed_files;

  void add_record(NameRecord&& record);
  bool has_conflict() const;
  bool has_dentry_of_candidate() const;

 private:
  void add_snapshot_dentry(evidence::JournalSnapshotDentry dentry);
  void add_listed_entry(ListedEntry entry);
};

using NameDecisions = std::vector<std::pair<InodeNumber, LinkDecision>>;
using NameRemovals = std::vector<std::pair<InodeNumber, JournaledRemoval>>;

// Whether the leaf of `name` in `directory` has lost entries that no journal replaces.
bool is_leaf_lost(const Resolution& directory, std::string_view name);

// Returns LeafConflict::directory_version.
uint64_t find_current_version(const Resolution& resolution);

// Whether an inode has left the name, and neither the directory's journaled dentries nor `leaf` record that.
bool has_unrecorded_departure(const NameState& state, const evidence::FragmentSummary* leaf);

// Copies the versions and the mtime of the name's `leaf`, which is null if it has no object, to `state`.
void adopt_leaf_state(const DirectoryState& directory, const evidence::FragmentSummary* leaf,
                      NameState& state);
// Clears those that prove nothing about this name.
void discard_unreliable_leaf_state(NameState& state);

// Whether the head dentry in `stored_leaf` may be a candidate that no record has.
bool needs_stored_head(const NameState& state);
Candidate make_stored_candidate(const NameState& state, const StoredHead& stored);
// Enters `head`, which may be null, and the misplaced dentries. Returns the decisions about the latter.
NameDecisions add_stored_candidates(const std::string* head, NameState& state);

// For a directory that a replaced job has published. Its stored dentry is later than all journaled ones,
// although its version and its dirfrag's mtime need not show that. Call it after add_stored_candidates.
void prefer_stored_candidate(NameState& state);

// For the inodes that have left the name, if its dirfrag, stored at `committed_version`, includes that
// change.
NameRemovals list_stored_removals(const NameState& state, uint64_t committed_version);
// For the inodes of the name's surviving dentries, if a later journal event removed or replaced them.
NameRemovals list_journaled_removals(const NameState& state, const Settings& settings);

// Whether `value`, which is stored under the key of `journaled`, is readable and at least as new.
bool is_stored_snapshot_dentry_current(const std::string& value,
                                       const evidence::JournalSnapshotDentry& journaled);

}  // namespace nsrebuild::rules
