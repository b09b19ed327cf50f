// What the evidence says about one inode, before names and cycles are settled.
#pragma once

#include <dirent.h>

#include <optional>
#include <string>
#include <vector>

#include "audit/finding.h"
#include "base/heap_optional.h"
#include "evidence/records.h"
#include "rules/snapshots/snapshot_state.h"

namespace nsrebuild::rules {

using audit::Finding;

struct FindingNote {
  Finding finding = Finding::kStatistics;
  std::string detail;
  uint64_t lost_bytes = 0;  // See AuditRecord.
  std::string loss_marker;  // The new value of kLossMarkerXattr, or empty to keep it.
  std::optional<evidence::Ownership> former_ownership;  // For kAttributesLost, if a record has one.
  NSREBUILD_FIELDS(finding, detail, lost_bytes, loss_marker, former_ownership)
};

// Where the bytes of a dentry are. If both members are empty, the dentry is built from defaults.
struct DentrySource {
  std::optional<evidence::DentryAddress> address;
  std::string encoded_dentry;
  NSREBUILD_FIELDS(address, encoded_dentry)
};

struct StoredLink {
  evidence::DentryAddress address;
  evidence::Usage usage;
  bool is_primary = false;
  SnapId first = cephfs::kFirstSnapId;
  NSREBUILD_FIELDS(address, usage, is_primary, first)
};

// A hard link other than the primary dentry. An inode may have millions, so its size matters.
struct RemoteLink {
  Claim claim;
  HeapOptional<DentrySource> other_source;  // Absent if the source is the stored dentry that `claim` names.
  SnapId first = cephfs::kFirstSnapId;      // At least kSnapIdLimit if it is invalid.
  uint8_t file_type = 0;
  bool changes_first = false;                // The stored dentry is an earlier link of the same name.
  std::optional<cephfs::Time> rename_stamp;  // As in Resolution.
  NSREBUILD_FIELDS(claim, other_source, first, file_type, changes_first, rename_stamp)

  DentrySource get_source() const {
    if (other_source) return *other_source.copy_value();
    return {evidence::DentryAddress{claim.parent, {static_cast<uint32_t>(claim.source_object)}, claim.name}};
  }
};

// What accompanies a new truncate_seq. The values are stored.
enum class SequenceChange : uint8_t {
  kPlain,
  kKeepsInlineData,
  kSchedulesTruncation,  // See schedule_truncation.
};

// The repaired attributes of a non-directory.
struct FileState {
  evidence::CompactLayout layout;
  uint64_t size = 0;
  uint64_t mtime_ns = 0;           // Of the data, if it may be newer than the attributes; otherwise 0.
  uint32_t truncate_sequence = 0;  // The new truncate_seq, or 0 to keep it.
  std::optional<std::string> symlink_target;
  std::vector<int64_t> old_pools;  // The other pools that hold or need a backtrace, ascending.
  bool is_root_only = false;       // It may hold another user's data.
  SequenceChange sequence_change = SequenceChange::kPlain;
  bool operator==(const FileState&) const = default;
  NSREBUILD_FIELDS(layout, size, mtime_ns, truncate_sequence, symlink_target, old_pools, is_root_only,
                   sequence_change)
};

struct DirectoryState {
  uint8_t dir_hash = cephfs::kJenkinsDirHash;
  cephfs::FragTree frag_tree;
  std::vector<evidence::FragmentSummary> fragments;  // In frag order.
  uint64_t journal_fnode_version = 0;
  std::map<cephfs::Frag, evidence::FragmentSummary::Fnode> journal_fnodes;
  uint32_t backtrace_depth = 0;                   // The length of its own backtrace, or 0.
  std::optional<evidence::CompactLayout> layout;  // Replaces the layout in the attributes.
  std::vector<cephfs::SnapInfo> restored_snapshots;
  std::map<cephfs::Frag, uint64_t>
      committed_versions;              // Those below the stored fnode's: see committed_versions.h.
  bool has_changed_ownership = false;  // Another copy has another owner, mode or ACL than the newest one.
  std::map<cephfs::Frag, uint64_t> unreplayed_versions;  // See committed_versions.h.
  NSREBUILD_FIELDS(dir_hash, frag_tree, fragments, journal_fnode_version, journal_fnodes, backtrace_depth,
                   layout, restored_snapshots, committed_versions, has_changed_ownership, unreplayed_versions)
};

// The backtrace in the inode's own pool.
struct BacktraceState {
  enum Status : uint8_t { kMissing, kCorrupt, kReadable };
  Status status = kMissing;
  InodeNumber parent = 0;
  std::string name;
  bool lacks_first_pool_copy = false;  // The MDS looks up hard links through the first data pool.
  bool has_stale_layout = false;
  bool is_outdated = false;  // It names another pool, or another backtrace has a newer claim.
  bool is_pending = false;   // A journal asks the MDS to write it.
  NSREBUILD_FIELDS(status, parent, name, lacks_first_pool_copy, has_stale_layout, is_outdated, is_pending)
};

enum class Presence : uint8_t {
  kExists,
  kJournalOnly,  // No object, and only a journal has its location. A dirfrag stored later can refute that.
  kReferenced,   // A directory that exists only if it is the parent of an inode that exists.
  kAbsent,
};

// What it proves if the dirfrag of a claim was stored at the claim's version or later, without the name.
enum class AbsenceProof : uint8_t {
  kNothing,
  kPossibleRemoval,
  kRemoval,  // Unless a lost record may have renamed the inode.
};

struct Resolution {
  InodeNumber inode = 0;
  Presence presence = Presence::kAbsent;
  uint8_t file_type = DT_UNKNOWN;
  std::vector<Claim> claims;      // Strongest first.
  std::optional<Claim> location;  // The winning claim. Its parent is 0 for a base inode.
  evidence::Rule rule = evidence::Rule::kOnlyLocation;
  std::optional<Finding> lost_reason;   // Set if `location` is absent or in a stray directory.
  bool is_unlinked_everywhere = false;  // No hard link of it can be current.
  uint64_t max_version = 0;

  std::optional<InodeSummary> summary;  // The newest attributes.
  DentrySource source;                  // The dentry that `summary` describes.
  std::vector<StoredLink> stored_links;
  std::vector<RemoteLink> remote_links;  // By parent and name.
  BacktraceState backtrace;
  FileState file;
  DirectoryState directory;  // A non-directory has `fragments` too if its number was a directory's.
  bool has_pending_statistics = false;    // Valid statistics that the MDS has not yet passed to the parent.
  bool has_journaled_statistics = false;  // Finding::kJournalUpdate changes only a directory's statistics.
  SnapshotState snapshots;
  std::vector<FindingNote> findings;
  InodeNumber former_number =
      0;  // In its stored dentries, if it is renumbered: see rules/location/reused_numbers.h.
  AbsenceProof absence_proof = AbsenceProof::kNothing;  // For `location`.
  // Set if only a peer rank has recorded the rename to `location`, so that its version is of another dirfrag.
  std::optional<cephfs::Time> rename_stamp;
  bool has_objects = true;  // Whiteouts do not count.
  NSREBUILD_FIELDS(inode, presence, file_type, claims, location, rule, lost_reason, is_unlinked_everywhere,
                   max_version, summary, source, stored_links, remote_links, backtrace, file, directory,
                   has_pending_statistics, has_journaled_statistics, snapshots, findings, former_number,
                   absence_proof, rename_stamp, has_objects)

  bool is_directory() const { return file_type == DT_DIR; }
  // True for a deleted inode that stays in its stray directory because snapshots need it.
  bool is_retained_stray() const {
    return location && !lost_reason && cephfs::is_stray_directory(location->parent);
  }
};

// The number of stored dentries of one kind at the parent and name of `claim`.
size_t count_stored_links(const Resolution& resolution, const Claim& claim, bool is_primary);

}  // namespace nsrebuild::rules
