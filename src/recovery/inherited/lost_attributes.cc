#include "recovery/inherited/lost_attributes.h"

#include <dirent.h>

#include "recovery/inherited/earlier_plan.h"
#include "scan/evidence_writer.h"

namespace nsrebuild::recovery {

void add_lost_attribute_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks) {
  if (has_planned_finding(job, audit::Finding::kAttributesLost)) add_range_tasks(job, tasks);
}

void scan_lost_attributes(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto task = deserialize<RangeTask>(context.get_task_parameters());
  scan::EvidenceWriter writer(context.get_output(evidence::kEvidenceDataset));
  EarlierPlan(job, task.job_number)
      .read_records(rules::kAuditDataset, task.range, [&](const rules::AuditRecord& record) {
        if (record.finding == audit::Finding::kAttributesLost && record.file_type == DT_DIR)
          writer.write_record(record.inode,
                              evidence::InheritedDentry{.kind = evidence::InheritedDentry::kLostAttributes});
      });
}

}  // namespace nsrebuild::recovery
