// Counts the entries that a damaged directory had and that no evidence names, such as hard links.
#pragma once

#include <map>

#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

struct MissingEntries {
  uint64_t entry_count = 0;
  uint64_t file_count = 0;  // The non-directories among them.
  uint64_t bytes = 0;       // Counted only where no subdirectory remains, whose former size may be unknown.
  bool is_count_lost = false;          // A damaged fragment has no surviving count, so more may be missing.
  bool is_count_newer = false;         // The count is of a later change than every stored fragment has.
  bool may_be_deleted = false;         // A lost journal entry may have removed the directory.
  uint64_t uncounted_entry_count = 0;  // How many more entries the directory has than a count says.
  uint64_t departed_entry_count = 0;   // How many of entry_count may be inodes that are now elsewhere.
  NSREBUILD_FIELDS(entry_count, file_count, bytes, is_count_lost, is_count_newer, may_be_deleted,
                   uncounted_entry_count, departed_entry_count)
};

// `entry_changes` has the net effect of the repairs on each fragment. `departed_count` is the number of names
// whose inodes have left without a surviving record in the directory, so that its counts may still include
// them.
MissingEntries count_missing_entries(const Resolution& resolution,
                                     const std::map<cephfs::Frag, evidence::Usage>& entry_changes,
                                     uint64_t departed_count, const Settings& settings);

// Whether `missing` has entries that neither a deletion of the directory nor renames explain. A rename whose
// record is lost leaves a deficit at its source and an uncounted entry at its destination, and nothing
// connects the two. `total_uncounted_count` is the sum of uncounted_entry_count over all directories.
bool shows_missing_entries(const MissingEntries& missing, uint64_t total_uncounted_count);

}  // namespace nsrebuild::rules
