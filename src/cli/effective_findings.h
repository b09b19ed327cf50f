// The published part of a replaced job stays in the tree, and only that job has its findings.
#pragma once

#include "cli/plan_access.h"
#include "report/audit_log.h"
#include "report/uncertain_subtrees.h"

namespace nsrebuild::cli {

enum class InheritedPaths : uint8_t {
  kCurrent,               // Those in the repaired tree.
  kRecordedInSameParent,  // As for a job's own records, the path stays if the inode is in the same directory.
};

// Visits the replaced jobs' records that still apply to the repaired tree of `plan`.
void for_each_inherited_record(const CommittedPlan& plan, const report::AuditFilter& filter,
                               const report::RecordConsumer& consume,
                               InheritedPaths inherited_paths = InheritedPaths::kCurrent);
// Visits the records of `plan`, and then the inherited ones.
void for_each_effective_record(const CommittedPlan& plan, const report::AuditFilter& filter,
                               const report::RecordConsumer& consume,
                               InheritedPaths inherited_paths = InheritedPaths::kCurrent);

// The subtrees of the damaged journals, also those of the replaced jobs that have begun to publish.
report::UncertainSubtrees read_uncertain_subtrees(const CommittedPlan& plan);

}  // namespace nsrebuild::cli
