#include "recovery/inherited/uncertain_entries.h"

#include "evidence/inode_key.h"
#include "planner/missing_entry_report.h"
#include "recovery/inherited/earlier_plan.h"
#include "rules/audit_record.h"

namespace nsrebuild::recovery {

void add_uncertain_entry_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks) {
  if (has_planned_finding(job, audit::Finding::kEntriesUncertain)) add_range_tasks(job, tasks);
}

void scan_uncertain_entries(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto task = deserialize<RangeTask>(context.get_task_parameters());
  EarlierPlan(job, task.job_number)
      .read_records(rules::kAuditDataset, task.range, [&](const rules::AuditRecord& record) {
        if (record.finding != audit::Finding::kEntriesUncertain) return;
        context.get_output(planner::kUncertainEntriesDataset)
            .append_record(evidence::get_inode_key(record.inode), planner::parse_entry_count(record));
      });
}

}  // namespace nsrebuild::recovery
