// What the planner knows of a directory without reading its resolution.
//
// resolve_inodes alone writes kDirectoryRowsDataset, under its own keys. A row there is regular if every
// claim agrees with its link, and it has no property that the directories below it must know of. All other
// rows, and all that later stages revise, are in kIrregularRowsDataset, which is usually small enough for
// every agent to hold. Its last row of a directory counts.
#pragma once

#include <optional>
#include <string>

#include "engine/groups.h"
#include "evidence/inode_evidence.h"
#include "rules/resolution.h"

namespace nsrebuild::planner {

using cephfs::InodeNumber;

// Key of both: the directory. DirectoryRow.
constexpr std::string_view kDirectoryRowsDataset =
    "directory_rows";  // The regular rows, and all with a hint.
constexpr std::string_view kIrregularRowsDataset = "irregular_rows";

struct DirectoryRow {
  enum Revision : uint8_t {
    kResolved,
    kRequiredByJournal,
    kRequired,
    kReparented,
    kEvicted,
    kPlaced,
    kOwnerInferred
  };
  enum State : uint8_t {
    kLive,
    kJournalOnly,
    kRetainedStray,  // A directory that cannot have head entries.
    kReferenced,     // Not part of the tree, unless a revision says so.
    kAbsent,         // Not a directory, or deleted.
  };
  Revision revision = kResolved;
  State state = kAbsent;
  evidence::Claim link;  // Its parent is 0 for a base inode, and until a lost directory is in lost+found.
  // From its attributes. If those are lost, the most common owner of its entries, with permissions 0.
  std::optional<evidence::Ownership> ownership;
  bool is_deleted = false;         // Its hard links are stale.
  bool has_name_encoding = false;  // Its attributes or, if those are lost, its entries say so.
  bool is_encrypted = false;       // Likewise.
  bool has_lost_attributes = false;
  bool has_mixed_owners = false;  // Most entries of some fragment belong to another user than `ownership`.
  evidence::CompactLayout layout;
  cephfs::SnapId first = 0;  // Of the dentry with its attributes, or 0.
  rules::AbsenceProof absence_proof = rules::AbsenceProof::kNothing;  // For `link`.
  bool may_close_cycle = false;  // Every cycle has such a member: see stages/cut_cycles.cc.
  bool has_hint = false;
  // The links of link.parent and its ancestors in the directory's own backtrace, as far as they are regular
  // inodes, encoded by evidence::append_link. It is empty in kIrregularRowsDataset.
  std::string hint;
  NSREBUILD_FIELDS(revision, state, link, ownership, is_deleted, has_name_encoding, is_encrypted,
                   has_lost_attributes, has_mixed_owners, layout, first, absence_proof, may_close_cycle,
                   has_hint, hint)

  bool accepts_entries() const { return state <= kJournalOnly; }
  bool has_character_map() const { return has_name_encoding && !is_encrypted && !has_lost_attributes; }
  bool is_in_tree() const { return state <= kRetainedStray; }
  // Whether the plan leaves it accessible to root only. kPlaced rows are in lost+found.
  bool is_root_only() const {
    return revision == kPlaced || (has_lost_attributes && revision != kOwnerInferred);
  }
};

// Returns the keys for Table::lookup_keys.
std::vector<uint64_t> list_inode_keys(std::span<const InodeNumber> inodes);

// The result has no hint.
DirectoryRow make_directory_row(const rules::Resolution& resolution);

// Appends the first row of an inode that is a directory or is named as a parent, and returns it.
DirectoryRow emit_resolved_row(const evidence::InodeEvidence& evidence, const rules::Resolution& resolution,
                               int64_t metadata_pool, engine::TaskContext& context);

// Returns the current row of the inode with `key`. `irregular_rows` reads kIrregularRowsDataset.
DirectoryRow read_directory_row(engine::GroupReader<DirectoryRow>& irregular_rows, uint64_t key,
                                const rules::Resolution& resolution);

}  // namespace nsrebuild::planner
