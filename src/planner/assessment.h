// Builds plan::Assessment without reading the audit log again.
#pragma once

#include "engine/task.h"
#include "plan/plan.h"

namespace nsrebuild::planner {

// Call it for each record of the audit log.
void add_to_assessment(const rules::AuditRecord& record, engine::TaskContext& context);

// `counters` are the sums over all stages.
plan::Assessment read_assessment(engine::DatasetReader& reader,
                                 const std::map<std::string, uint64_t>& counters,
                                 std::vector<plan::DamagedJournal> journals);

}  // namespace nsrebuild::planner
