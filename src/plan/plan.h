// The plan: everything that publishing needs, with the prior contents of everything that it overwrites.
// It consists of a PlanSummary and the datasets in kPlanDatasets.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cephfs/frag.h"
#include "cephfs/snapshot.h"
#include "evidence/records.h"
#include "rules/audit_record.h"
#include "store/object_store.h"

namespace nsrebuild::plan {

using cephfs::InodeNumber;
using cephfs::InodeRange;

// Covers PlanSummary, the records of kPlanDatasets and evidence::Evidence.
constexpr uint32_t kPlanFormatVersion = 4;

// A value before and after publication; std::nullopt is absence. The two differ.
struct ValueChange {
  std::optional<std::string> prior;
  std::optional<std::string> planned;
  NSREBUILD_FIELDS(prior, planned)
};

// A change to one dirfrag, base inode object or file backtrace. Whatever it does not list stays unchanged.
struct ObjectChange {
  InodeNumber inode = 0;
  uint64_t index = 0;  // The frag, or 0.
  store::ObjectId object;
  // A change larger than one write allows has several parts, which touch different keys and sort in order.
  // Only the last part has `data`, `omap_header` and `xattrs`.
  uint32_t part_index = 0;
  // The directory whose publication includes this object: a dirfrag's or base inode's own directory, or a
  // file's parent. If it has no PlannedDirectory, the change only updates statistics.
  InodeNumber directory = 0;

  std::optional<uint64_t> prior_version;  // Absent if the object does not exist.
  uint64_t prior_mtime_ns = 0;
  bool removes_object = false;  // The fields below then list all of the object's contents.
  std::optional<ValueChange> data;
  std::optional<ValueChange> omap_header;  // An empty header is absent.
  std::map<std::string, ValueChange> omap;
  std::map<std::string, ValueChange> xattrs;
  NSREBUILD_FIELDS(inode, index, object, part_index, directory, prior_version, prior_mtime_ns, removes_object,
                   data, omap_header, omap, xattrs)
};

// A directory that is rebuilt or moved, or whose entries or fragments are repaired. An ancestor whose only
// change is its statistics has none.
struct PlannedDirectory {
  InodeNumber inode = 0;
  std::string path;                    // In the repaired tree, as in rules::AuditRecord.
  std::vector<InodeNumber> ancestors;  // In the repaired tree, nearest first. Its size is the depth.
  bool is_rebuilt_or_moved = false;    // It gains or loses a dentry, so everything below it is fenced.
  // The repaired fragtree. It may reach the parent's dentry only with the parent's statistics.
  cephfs::FragTree frag_tree;
  NSREBUILD_FIELDS(inode, path, ancestors, is_rebuilt_or_moved, frag_tree)
};

// Findings in one top-level directory.
struct ProjectSummary {
  std::string name;  // Raw bytes.
  std::map<audit::Finding, uint64_t> finding_counts;
  // Empty files whose attributes are lost. Before Ceph 17, a symlink leaves the same evidence.
  uint64_t possible_symlink_count = 0;
  uint64_t missing_entry_count = 0;
  NSREBUILD_FIELDS(name, finding_counts, possible_symlink_count, missing_entry_count)
};

enum class LossKind : uint8_t {
  kLostData,          // Files, and their lost bytes.
  kInaccessible,      // Undeleted non-directories that only root can reach, and their sizes.
  kMissing,           // Entries that a directory counted and that no evidence names.
  kUncounted,         // Damaged directories of which no entry count survives.
  kUncertainData,     // Undeleted files that may have lost data.
  kUncertainEntries,  // Like kMissing, but lost journal entries may have moved or deleted them.
  kBlocked,  // Like kInaccessible outside lost+found, by the directory whose attributes or dirfrag are lost.
};

struct LossAmount {
  uint64_t count = 0;
  uint64_t bytes = 0;
  NSREBUILD_FIELDS(count, bytes)

  void operator+=(const LossAmount& other) {
    count += other.count;
    bytes += other.bytes;
  }
};

struct DirectoryLoss {
  std::string path;  // At most two components, except for kBlocked.
  LossAmount amount;
  NSREBUILD_FIELDS(path, amount)
};

struct LossSummary {
  LossAmount total;
  std::vector<DirectoryLoss> directories;  // Those with the highest counts, at most 100.
  NSREBUILD_FIELDS(total, directories)
};

// Times are seconds since the epoch, or 0 if unknown.
struct DamagedJournal {
  uint32_t rank = 0;
  uint32_t start_seconds = 0;  // As in rules::LostChanges.
  // The files with kNoBacktrace whose numbers the rank has allocated, and their oldest and newest mtime.
  uint64_t nameless_file_count = 0;
  uint32_t first_write_seconds = 0;
  uint32_t last_write_seconds = 0;
  NSREBUILD_FIELDS(rank, start_seconds, nameless_file_count, first_write_seconds, last_write_seconds)
};

struct UncertainSubtree {
  std::string path;
  rules::LostChanges lost_changes;
  NSREBUILD_FIELDS(path, lost_changes)
};

// What the verdict and the operator's first decisions need. PlanSummary::finding_counts has the lists'
// totals.
struct Assessment {
  std::map<audit::Finding, uint64_t>
      replay_counts;  // The part of finding_counts with AuditRecord::is_replay.
  std::vector<DamagedJournal> journals;
  std::vector<UncertainSubtree> subtrees;         // The first 1,000 by path.
  std::vector<std::string> incomplete_snapshots;  // Likewise.
  NSREBUILD_FIELDS(replay_counts, journals, subtrees, incomplete_snapshots)
};

struct PlanSummary {
  uint32_t format_version = kPlanFormatVersion;
  uint64_t object_change_count = 0;  // Zero if no dirfrag, base inode or backtrace changes.
  uint64_t planned_directory_count = 0;
  uint64_t file_count = 0;  // Non-directory inodes and directories in the repaired filesystem.
  uint64_t directory_count = 0;
  std::map<audit::Finding, uint64_t> finding_counts;
  std::vector<ProjectSummary> projects;  // Those with the most findings, at most 1,000.
  std::vector<evidence::JournalReport> journals;

  // The free list of the repaired inode table, for each rank of the filesystem and each other rank that has
  // inodes. It excludes every inode that any evidence names, the new directories and mount_inodes.
  std::map<uint32_t, std::vector<InodeRange>> free_inodes;
  InodeRange mount_inodes;          // Reserved for the mount.
  cephfs::SnapId last_snap_id = 1;  // No snapshot id above this one was ever used.
  evidence::SnapIds
      released_snap_ids;  // Those that are not in kSnapshotsDataset are to be removed from the pools.
  std::map<LossKind, LossSummary> losses;
  // The `first` of the mount's dentries. It precedes the skipped ids, which a later job would take for used
  // ones.
  cephfs::SnapId mount_first_snap_id = cephfs::kFirstSnapId;
  std::optional<Assessment> assessment;  // Absent in the plans of 0.3.0 and earlier.
  // The ranks whose journals an MDS would not replay, or which are older than their dirfrags. Absent in the
  // plans of 0.4.0 and earlier, whose replay_counts may include damage.
  std::optional<std::vector<uint32_t>> unreplayable_ranks;
  static constexpr size_t kRequiredFieldCount = 13;
  NSREBUILD_FIELDS(format_version, losses, object_change_count, planned_directory_count, file_count,
                   directory_count, finding_counts, projects, journals, free_inodes, mount_inodes,
                   last_snap_id, released_snap_ids, mount_first_snap_id, assessment, unreplayable_ranks)
};

// Key: evidence::get_object_key(inode, index). Each object has one record, or one per part.
constexpr Dataset<ObjectChange> kObjectChangesDataset{"plan_objects"};
// Key: evidence::get_inode_key(inode).
constexpr Dataset<PlannedDirectory> kPlannedDirectoriesDataset{"plan_directories"};
// Key: the snapshot id. Every snapshot of the repaired tree.
constexpr Dataset<cephfs::SnapInfo> kSnapshotsDataset{"plan_snapshots"};

inline constexpr std::array<std::string_view, 4> kPlanDatasets = {
    kObjectChangesDataset, kPlannedDirectoriesDataset, kSnapshotsDataset, rules::kAuditDataset};

}  // namespace nsrebuild::plan
