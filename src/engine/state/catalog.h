// The state that the job's log describes: stages, their commits, and the runs of each dataset.
#pragma once

#include <deque>
#include <set>
#include <variant>

#include "engine/range_set.h"
#include "engine/state/job_object.h"

namespace nsrebuild::engine {

// The runs from `first_origin` up to the next row's are merged into `group_count` sequences.
struct MergedRow {
  uint32_t first_origin = 0;
  uint64_t group_count = 0;
  NSREBUILD_FIELDS(first_origin, group_count)
};

// A merge stage's output to the dataset `name` replaces all that the source stages have written to it.
struct MergedDataset {
  std::string name;
  std::vector<uint64_t> source_indexes;
  uint64_t run_digest = 0;  // compute_run_digest of the replaced runs.
  std::vector<MergedRow> rows;
  NSREBUILD_FIELDS(name, source_indexes, run_digest, rows)
};

struct StageStarted {
  std::string name;
  std::string progress_label;
  uint64_t time_us = 0;
  std::vector<TaskSpec> tasks;
  std::vector<MergedDataset> merged_datasets;  // Set for a merge stage.
  bool uses_grid = false;  // The engine has chosen the preferred hosts, so they say nothing about the data.
  NSREBUILD_FIELDS(name, progress_label, time_us, tasks, merged_datasets, uses_grid)

  const MergedDataset* find_merged_dataset(std::string_view dataset) const;
};

struct CommitAccepted {
  uint64_t stage_index = 0;
  uint64_t time_us = 0;
  Commit commit;
  NSREBUILD_FIELDS(stage_index, time_us, commit)
};

struct DatasetsSealed {
  std::set<uint64_t> stage_indexes;
  std::vector<std::string> datasets;
  NSREBUILD_FIELDS(stage_indexes, datasets)
};

using LogEntry = std::variant<StageStarted, CommitAccepted, DatasetsSealed>;

// The effect of a snapshot in which fewer commits of a stage have the keys, counters and records of others.
struct CommitReplacement {
  uint64_t stage_index = 0;
  uint64_t removed_commit_count = 0;
  std::vector<RunId> removed_run_ids;
  uint64_t added_commit_count = 0;
  RunsByDataset added_runs;
};

struct Stage {
  uint64_t index = 0;
  StageStarted definition;          // Its tasks are dropped once the stage is complete.
  std::vector<RangeSet> uncovered;  // By task: the keys that no commit covers. Dropped likewise.
  uint64_t task_count = 0;
  uint64_t completed_task_count = 0;
  double covered_tasks = 0;  // Counts the committed fraction of each task.
  uint64_t commit_count = 0;
  // A stage's clock starts at definition.time_us, and stops between its last commit and its resumption.
  uint64_t last_commit_time_us = 0;
  int64_t clock_offset_us = 0;  // The wall clock of this process minus the stage's clock.
  uint64_t written_bytes = 0;
  uint64_t spilled_bytes = 0;
  StageResult result;
  RunsByDataset runs;
  bool is_sealed = false;

  bool is_complete() const { return completed_task_count == task_count; }
  bool is_merge() const { return !definition.merged_datasets.empty(); }
  // The stage's commits and runs, which set its share of the log and of the catalog's memory.
  uint64_t count_logged_items() const;
  StageStatus get_status() const;
};

// Does not depend on the order of `runs`.
uint64_t compute_run_digest(const std::vector<RunInfo>& runs);
std::vector<RunInfo> list_source_runs(std::string_view dataset, std::span<const Stage* const> sources);

// Not thread-safe.
class Catalog {
 public:
  // Replays the stored log, without the commits that hold a revoked run.
  static Catalog load_log(const JobContext& context);

  // Throws Error if a commit covers a key outside its task, or one that is already covered. So the commits of
  // a complete stage tile each task's range exactly.
  void apply_entry(const LogEntry& entry);
  void replace_commits(const CommitReplacement& replacement);
  bool is_revoked(const LogEntry& entry) const;

  const std::deque<Stage>& get_stages() const { return stages_; }
  const Stage* find_stage(std::string_view name) const;
  bool has_seal() const { return has_seal_; }
  const std::set<RunId>& get_revoked_runs() const { return revoked_runs_; }
  const std::set<std::string>& get_sealed_datasets() const { return sealed_datasets_; }

  std::vector<const Stage*> list_sources(const MergedDataset& merged) const;
  // The stages that hold the runs of resolve_runs.
  std::vector<const Stage*> resolve_sources(std::string_view dataset,
                                            const std::set<uint64_t>& stage_indexes) const;
  // The runs that the stages `stage_indexes` wrote to `dataset`, after every complete merge of them.
  std::vector<RunInfo> resolve_runs(std::string_view dataset, const std::set<uint64_t>& stage_indexes) const;

 private:
  Stage& get_logged_stage(uint64_t index);
  void apply_start(const StageStarted& start);
  void apply_commit(const CommitAccepted& accepted);
  void apply_seal(const DatasetsSealed& seal);

  std::deque<Stage> stages_;
  std::set<RunId> revoked_runs_;
  std::set<std::string> sealed_datasets_;
  bool has_seal_ = false;
};

}  // namespace nsrebuild::engine
