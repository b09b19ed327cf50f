// Plans the inode tables, and finds the damage to them and to the journals.
#pragma once

#include "planner/stage_sequence.h"

namespace nsrebuild::planner {

struct SystemTables {
  std::vector<evidence::JournalReport> journals;
  std::map<uint32_t, std::vector<InodeRange>> free_inodes;  // See plan::PlanSummary, also for mount_inodes.
  InodeRange mount_inodes;
  InodeRange new_directory_inodes;
};

// `maxima` are those of resolve_inodes. Adds the damage to `findings`.
SystemTables plan_system_tables(engine::DatasetReader& reader, const std::map<std::string, uint64_t>& maxima,
                                std::vector<rules::FindingNote>& findings);

}  // namespace nsrebuild::planner
