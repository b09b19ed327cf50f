#include "recovery/inherited/damaged_ranges.h"

#include "planner/damaged_ranges.h"
#include "recovery/inherited/earlier_plan.h"

namespace nsrebuild::recovery {

void add_damaged_range_task(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks) {
  if (std::optional<std::string> ranges = job.get_engine_job().get_value(planner::kDamagedRangesValue))
    tasks.push_back(make_predecessor_task(job.get_number(), std::move(*ranges)));
}

void scan_damaged_ranges(engine::TaskContext& context) {
  context.get_output(rules::kPoolGapsDataset)
      .append_record(0, deserialize<rules::PoolGaps>(context.get_task_parameters()));
}

}  // namespace nsrebuild::recovery
