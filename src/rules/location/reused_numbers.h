// The rules for inodes that have one number, as after a reset of the inode table.
//
// An MDS can load only one of them, so the others get new numbers. Data objects are never copied: a
// directory takes its entries along, and a file leaves its objects to the inode that keeps the number.
#pragma once

#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/location/names.h"

namespace nsrebuild::rules {

// The evidence about an inode that needs a new number.
struct DisplacedInode {
  bool is_directory = false;
  std::vector<evidence::StoredPrimary> stored_primaries;
  std::optional<evidence::JournalPrimary> journal_primary;
  std::vector<Claim> claims;
  // Set if a later directory has the number too, and the dirfrags hold the entries of both.
  std::optional<evidence::StoredPrimary> later_directory;
  std::vector<cephfs::SnapInfo> table_snapshots;
  uint32_t index = 0;  // Among the displaced inodes of its number. An earlier directory has a higher one.
  NSREBUILD_FIELDS(is_directory, stored_primaries, journal_primary, claims, later_directory, table_snapshots,
                   index)
};

// If `evidence` is about several inodes, removes and returns the parts about those that need new numbers.
std::vector<DisplacedInode> split_reused_number(InodeEvidence& evidence, const Settings& settings);
InodeEvidence make_renumbered_evidence(DisplacedInode displaced, InodeNumber former_number,
                                       InodeNumber new_number);
void add_reuse_findings(const InodeEvidence& evidence, const Settings& settings, Resolution& resolution);

// Applies the verdicts of kind kReparented to `resolution`, and removes them. Returns whether its location
// changed.
bool apply_new_parents(Resolution& resolution, std::vector<LinkDecision>& decisions);

}  // namespace nsrebuild::rules
