// Inherits the findings `attributes-lost` of directories. The mode 0700 that a replaced job has stored says
// nothing about who could reach their entries, or will once restore-attributes has run.
#pragma once

#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// `job` is the replaced job.
void add_lost_attribute_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks);

// Appends records of evidence::InheritedDentry::kLostAttributes to evidence::kEvidenceDataset, which must be
// a side input.
void scan_lost_attributes(engine::TaskContext& context, const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
