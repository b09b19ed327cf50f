// Runs check/snapshot_entries.h on the encoded changes, corrects them and reports the violations. No
// correction affects statistics, link counts or the attributes in the head.
#pragma once

#include "planner/emitter.h"

namespace nsrebuild::planner {

// The records of plan::kObjectChangesDataset that may get a correction. They enter the plan after the check.
constexpr Dataset<plan::ObjectChange> kUncheckedChangesDataset{"unchecked_changes"};

// For build_objects: writes `change` to one of those two datasets, and its dentries to those of the check.
void submit_object_change(const plan::ObjectChange& change, const StageParameters& parameters,
                          engine::TaskContext& context);

// By directory: finds the violations.
void check_snapshot_entries(engine::TaskContext& context);
// By object: applies the corrections to kUncheckedChangesDataset.
void release_checked_changes(engine::TaskContext& context);
// By snapshot id: reports each violation, unless it is a loss that the audit log names.
void report_entry_violations(engine::TaskContext& context);

}  // namespace nsrebuild::planner
