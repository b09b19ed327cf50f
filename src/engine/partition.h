// Cuts stages into tasks, and plans the merge stages that bound a dataset's fan-in.
#pragma once

#include <span>
#include <vector>

#include "engine/catalog.h"

namespace nsrebuild::engine {

// The workers that a stage is planned for.
struct Capacity {
  uint64_t thread_count = 1;
  uint64_t max_fan_in = 0;       // The most chains that one cursor may merge.
  uint64_t max_bulk_fan_in = 0;  // The same for TaskContext::open_bulk_cursor.
};

Capacity measure_capacity(std::span<const WorkerInfo> workers);

// The number of chains that a cursor over `runs` merges.
uint64_t measure_fan_in(const std::vector<RunInfo>& runs);
uint64_t count_records(const std::vector<RunInfo>& runs);

// Tiles the key space with ranges that hold about equal shares of `runs`. The count balances parallelism
// against the fixed cost of a task, and is at most `thread_count`.
std::vector<KeyRange> cut_key_space(const std::vector<RunInfo>& runs, double record_cost_us,
                                    uint64_t thread_count);

// The cost per key of seeking `key_count` ascending keys in `runs`.
double estimate_join_cost_us(const std::vector<RunInfo>& runs, uint64_t key_count);

// The fan-in up to which a stage reads its bulk input without a merge stage.
uint64_t choose_bulk_input_fan_in(const std::vector<RunInfo>& runs, const Capacity& capacity);

// The fan-in to which a side input is merged, before `task_count` tasks look up about `key_count` keys in it.
uint64_t choose_side_input_fan_in(const std::vector<RunInfo>& runs, uint64_t task_count, uint64_t key_count,
                                  const Capacity& capacity);

// The name is a function of the runs' ids, so a resumed job finds the same merge stage.
std::string get_merge_name(std::string_view dataset, const std::vector<RunInfo>& runs);
// One pass toward `target_fan_in`: each group of chains is merged into one chain, by one or more tasks.
// If there are too many runs for one log entry, the pass covers only the smallest chains.
StageStarted plan_merge(std::string_view dataset, const std::vector<RunInfo>& runs, uint64_t target_fan_in,
                        const Capacity& capacity);

}  // namespace nsrebuild::engine
