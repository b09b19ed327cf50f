#include "recovery/inherited/uncertain_entries.h"

#include "evidence/inode_key.h"
#include "planner/missing_entry_report.h"
#include "recovery/inherited/earlier_plan.h"
#include "rules/audit_record.h"

namespace nsrebuild::recovery {
namespace {

struct UncertainEntryTask {
  uint64_t job_number = 0;
  engine::KeyRange range;
  NSREBUILD_FIELDS(job_number, range)
};

}  // namespace

void add_uncertain_entry_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks) {
  const std::optional<plan::PlanSummary> summary = job.read_plan_summary();
  if (!summary || !summary->finding_counts.contains(audit::Finding::kEntriesUncertain)) return;
  for (const engine::KeyRange range : list_task_ranges())
    tasks.push_back(
        make_predecessor_task(job.get_number(), serialize(UncertainEntryTask{job.get_number(), range})));
}

void scan_uncertain_entries(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto task = deserialize<UncertainEntryTask>(context.get_task_parameters());
  EarlierPlan(job, task.job_number)
      .read_records(rules::kAuditDataset, task.range, [&](const rules::AuditRecord& record) {
        if (record.finding != audit::Finding::kEntriesUncertain) return;
        context.get_output(planner::kUncertainEntriesDataset)
            .append_record(evidence::get_inode_key(record.inode), planner::parse_entry_count(record));
      });
}

}  // namespace nsrebuild::recovery
