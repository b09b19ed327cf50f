// What an MDS's replay of one rank's journal gives, apart from the tree.
#pragma once

#include "base/dataset.h"
#include "cephfs/inode_table.h"
#include "cephfs/journal_event.h"

namespace nsrebuild::scan {

struct ReplayOutcome {
  // An MDS fails unless the first event starts a log segment.
  bool starts_with_segment = false;
  // It also fails unless the session map is readable, and the journal continues from its version.
  bool continues_session_map = false;
  // The stamp of the first event that has one, or 0.
  uint32_t first_seconds = 0;
  // The stored inode table's, without the journaled allocations. Empty if the table is unreadable.
  std::vector<cephfs::InodeRange> free_inodes;
  NSREBUILD_FIELDS(starts_with_segment, continues_session_map, first_seconds, free_inodes)
};
// Key: the rank.
constexpr Dataset<ReplayOutcome> kReplayOutcomesDataset{"replay_outcomes"};

class ReplayTracker {
 public:
  // `session_map_version` is nullopt if the session map is unreadable.
  ReplayTracker(cephfs::InodeTable stored_table, std::optional<uint64_t> session_map_version)
      : table_(std::move(stored_table)), session_map_version_(session_map_version) {}

  // Call it for every valid event, in journal order.
  void add_event(const cephfs::JournalEvent& event);
  ReplayOutcome make_outcome() const;

 private:
  void check_session_map_version(const cephfs::JournalEvent& event);

  cephfs::InodeTable table_;
  std::optional<uint64_t> session_map_version_;
  std::optional<bool> continues_session_map_;  // Set by the first event that the stored map lacks.
  std::optional<bool> starts_with_segment_;
  uint32_t first_seconds_ = 0;
};

}  // namespace nsrebuild::scan
