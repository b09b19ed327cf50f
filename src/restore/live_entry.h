// Gives lost names back. No step replaces a name that exists.
#pragma once

#include "restore/lost_entry.h"
#include "restore/parallel_mds.h"

namespace nsrebuild::restore {

// Logs and applies each pending `change`, whole or what remains of it, and sets its outcome.
void apply_entries(LostEntries& entries, const ChangeLog& log, const ParallelMds& mds);

}  // namespace nsrebuild::restore
