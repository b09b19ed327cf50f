// Bounds the state of a long stage. Tasks merge the runs of groups of its small commits. Each group then
// becomes one commit, with the same keys and counters, in a snapshot that replaces the log.
#pragma once

#include "engine/runs/run_objects.h"
#include "engine/state/catalog.h"
#include "engine/state/stored_log.h"

namespace nsrebuild::engine {

// It does no I/O. Not thread-safe.
class LogCompaction {
 public:
  // Plans the tasks for the commits of stage `stage_index` in `log`, whose entries `catalog` has applied.
  LogCompaction(StoredLog&& log, const Catalog& catalog, uint64_t stage_index, uint64_t max_fan_in,
                uint64_t data_scale);

  // The tasks of kCompactFunction, which are not logged. There are none if no commits can be merged.
  const Stage& get_stage() const { return task_catalog_.get_stages().front(); }
  std::string get_task_input(const TaskRange& task_range) const {
    return groups_[task_range.task_index].input;
  }
  void accept_commit(Commit commit);

  // These require a complete stage. The snapshot's keys of the job object, for one write each:
  std::vector<OmapValues> take_snapshot_writes();
  // The last of those writes puts the snapshot into effect, and must remove these keys.
  const std::vector<std::string>& get_replaced_keys() const { return replaced_keys_; }
  // What that write changes.
  const CommitReplacement& get_replacement() const { return replacement_; }
  // Only the replaced commits refer to these objects.
  const std::vector<RunObjectId>& get_replaced_object_ids() const { return replaced_object_ids_; }

 private:
  struct Candidate {
    uint64_t bytes = 0;
    uint64_t fan_in = 0;
    std::string commit;  // A serialized CommitAccepted.
  };

  struct Group {
    CommitAccepted merged;  // Without runs.
    std::string input;      // A serialized TaskInput.
  };

  void add_group(std::span<Candidate> candidates);
  void append_entry(std::string_view serialized);
  void finish_batch();

  const uint64_t log_length_;
  std::vector<std::string> replaced_keys_;
  std::vector<Group> groups_;
  Catalog task_catalog_;
  CommitReplacement replacement_;
  std::vector<RunObjectId> replaced_object_ids_;

  // The snapshot so far.
  std::vector<std::string> batches_;
  std::string entries_;
  uint64_t entry_count_ = 0;
};

}  // namespace nsrebuild::engine
