// The records that the scan emits about the journals, purge queues and tables.
#pragma once

#include <variant>
#include <vector>

#include "base/dataset.h"
#include "cephfs/snapshot.h"
#include "evidence/snap_ids.h"

namespace nsrebuild::evidence {

// One for the journal and one for the purge queue of each rank of the filesystem.
struct JournalReport {
  uint32_t rank = 0;
  bool is_purge_queue = false;
  bool is_header_lost = false;  // The pointer or the header is missing or corrupt.
  uint64_t entry_count = 0;
  std::vector<std::pair<uint64_t, uint64_t>> lost_ranges;  // Stream offsets, [begin, end).
  NSREBUILD_FIELDS(rank, is_purge_queue, is_header_lost, entry_count, lost_ranges)
};

// One for each rank of the filesystem.
struct InodeTableReport {
  uint32_t rank = 0;
  bool is_readable = false;
  std::vector<std::pair<uint64_t, uint64_t>> free_ranges;  // (start, length)
  NSREBUILD_FIELDS(rank, is_readable, free_ranges)
};

// Exactly one.
struct SnapTableReport {
  bool is_readable = false;
  SnapId last_snap_id = 0;  // Of the stored table. The members below include the updates in rank 0's journal.
  bool is_complete = false;  // The table is readable, and none of those updates is lost.
  SnapId replayed_last_snap_id = 0;
  SnapId last_removal_id = 0;  // Each removal of a snapshot takes an id of its own.
  SnapIds removed_ids;         // The snapshots whose removal is committed, as far as it is still recorded.
  SnapIds released_ids;        // The ids of journaled and pending removals, and of their snapshots.
  SnapIds listed_ids;
  SnapIds pending_ids;  // The snapshots whose creation or rename is prepared, and not committed.
  // The committed creations that follow a missing event. Their ids are unknown, and 0.
  std::vector<cephfs::SnapInfo> unnumbered_snapshots;
  uint64_t replayed_version = 0;
  NSREBUILD_FIELDS(is_readable, last_snap_id, is_complete, replayed_last_snap_id, last_removal_id,
                   removed_ids, released_ids, listed_ids, pending_ids, unnumbered_snapshots, replayed_version)
};

using SystemEvidence = std::variant<JournalReport, InodeTableReport, SnapTableReport>;
// Key: 0.
constexpr Dataset<SystemEvidence> kSystemEvidenceDataset{"system_evidence"};

// Key: a rank whose journal may have lost changes: it is damaged, or starts with a reset.
constexpr Dataset<NoPayload> kIncompleteJournalsDataset{"incomplete_journals"};

}  // namespace nsrebuild::evidence
