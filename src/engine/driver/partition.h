// Cuts stages into tasks, and selects each task's runs.
#pragma once

#include <span>
#include <vector>

#include "engine/driver/host_grid.h"
#include "engine/runs/sequence_scanner.h"

namespace nsrebuild::engine {

// If this environment variable is set, even a tiny stage has several tasks. That costs time, but shows a task
// that reads an input outside its range. The unit tests set it: see journal/engine-shuffle.md.
constexpr char kSplitStagesVariable[] = "NSREBUILD_SPLIT_STAGES";

// The workers that a stage is planned for.
struct Capacity {
  uint64_t thread_count = 1;
  uint64_t max_fan_in = 0;       // The most sequences that one cursor may merge.
  uint64_t max_bulk_fan_in = 0;  // The same for TaskContext::open_bulk_cursor.
  uint64_t data_scale = 1;       // See Runtime::get_data_scale.
  std::shared_ptr<const HostGrid> grid;

  // Whether reading from every host can cost more than a merge stage, or more memory than a thread has.
  bool has_many_hosts() const { return grid->count_hosts() >= std::min<uint64_t>(64, max_fan_in); }
};

Capacity measure_capacity(std::span<const WorkerInfo> workers);

// The number of sequences that a cursor over `runs` merges.
uint64_t measure_fan_in(const std::vector<RunInfo>& runs);
uint64_t count_records(const std::vector<RunInfo>& runs);
uint64_t count_data_bytes(const std::vector<RunInfo>& runs);
double estimate_work_us(const std::vector<RunInfo>& runs, double record_cost_us);
// The cost per key of seeking `key_count` ascending keys in `runs`.
double estimate_join_cost_us(const std::vector<RunInfo>& runs, uint64_t key_count);

// Balances parallelism against the fixed cost of a task that reads `fan_in` sequences. The result is for one
// of `group_count` equal parts of a stage.
uint64_t choose_task_count(double work_us, uint64_t fan_in, const Capacity& capacity,
                           uint64_t group_count = 1);

// Tiles the key space with at most `range_count` ranges that hold about equal shares of `runs`.
std::vector<KeyRange> cut_key_space(const std::vector<RunInfo>& runs, double record_cost_us,
                                    uint64_t range_count);

// Whether each of `tasks`, which tile the key space, has at most about its range's share of `runs`.
bool is_work_even(const std::vector<RunInfo>& runs, double record_cost_us,
                  const std::vector<TaskSpec>& tasks);

// Returns the grid's own ranges if they share `runs` evenly enough, and otherwise those of cut_key_space.
std::vector<TaskSpec> plan_tasks(const std::vector<RunInfo>& runs, double record_cost_us, uint64_t task_count,
                                 const HostGrid& grid);

// Finds the runs of a key range in logarithmic time.
class RunIndex {
 public:
  explicit RunIndex(std::vector<RunInfo> runs);
  RunIndex(RunIndex&&) = default;

  // A run's inline index is reduced to the blocks that overlap `range`.
  std::vector<RunInfo> select_runs(KeyRange range) const;

 private:
  std::vector<RunInfo> runs_;
  std::vector<RunSequence> sequences_;
};

std::vector<RunSequence> build_all_sequences(const std::vector<RunInfo>& runs);

}  // namespace nsrebuild::engine
