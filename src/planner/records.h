// The intermediate datasets of the planner. Unless stated, the key is evidence::get_inode_key() of an inode.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "evidence/settings.h"
#include "plan/object_locality.h"
#include "plan/plan.h"
#include "planner/ancestry.h"
#include "planner/lost_found_layout.h"
#include "rules/files/absent_objects.h"
#include "rules/missing_entries.h"
#include "rules/placement.h"

namespace nsrebuild::planner {

using cephfs::InodeRange;

using audit::Finding;
using evidence::get_inode_key;
using evidence::get_key_inode;

// Key: the inode. rules::Resolution of every inode that is not an intact file.
constexpr std::string_view kResolutionsDataset = "resolutions";
// Key: an inode with a resolution, unless it is an intact directory. PendingInode.
constexpr std::string_view kPendingInodesDataset = "pending_inodes";
struct PendingInode {
  NSREBUILD_FIELDS()
};
// Key: the inode. rules::LinkDecision.
constexpr std::string_view kLinkDecisionsDataset = "link_decisions";
// Key: the parent of an inode that exists and has no dentry there. ParentRequirement.
constexpr std::string_view kRequiredParentsDataset = "required_parents";
struct ParentRequirement {
  bool is_journal_only = false;  // The child is known only from a journal, whose entry may be obsolete.
  // A hard link keeps a directory that a journal has created or moved, but does not bring back a deleted one.
  bool is_hard_link = false;
  NSREBUILD_FIELDS(is_journal_only, is_hard_link)
};
// Key: inode >> kInodeBlockBits, for every inode that any evidence names. The payload is empty.
constexpr std::string_view kUsedInodeBlocksDataset = "used_inode_blocks";
constexpr unsigned kInodeBlockBits = 20;

// Key: the parent. The records of one name are adjacent.
constexpr std::string_view kNamesDataset = "names";
// The stored dentry in `frag` does not compete for the name.
struct ObsoleteDentry {
  cephfs::Frag frag;
  bool is_corrupt = false;
  InodeNumber inode = 0;  // 0 if it is corrupt.
  NSREBUILD_FIELDS(frag, is_corrupt, inode)
};
// A journal or a dirfrag has an inode's primary dentry under the name, and a later claim has it elsewhere.
struct FormerDentry {
  uint64_t version = 0;
  NSREBUILD_FIELDS(version)
};
// A deleted directory has a stored entry with the name.
struct StoredName {
  NSREBUILD_FIELDS()
};
// A stored head dentry. As a NameRecord it is misplaced: see planner/misplaced_entries.h.
struct StoredHead {
  cephfs::Frag frag;
  uint64_t fnode_version = 0;
  std::string value;
  NSREBUILD_FIELDS(frag, fnode_version, value)
};
// Some or all of the entries belong to a directory that gets a new number: see rules::DisplacedInode.
struct Renumbering {
  InodeNumber new_number = 0;
  std::optional<evidence::StoredPrimary> later_directory;
  uint32_t index = 0;
  NSREBUILD_FIELDS(new_number, later_directory, index)
};
struct NameRecord {
  std::string name;
  std::variant<ObsoleteDentry, rules::Candidate, evidence::JournalNull, evidence::JournalSnapshotDentry,
               StoredName, Renumbering, FormerDentry, StoredHead>
      value;
  NSREBUILD_FIELDS(name, value)
};

// Key: the directory. The name of each FormerDentry whose removal the directory does not record.
constexpr std::string_view kDepartedEntriesDataset = "departed_entries";

// Key: the directory. EntryChange.
constexpr std::string_view kEntryChangesDataset = "entry_changes";
// The directory itself has findings.
struct DirectoryMark {
  bool is_repair = false;
  bool is_relocated = false;
  NSREBUILD_FIELDS(is_repair, is_relocated)
};
using EntryChange = std::variant<DirectoryMark, rules::RemoveEntry, rules::PutPrimary, rules::PutRemote,
                                 rules::PutSnapshotDentry, rules::SetAttributes>;

// Key: a directory. PathRequest: output that needs the directory's path in the repaired tree.
constexpr std::string_view kPathRequestsDataset = "path_requests";
struct AuditRequest {
  rules::FindingGroup findings;  // If its record has a path, the directory is the inode's previous parent.
  InodeNumber final_parent = 0;  // With final_name, where inferred ownership is applied.
  std::string final_name;
  std::optional<evidence::Ownership> child_owner;
  bool has_one_name = false;
  NSREBUILD_FIELDS(findings, final_parent, final_name, child_owner, has_one_name)
};
struct BacktraceRequest {
  InodeNumber inode = 0;
  std::string name;
  uint64_t version = 0;
  int64_t object_pool = -1;
  std::optional<rules::FileState> file;
  std::string loss_marker;
  evidence::CompactLayout directory_layout;
  NSREBUILD_FIELDS(inode, name, version, object_pool, file, loss_marker, directory_layout)
};
using PathRequest = std::variant<AuditRequest, BacktraceRequest>;

// Key: the first of a block of inodes. SpreadRequest: see planner/path_request_writer.h.
constexpr std::string_view kSpreadRequestsDataset = "spread_requests";
struct SpreadRequest {
  InodeNumber directory = 0;
  PathRequest request;
  NSREBUILD_FIELDS(directory, request)
};

// The record of kLostInodesDataset.
struct LostInode {
  rules::PrimaryLink link;
  DirectoryRow row;  // Of a directory.
  NSREBUILD_FIELDS(link, row)
};

// Key: a directory whose attributes are lost. The payload is empty.
constexpr std::string_view kRebuiltDirectoriesDataset = "rebuilt_directories";

// Key: the directory. TotalsRecord.
constexpr std::string_view kTotalsDataset = "totals";
// A change in the recursive statistics of the directory's subdirectories.
struct SubtreeDelta {
  evidence::Usage usage;
  NSREBUILD_FIELDS(usage)
};
struct RepairedEntries {
  evidence::Usage usage;  // Only the entry counts are used.
  evidence::Usage delta;  // What these entries change in the directory's recursive statistics.
  cephfs::FragTree frag_tree;
  std::vector<cephfs::Frag> changed_frags;
  NSREBUILD_FIELDS(usage, delta, frag_tree, changed_frags)
};
// The plan writes the directory's dentry to this fragment of its parent.
struct DentryLeaf {
  cephfs::Frag frag;
  NSREBUILD_FIELDS(frag)
};
// The files below the directory become inaccessible, unless an inferred owner can reach it.
struct InaccessibleSubtree {
  std::string path;
  bool is_in_lost_found = false;
  NSREBUILD_FIELDS(path, is_in_lost_found)
};
// The directory has fewer entries than it counted.
struct EntryDeficit {
  std::string path;
  rules::MissingEntries missing;
  NSREBUILD_FIELDS(path, missing)
};
// SetAttributes is for an entry whose owner trace_paths has inferred.
using TotalsRecord = std::variant<SubtreeDelta, RepairedEntries, DentryLeaf, rules::SetAttributes,
                                  InaccessibleSubtree, EntryDeficit>;

// Key: a hash of the name. ProjectSummary with partial counts.
constexpr std::string_view kProjectFindingsDataset = "project_findings";

// Key: plan::HostOrder::get_ordered_key(). The edits of one object are adjacent and in the order in which
// they apply.
constexpr std::string_view kObjectEditsDataset = "object_edits";
struct FragmentEdit {
  enum Role : uint8_t {
    kLeaf,
    kEmptied,  // The root frag of a fragmented directory keeps only its xattrs.
    kRemoved,
  };
  Role role = kLeaf;
  std::optional<evidence::FragmentSummary> stored;
  uint64_t min_version = 0;
  uint64_t dirstat_version = 0;  // Of the directory's inode.
  uint64_t rstat_version = 0;
  bool has_character_map = false;  // Of the directory.
  NSREBUILD_FIELDS(role, stored, min_version, dirstat_version, rstat_version, has_character_map)
};
struct XattrEdit {
  InodeNumber directory = 0;  // ObjectChange::directory
  std::map<std::string, std::string> xattrs;
  NSREBUILD_FIELDS(directory, xattrs)
};
struct EditTarget {
  InodeNumber inode = 0;
  uint64_t index = 0;
  int64_t pool = -1;
  bool is_base_inode = false;  // The `.inode` object, whose edits have an empty name.
  NSREBUILD_FIELDS(inode, index, pool, is_base_inode)
  bool operator==(const EditTarget&) const = default;
};
// The stored source of a PutPrimary to the same object, which the builder then need not read.
struct SourceDentry {
  evidence::DentryAddress address;
  std::string encoded_dentry;
  NSREBUILD_FIELDS(address, encoded_dentry)
};
using Edit =
    std::variant<FragmentEdit, XattrEdit, rules::RemoveEntry, rules::PutPrimary, rules::PutRemote,
                 rules::PutSnapshotDentry, rules::SetAttributes, rules::UpdateStatistics, SourceDentry>;
struct ObjectEdit {
  EditTarget target;
  Edit edit;
  NSREBUILD_FIELDS(target, edit)
};

// Key: that of the source's dirfrag in kObjectEditsDataset. SourceRequest, if `target` is on another host.
constexpr std::string_view kSourceRequestsDataset = "source_requests";
struct SourceRequest {
  evidence::DentryAddress address;
  EditTarget target;
  NSREBUILD_FIELDS(address, target)
};

// Key: plan::hash_identity(). The records are private to planner/stages/check_dentry_counts.cc.
constexpr std::string_view kDentryBalancesDataset = "dentry_balances";

// The datasets of one level of a walk: see planner/ancestor_joins.h.
struct JoinRound {
  enum Starts : uint8_t { kAllRows, kCycleRows };
  std::string input;
  std::string output;  // For the requests to the next level. If it is empty, the stage finishes the walks.
  Starts starts = kAllRows;
  NSREBUILD_FIELDS(input, output, starts)
};

// The parameters of every stage. The members after `settings` are set once an earlier stage has found them.
struct StageParameters {
  evidence::Settings settings;
  bool propagates_statistics = false;
  bool has_custom_layouts = false;  // Some file's layout is not the filesystem's default.
  rules::SnapshotHistory snapshot_history;
  InodeRange new_directory_inodes;
  LostFoundLayout lost_found;
  rules::PoolOccupancies pool_occupancies;
  std::map<int64_t, std::vector<uint32_t>>
      damaged_pgs;                             // By data pool, the PGs that lost objects, ascending.
  bool may_have_lost_renames = true;           // See rules::NameConflict.
  std::vector<InodeNumber> renumbering_masks;  // By rules::DisplacedInode::index.
  uint64_t uncounted_entry_count = 0;          // The sum of rules::MissingEntries::uncounted_entry_count.
  JoinRound join_round;
  GatheredRows gathered_rows;
  plan::PrimaryHosts primary_hosts;
  bool splits_runs_by_pg = false;  // Those of plan::kObjectChangesDataset.
  NSREBUILD_FIELDS(settings, primary_hosts, splits_runs_by_pg, propagates_statistics, has_custom_layouts,
                   snapshot_history, new_directory_inodes, lost_found, pool_occupancies, damaged_pgs,
                   may_have_lost_renames, renumbering_masks, uncounted_entry_count, join_round, gathered_rows)

  bool infers_attributes() const { return settings.infer_owners || has_custom_layouts; }
};

}  // namespace nsrebuild::planner
