// The rules for two inodes that have one number, as after a reset of the inode table.
//
// An MDS can load only one of them, so the other gets a new number. Data objects are never copied: a
// directory takes its entries along, and a file leaves its objects to the inode that keeps the number.
#pragma once

#include "merge/inode_evidence.h"
#include "merge/names.h"
#include "merge/settings.h"

namespace nsrebuild::merge {

// The evidence about an inode that needs a new number.
struct DisplacedInode {
  bool is_directory = false;
  std::vector<StoredPrimary> stored_primaries;
  std::optional<JournalPrimary> journal_primary;
  std::vector<Claim> claims;
  // Set if a later directory keeps the number, and the dirfrags hold the entries of both.
  std::optional<StoredPrimary> later_directory;
  NSREBUILD_FIELDS(is_directory, stored_primaries, journal_primary, claims, later_directory)
};

// If `evidence` is about two inodes, removes and returns the part about the one that needs a new number.
std::optional<DisplacedInode> split_reused_number(InodeEvidence& evidence, const Settings& settings);
InodeEvidence make_renumbered_evidence(DisplacedInode displaced, InodeNumber former_number,
                                       InodeNumber new_number);
void add_reuse_findings(const InodeEvidence& evidence, Resolution& resolution);

// Applies the verdicts of kind kReparented to `resolution`, and removes them. Returns whether its location
// changed.
bool apply_new_parents(Resolution& resolution, std::vector<Verdict>& verdicts);

}  // namespace nsrebuild::merge
