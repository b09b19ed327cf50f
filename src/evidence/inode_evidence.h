// The evidence about one inode, collected from its records.
#pragma once

#include <absl/algorithm/container.h>

#include <optional>
#include <vector>

#include "evidence/index_ranges.h"
#include "evidence/records.h"

namespace nsrebuild::evidence {

// Returns 0 if the inode has no old_inodes.
inline SnapId get_last_old_inode_id(const InodeSummary& summary) {
  return summary.versions ? summary.versions->last_old_inode_id : 0;
}

// Whether an old_inode serves the snapshot `id`.
inline bool has_old_inode(const InodeSummary& summary, SnapId id) {
  return summary.versions &&
         absl::c_any_of(summary.versions->old_inodes,
                        [&](const OldInodeSummary& old_inode) { return old_inode.range.contains(id); });
}

// See rules/location/reused_numbers.h.
struct NumberReuse {
  InodeNumber shared_number = 0;
  uint64_t max_version = 0;  // Of the claims of both inodes.
  // These two are about the file that keeps the number, and another file with data.
  bool has_larger_file = false;
  std::optional<uint32_t> later_writer_uid;  // Another user's file has overwritten some of its bytes.
};

// The location and the age of a JournalPrimary.
struct JournaledName {
  InodeNumber parent = 0;
  std::string name;
  SnapId first = 0;
  uint64_t version = 0;
};

// A file with more objects gets an ObjectSpan.
constexpr size_t kMaxSingleObjectCount = 2048;

// Many objects or whiteouts in the middle of a large file. One DataObject represents them: it has their last
// index, and its `stat` has their maxima. The members from `byte_count` on are set with that `stat`.
struct ObjectSpan {
  int64_t pool = -1;
  std::string rados_namespace;
  IndexRanges indexes;
  uint64_t byte_count = 0;
  uint64_t full_pair_count = 0;  // The objects of the largest size whose next index is in the span too.
  uint64_t last_size = 0;
  std::pair<uint64_t, uint64_t> last_written_object;  // The index and size of the last nonempty one.
  uint64_t written_mtime_ns = 0;                      // The newest of the nonempty ones.
  ObjectStat minima{UINT64_MAX, UINT64_MAX, UINT32_MAX};

  uint64_t get_last_index() const { return indexes.back().first + indexes.back().second - 1; }
};

// Whether both are of a directory, and differ in its owner, mode or ACL.
bool has_other_directory_access(const InodeSummary& left, const InodeSummary& right);

struct InodeEvidence {
  InodeNumber inode = 0;
  std::vector<StoredPrimary> stored_primaries;
  std::optional<JournalPrimary> journal_primary;  // The newest.
  // Of the other journaled copies, the one with the highest last_old_inode_id, unless that is 0.
  std::optional<JournalPrimary> older_journal_primary;
  std::vector<JournaledName>
      journaled_names;  // One for each parent, name and `first`, with its newest version.
  bool has_dirty_journal_primary = false;
  bool has_pending_backtrace = false;  // These two hold for some JournalPrimary.
  bool is_created_in_journal = false;
  bool has_journaled_access_change = false;  // has_other_directory_access holds for two of them.
  std::vector<PeerRename> peer_renames;
  std::vector<StoredRemote> stored_remotes;
  std::vector<JournalRemote> journal_remotes;  // The dirty ones.
  std::vector<JournalRemote> clean_remotes;
  // The hard links whose names a journal has removed since. Set only if it can decide about clean_remotes.
  int64_t removed_link_count = 0;
  std::vector<OwnBacktrace> backtraces;
  std::vector<Claim> claims;  // The strongest for each parent, name and source.
  std::vector<DataObject> data_objects;
  std::vector<ObjectSpan> object_spans;  // Of data_objects and whiteouts.
  std::vector<FragmentSummary> fragments;
  std::vector<cephfs::SnapInfo> table_snapshots;
  SnapIds recorded_snap_ids;  // The directory's snapshots in the snap table and in any copy of its realm.
  std::vector<SnapshotReference> snapshot_references;
  std::vector<CloneBacktrace> clone_backtraces;  // One for each parent and name.
  std::vector<DataObject> whiteouts;             // Those of index 0, and the others that were read.
  std::optional<SnapIds> purge_context;
  bool is_complete_in_journal = false;              // See ParentReference::is_complete.
  std::vector<uint32_t> whole_copy_ranks;           // The ranks of those journals.
  std::vector<InheritedDentry> inherited_dentries;  // Until adopt_inherited_dentries sets the next four.
  bool has_cancelled_purge = false;  // Each hard link is stale, because the mount creates none.
  bool is_unlinked_by_mount = false;
  bool has_unfinished_move = false;
  std::optional<Ownership> former_ownership;  // What root's replaces, with InodeSummary::kLostOwnership.
  std::map<cephfs::Frag, FragmentSummary::Fnode> journal_fnodes;  // The newest of each.
  std::vector<JournalVersions> journal_versions;
  std::vector<cephfs::Frag> retained_frags;  // See JournalFnode::is_authority_retained.
  uint64_t corrupt_entry_count = 0;
  uint64_t journal_fnode_version = 0;
  bool is_parent = false;
  bool is_deleted = false;  // By a purge queue or a journal's list of destroyed inodes.
  // The latest Deletion::queued_seconds; UINT32_MAX if one has none, and 0 if all are abandoned.
  uint32_t deletion_seconds = 0;
  bool has_abandoned_deletion = false;  // discard_earlier_deletion has ignored one.
  std::optional<NumberReuse> reuse;
  // Parents and versions of the inode in its snapshot dentries. See rules/location/backtrace_checks.h.
  std::vector<std::pair<InodeNumber, uint64_t>> snapshot_inode_versions;
  bool has_ignored_claims = false;            // See rules/location/backtrace_checks.h.
  std::optional<uint32_t> write_ceiling;      // See needs_write_ceiling.
  std::optional<bool> has_complete_journal;   // See needs_journal_authority.
  std::optional<uint32_t> whiteout_sequence;  // The highest truncate_seq of `whiteouts`, if all were read.
  // The claim of an own backtrace that may record a lost rename or a removed snapshot's name.
  std::optional<Claim> ambiguous_claim;
  bool is_erasure_coded = false;  // Some of data_objects are in such a pool.

  bool is_renumbered() const { return reuse && reuse->shared_number != inode; }
  // Returns the span that `object` represents, or null.
  const ObjectSpan* find_span(const DataObject& object) const;
  // Returns the indexes that `object` represents.
  IndexRanges list_indexes(const DataObject& object) const;
  // Starts collecting for `next_inode`, and keeps the allocated memory.
  void reset(InodeNumber next_inode);
  // Records must be added in the dataset's order, which makes equal claims adjacent.
  void add_record(Evidence&& record);
  // A purge that was queued before a linked inode was created is of an earlier inode with the same number.
  // An abandoned one has not taken effect if the inode is still linked and has objects.
  void discard_earlier_deletion();
};

// Whether no client has set the times between two copies of an inode. The lower ctime of the two then bounds
// the time at which they were last set.
bool have_same_time_warp(const cephfs::Inode& left, const cephfs::Inode& right);

// Lowers OpenFileSummary::ctime_ns of `summary`, if it is of an open file, to `ctime`.
void lower_time_warp_ctime(cephfs::Time ctime, InodeSummary& summary);

// Does so for `newest` if `earlier` has the same time_warp_seq. `earlier_summary` is that of `earlier`.
void inherit_time_warp_ctime(const cephfs::Inode& earlier, const InodeSummary& earlier_summary,
                             JournalPrimary& newest);

inline bool has_explicit_mtime(const InodeSummary& summary) {
  return summary.open_file && summary.open_file->has_explicit_mtime;
}

}  // namespace nsrebuild::evidence
