// The records that the scan emits. Each is appended to kEvidenceDataset under get_inode_key() of the inode
// named in its comment. The scan applies no decision rule: it passes on invalid names and stale claims. It
// does reject implausible bytes as corrupt: an unknown file type, an invalid layout or fragtree, an inode
// number outside every valid range, a version of 2^62 or more, a backtrace of another inode.
//
// Every parent that a record names gets a record under its own key that marks it as a parent: an
// AncestorClaim, a FragmentSummary or a ParentReference. Base inodes and stray directories need none.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/dataset.h"
#include "base/serialize.h"
#include "cephfs/dirfrag.h"
#include "cephfs/frag.h"
#include "cephfs/snapshot.h"
#include "cephfs/types.h"
#include "evidence/claim.h"
#include "evidence/inode_key.h"
#include "evidence/inode_summary.h"
#include "evidence/name_filter.h"
#include "evidence/snap_ids.h"
#include "evidence/system_evidence.h"

namespace nsrebuild::evidence {

constexpr std::string_view kEvidenceDataset = "evidence";

// Key: a snapshot id that a clone of some file's first object belongs to.
constexpr Dataset<NoPayload> kClonedSnapIdsDataset{"cloned_snap_ids"};

// The position of a head dentry in the metadata pool.
struct DentryAddress {
  InodeNumber parent = 0;
  cephfs::Frag frag;
  std::string name;
  NSREBUILD_FIELDS(parent, frag, name)
  bool operator==(const DentryAddress&) const = default;
};

// Key: the embedded inode. A stored primary head dentry. A base inode's `.inode` object has parent 0.
struct StoredPrimary {
  DentryAddress address;
  InodeSummary summary;
  NSREBUILD_FIELDS(address, summary)
};

// Key: the embedded inode. A journal's fullbit with last == HEAD. Base inodes (`roots`) have parent 0. Peer
// updates that their journal or a complete leader journal does not commit are rolled back. A
// scanner may omit a record that a later one for the same inode, parent and name supersedes.
struct JournalPrimary {
  InodeNumber parent = 0;
  std::string name;
  InodeSummary summary;
  bool is_dirty = false;
  uint32_t rank = 0;
  uint64_t journal_offset = 0;
  std::string encoded_dentry;          // cephfs::encode_dentry()
  bool has_pending_backtrace = false;  // This or an omitted record asks the MDS to write the backtrace.
  bool is_creation = false;            // This or an omitted record is of the event that created the inode.
  NSREBUILD_FIELDS(parent, name, summary, is_dirty, rank, journal_offset, encoded_dentry,
                   has_pending_backtrace, is_creation)
};

// Key: the target inode. A stored remote head dentry.
struct StoredRemote {
  DentryAddress address;
  uint64_t fnode_version = 0;  // 0 if the fnode is unreadable.
  uint8_t file_type = 0;
  SnapId first = cephfs::kFirstSnapId;
  NSREBUILD_FIELDS(address, fnode_version, file_type, first)
};

// Key: the target inode. A journal's remotebit with last == HEAD.
struct JournalRemote {
  InodeNumber parent = 0;
  std::string name;
  uint64_t version = 0;
  uint8_t file_type = 0;
  uint32_t rank = 0;
  std::string encoded_dentry;
  SnapId first = cephfs::kFirstSnapId;
  bool is_clean = false;  // An import has journaled it. Another rank may have removed it since.
  static constexpr size_t kRequiredFieldCount = 7;
  NSREBUILD_FIELDS(parent, name, version, file_type, rank, encoded_dentry, first, is_clean)
};

// No dirfrag has this many updates. A repair raises versions above every claim, and they must stay plausible.
constexpr uint64_t kMaxVersionLead = uint64_t{1} << 48;

// A recovery sets this xattr on an object 0 that it creates instead of a lost one.
constexpr char kLossMarkerXattr[] = "nsrebuild.data_missing";

// Key: the object's inode. The `parent` xattr of `<inode>.00000000` in the default RADOS namespace, in a data
// pool or the metadata pool. Emitted whenever the xattr exists.
struct OwnBacktrace {
  int64_t object_pool = -1;
  bool is_corrupt = false;  // If set, only object_pool, layout and symlink_target are meaningful.
  InodeNumber parent = 0;   // Entry 0; parent 0 if there are no entries.
  std::string name;
  uint64_t version = 0;
  uint32_t depth = 0;                   // The number of entries.
  std::optional<int64_t> inode_pool;    // The backtrace's `pool`, if it differs from object_pool.
  std::optional<CompactLayout> layout;  // A valid `layout` xattr; for a directory, only if it sets a layout.
  std::optional<std::string> symlink_target;
  bool has_loss_marker = false;            // The object has kLossMarkerXattr.
  bool has_high_ancestor_version = false;  // An entry above 0 has a version above kMaxVersionLead.
  static constexpr size_t kRequiredFieldCount = 10;
  NSREBUILD_FIELDS(object_pool, is_corrupt, parent, name, version, depth, inode_pool, layout, symlink_target,
                   has_loss_marker, has_high_ancestor_version)
};

// Key: the ancestor. An entry above 0 of a descendant's backtrace. Within one attempt a scanner may omit a
// claim if it has emitted one for the same ancestor, parent and name with a higher version, or with the same
// version and a descendant that is not higher.
struct AncestorClaim {
  InodeNumber parent = 0;
  std::string name;
  uint64_t version = 0;
  InodeNumber descendant = 0;
  NSREBUILD_FIELDS(parent, name, version, descendant)
};

// Key: the parent. A journal's dirlump, the destination of a PeerRename, or the parent in the last entry of a
// backtrace.
struct ParentReference {
  uint64_t fnode_version = 0;    // Of a dirlump, otherwise 0.
  bool is_complete = false;      // The journal has the whole directory: see scan/unstored_directories.h.
  std::optional<uint32_t> rank;  // Of that journal.
  static constexpr size_t kRequiredFieldCount = 2;
  NSREBUILD_FIELDS(fnode_version, is_complete, rank)
};

struct ObjectStat {
  uint64_t size = 0;
  uint64_t mtime_ns = 0;
  uint32_t truncate_sequence = 0;
  // store::ReadResult::writer_id. Only the planner reads it, for the few objects that need it, so it is not
  // serialized.
  std::optional<uint64_t> writer_id;
  bool is_written_after_failure = false;  // Of the last MDS. This and the next are set with writer_id.
  bool is_deep_scrubbed = false;          // The OSD has replaced the last writer.
  NSREBUILD_FIELDS(size, mtime_ns, truncate_sequence)
};

// What a read of a later data object would have returned at the time of the scan.
struct ScannedStat {
  uint64_t size = 0;
  uint64_t mtime_ns = 0;
  uint32_t truncate_sequence = 0;
  uint64_t version = 0;  // Set only if the filesystem may have clones.
  bool is_whiteout = false;
  NSREBUILD_FIELDS(size, mtime_ns, truncate_sequence, version, is_whiteout)
};

// Key: the object's inode. Every listed `<inode>.<index>` of a data pool, except known whiteouts.
struct DataObject {
  int64_t pool = -1;
  std::string rados_namespace;
  uint64_t index = 0;
  // The scan sets it for index 0. The planner sets it for the few later objects that a rule requests.
  std::optional<ObjectStat> stat;
  bool has_layout_xattr = false;  // Set only without a backtrace.
  // Only some scan paths give it. It saves the planner's read, and no rule may use it.
  std::optional<ScannedStat> scanned_stat;
  static constexpr size_t kRequiredFieldCount = 4;
  NSREBUILD_FIELDS(pool, rados_namespace, index, stat, has_layout_xattr, scanned_stat)
};

// Key: the directory. Every dirfrag object that has a header, a key or a `parent` xattr.
struct FragmentSummary {
  struct Fnode {
    uint64_t version = 0;
    cephfs::FragStat fragstat, accounted_fragstat;
    cephfs::NestStat rstat, accounted_rstat;
    NSREBUILD_FIELDS(version, fragstat, accounted_fragstat, rstat, accounted_rstat)
  };
  cephfs::Frag frag;
  std::optional<Fnode> fnode;  // Absent if the header is empty or corrupt, or its version is 0.
  uint64_t key_count = 0;      // All omap keys: head, snapshot and corrupt.
  Usage usage;                 // The sum of get_dentry_usage() over the StoredPrimary and StoredRemote.
  uint64_t max_entry_version = 0;
  uint64_t newest_snap_id = 0;  // The highest `last` of a snapshot dentry.
  // Bit n is set if some valid key's name is outside `frag` under dir_hash n, for n = 1 and 2.
  uint8_t misplaced_hashes = 0;
  // The most common (uid, gid) of the primary head dentries, the lowest on a tie. Its permissions are 0.
  std::optional<Ownership> common_owner;
  bool has_alternate_names = false;
  bool has_encrypted_files = false;
  bool has_several_users = false;  // Its primary head dentries have more than one owner other than root.
  NameFilter names;                // Of all well-formed keys.
  // The planner sets it if the journals have each entry that the fnode counts and the dirfrag lacks.
  bool is_completed_by_journals = false;
  static constexpr size_t kRequiredFieldCount = 10;
  NSREBUILD_FIELDS(frag, fnode, key_count, usage, max_entry_version, newest_snap_id, misplaced_hashes,
                   common_owner, has_alternate_names, has_encrypted_files, has_several_users, names,
                   is_completed_by_journals)
};

FragmentSummary::Fnode summarize_fnode(const cephfs::Fnode& fnode);

// Key: the directory. The fnode of a journal's dirlump. A scanner may omit all but the newest.
struct JournalFnode {
  cephfs::Frag frag;
  FragmentSummary::Fnode fnode;
  // A journal has a change of `frag`, and no readable later export of it. `fnode` is then empty.
  bool is_authority_retained = false;
  static constexpr size_t kRequiredFieldCount = 2;
  NSREBUILD_FIELDS(frag, fnode, is_authority_retained)
};

// Key: the directory. The versions of the changes that `rank` has journaled as the authority of `frag`. Its
// epoch rises wherever another rank may have had the dirfrag in between, or entries are lost.
struct JournalVersions {
  cephfs::Frag frag;
  uint32_t rank = 0;
  uint64_t epoch = 0;
  uint64_t first = 0;  // Not 0.
  uint64_t last = 0;
  NSREBUILD_FIELDS(frag, rank, epoch, first, last)
};

// Key: the directory. An omap key that is malformed or whose value is corrupt.
struct CorruptEntry {
  cephfs::Frag frag;
  std::string omap_key;
  NSREBUILD_FIELDS(frag, omap_key)
};

// Key: the directory. A journal's nullbit, or a dirty fullbit or remotebit, with last == HEAD.
struct JournalNull {
  std::string name;
  uint64_t version = 0;
  uint32_t rank = 0;
  bool is_replacement = false;   // A dentry took the name. Its inode may have moved on since.
  InodeNumber remote_inode = 0;  // If that dentry is a hard link.
  cephfs::Time dirfrag_mtime;    // In the same event.
  SnapId first = 0;              // Of the journaled dentry.
  static constexpr size_t kRequiredFieldCount = 5;
  NSREBUILD_FIELDS(name, version, rank, is_replacement, remote_inode, dirfrag_mtime, first)
};

// Key: the directory. A journal's fullbit or remotebit with last != HEAD.
struct JournalSnapshotDentry {
  std::string name;
  cephfs::SnapId last = 0;
  uint64_t version = 0;  // The dentry's version.
  std::string encoded_dentry;
  std::optional<uint32_t> rank;
  static constexpr size_t kRequiredFieldCount = 4;
  NSREBUILD_FIELDS(name, last, version, encoded_dentry, rank)
};

// Key: the embedded or target inode. A snapshot dentry of a dirfrag or a journal.
struct SnapshotReference {
  InodeNumber parent = 0;
  std::string name;
  SnapRange range;
  uint8_t remote_type = 0;  // The d_type of a remote dentry; 0 for a primary one.
  uint64_t data_size = 0;   // Of the embedded inode, as in OldInodeSummary.
  CompactLayout layout;     // Set if it has data.
  NSREBUILD_FIELDS(parent, name, range, remote_type, data_size, layout)

  bool has_data() const { return data_size > 0; }
  bool operator==(const SnapshotReference&) const = default;
};

SnapshotReference make_snapshot_reference(InodeNumber parent, std::string_view name, SnapId last,
                                          const cephfs::Dentry& dentry);

// Key: the inode that the entry names. An entry of the backtrace on a clone of a file's first object. Emitted
// unless the head object has a backtrace with the same first entry.
struct CloneBacktrace {
  InodeNumber parent = 0;
  std::string name;
  SnapRange range;  // The clone's snapshots.
  uint64_t version = 0;
  bool is_ancestor = false;
  std::optional<CompactLayout> layout;  // These two as in OwnBacktrace.
  std::optional<std::string> symlink_target;
  NSREBUILD_FIELDS(parent, name, range, version, is_ancestor, layout, symlink_target)
};

// Key: the object's inode. A listed object of index 0 of which only clones exist.
struct Whiteout {
  int64_t pool = -1;
  std::string rados_namespace;
  NSREBUILD_FIELDS(pool, rados_namespace)
};

// Key: the inode. A purge queue has an unexpired item that deletes it (not one that only truncates it), or a
// journal lists it as destroyed.
struct Deletion {
  std::optional<SnapIds> purge_context;  // The snapshots for which the purge of a file keeps its data.
  uint32_t queued_seconds = 0;           // The stamp of the purge queue item, or 0.
  // The item's rank is not in, and rank 0 may since have served the inode from a stored dentry.
  bool is_abandoned = false;
  static constexpr size_t kRequiredFieldCount = 2;
  NSREBUILD_FIELDS(purge_context, queued_seconds, is_abandoned)
};

// Key: the snapshot's directory. An entry of the snap table, after its journaled updates.
struct TableSnapshot {
  cephfs::SnapInfo snapshot;
  NSREBUILD_FIELDS(snapshot)
};

// Key: the snapshot's directory. A snapshot in the realm of a JournalPrimary that the scanner has omitted.
struct JournalSnapshot {
  SnapId id = 0;
  NSREBUILD_FIELDS(id)
};

// The rank of the journal evidence, and of the claim, that an InheritedDentry becomes.
constexpr uint32_t kEarlierJobRank = UINT32_MAX;

// Key: the linked inode. A head dentry from the state of a job that this one replaces.
struct InheritedDentry {
  enum Kind : uint8_t {
    kMoved,            // The planned result of a move whose source is already removed.
    kUnlinkedByMount,  // In a stray directory.
    kLinkedByMount,    // A stored dentry whose name a journal had unlinked before the mount reused it.
    kCancelledPurge,   // It has no dentry. The job has linked the inode, but has not reset the purge queues.
    kLostAttributes,   // It has no dentry. The job has planned a directory with substitute attributes.
  };
  Kind kind = kMoved;
  InodeNumber parent = 0;
  std::string name;
  uint64_t version = 0;
  uint64_t source_version = 0;    // Unless it is 0, a copy of the inode that is as new outdates this record.
  bool proves_existence = false;  // The inode may have no object, although nobody has deleted it.
  std::string encoded_dentry;
  uint64_t job_number = 0;  // Set for kMoved.
  // A client may have changed the owner and mode of `encoded_dentry` since, so root's replace them.
  bool has_lost_ownership = false;
  static constexpr size_t kRequiredFieldCount = 8;
  NSREBUILD_FIELDS(kind, parent, name, version, source_version, proves_existence, encoded_dentry, job_number,
                   has_lost_ownership)
};

// Key: the renamed inode. A rename that `rank` journaled as a peer.
struct PeerRename {
  uint32_t rank = 0;
  uint64_t journal_offset = 0;
  uint32_t leader_rank = 0;
  InodeNumber source_parent = 0;
  std::string source_name;
  InodeNumber parent = 0;
  std::string name;
  // That of the peer's replica of the inode, which the rename did not raise and which may be behind the
  // stored one. If `remote_type` is set, it is the `first` snapshot id of the hard link instead.
  uint64_t version = 0;
  cephfs::Time stamp;
  bool is_source_authority = false;  // The peer had the source dentry, so `version` is current.
  uint8_t remote_type = 0;           // The d_type of a renamed hard link; 0 for a primary dentry.
  bool is_rolled_back = false;
  cephfs::Time destination_mtime;  // Of the peer's replica of the destination's dirfrag, before the rename.
  static constexpr size_t kRequiredFieldCount = 12;
  NSREBUILD_FIELDS(rank, journal_offset, leader_rank, source_parent, source_name, parent, name, version,
                   stamp, is_source_authority, remote_type, is_rolled_back, destination_mtime)
};

using Evidence =
    std::variant<StoredPrimary, JournalPrimary, StoredRemote, JournalRemote, OwnBacktrace, AncestorClaim,
                 ParentReference, DataObject, FragmentSummary, CorruptEntry, JournalNull,
                 JournalSnapshotDentry, SnapshotReference, Deletion, TableSnapshot, CloneBacktrace, Whiteout,
                 JournalFnode, InheritedDentry, PeerRename, JournalVersions, JournalSnapshot>;

// The index of `Record` in Evidence, which is also the first byte of its payload.
template <class Record, size_t Index = 0>
constexpr uint8_t get_evidence_tag() {
  if constexpr (std::is_same_v<Record, std::variant_alternative_t<Index, Evidence>>) {
    return Index;
  } else {
    return get_evidence_tag<Record, Index + 1>();
  }
}

}  // namespace nsrebuild::evidence
