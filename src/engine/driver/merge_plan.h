// Plans the merge stages that lower the fan-in of datasets. One merge stage serves any number of datasets.
#pragma once

#include "engine/driver/partition.h"
#include "engine/state/catalog.h"

namespace nsrebuild::engine {

// How a dataset is going to be read.
struct MergeRequest {
  std::string dataset;
  uint64_t max_fan_in = 0;
  uint64_t reader_count = 1;  // The tasks that read one key range each.
};

// The fan-in up to which a stage reads its bulk input without a merge stage.
uint64_t choose_bulk_input_fan_in(const std::vector<RunInfo>& runs, const Capacity& capacity);

// The fan-in to which a side input is merged, before `task_count` tasks look up about `key_count` keys in it.
// `sources` are those of Catalog::resolve_sources, here and below.
uint64_t choose_side_input_fan_in(std::string_view dataset, std::span<const Stage* const> sources,
                                  uint64_t task_count, uint64_t key_count, const Capacity& capacity);

// Returns the sources whose runs are to be merged. None, unless the fan-in exceeds the request's limit or a
// merge saves time. A large source of low fan-in is left as it is.
std::vector<const Stage*> select_merged_sources(const MergeRequest& request,
                                                std::span<const Stage* const> sources,
                                                const Capacity& capacity);

// Whether to add a dataset that no stage has asked for to a merge stage, to save a later one.
bool is_early_merge_cheap(std::string_view dataset, std::span<const Stage* const> sources,
                          const Capacity& capacity);

// Adds one pass over `sources` to `merge`: each group of sequences becomes one sequence, by one or more
// tasks.
void add_merged_dataset(const MergeRequest& request, std::span<const Stage* const> sources,
                        const Capacity& capacity, StageStarted& merge);

// The inputs of a merge stage's tasks.
class MergeInputs {
 public:
  MergeInputs(const Catalog& catalog, const std::vector<MergedDataset>& datasets);

  // The name depends on every group's runs. So it shows whether an unfinished merge stage can be resumed.
  const std::string& get_stage_name() const { return stage_name_; }
  TaskInput select_input(const TaskSpec& task, KeyRange range) const;

 private:
  std::map<std::string, std::vector<RunIndex>> groups_;
  std::string stage_name_;
};

}  // namespace nsrebuild::engine
