// Plans the inode tables, and finds the damage to them and to the journals.
#pragma once

#include "engine/stage.h"
#include "planner/records.h"

namespace nsrebuild::planner {

// `resolved` is the result of resolve_inodes. Sets the members of `summary` that describe journals and
// tables, and those of `parameters` that fill_lost_found needs.
void plan_system_tables(engine::DatasetReader& reader, const engine::StageResult& resolved,
                        plan::PlanSummary& summary, StageParameters& parameters);

}  // namespace nsrebuild::planner
