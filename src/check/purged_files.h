// Decides from a file's objects whether an MDS has purged it, or emptied it for deletion.
#pragma once

#include "check/facts.h"

namespace nsrebuild::check {

// What the plan would store for a regular file whose contents are in objects.
struct PlannedFile {
  InodeNumber inode = 0;
  cephfs::FileLayout layout;
  uint32_t truncate_sequence = 0;
  // Only a peer rank has recorded its last rename, so no surviving journal has its later history.
  bool is_renamed_by_peer = false;
  bool is_in_damaged_pg = false;  // The PG of its object 0 has lost objects.
  uint32_t birth_seconds = 0;
  std::optional<uint32_t> purge_seconds;  // The stamp of an expired purge queue item with its number.
};

// Returns the evidence as text for a finding, or nothing if the file may be live. It reads the objects.
std::optional<std::string_view> find_purge_evidence(const PlannedFile& planned, const DatalessFile& file,
                                                    bool are_journals_complete, store::ObjectReader& reader);

}  // namespace nsrebuild::check
