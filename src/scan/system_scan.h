// The third stage of the scan: journals, purge queues and tables.
#pragma once

#include <set>

#include "engine/stage.h"
#include "evidence/settings.h"
#include "rules/files/absent_objects.h"

namespace nsrebuild::scan {

constexpr char kJournalEntriesCounter[] = "journal_entries";

// Returns one task for each journal and each purge queue, and one for the tables. With `outlined_inodes`, the
// stage also reads kJournalOutlinesDataset, and extract_metablob_batches must follow it.
std::vector<engine::TaskSpec> make_system_tasks(const evidence::Settings& settings,
                                                const rules::PoolOccupancies& occupancies,
                                                const rules::PoolGaps& gaps,
                                                const std::set<cephfs::InodeNumber>& outlined_inodes = {});

// The stage's parameters are the serialized evidence::Settings. It reads kSystemObjectsDataset,
// kDivergedEntriesDataset and kRevertedJournalsDataset.
void run_system_task(engine::TaskContext& context);

}  // namespace nsrebuild::scan
