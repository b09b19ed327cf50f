// Counts the entries that a damaged directory had and that no evidence names, such as hard links.
#pragma once

#include <map>

#include "merge/resolution.h"

namespace nsrebuild::merge {

struct MissingEntries {
  uint64_t entry_count = 0;
  uint64_t file_count = 0;  // The non-directories among them.
  uint64_t bytes = 0;       // Counted only where no subdirectory remains, whose former size may be unknown.
  bool is_count_lost = false;  // A damaged fragment has no surviving count, so more may be missing.
};

// `entry_changes` has the net effect of the repairs on each fragment.
MissingEntries count_missing_entries(const Resolution& resolution,
                                     const std::map<cephfs::Frag, Usage>& entry_changes,
                                     bool has_incomplete_journal);

}  // namespace nsrebuild::merge
