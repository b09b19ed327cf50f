// A whole recovery of a small generated filesystem as a workload. Its invariants:
//
// 1. The filesystem is first written only when the plan is committed and its audit log is durable (P6).
// 2. The final objects, audit log, scan totals and plan summary equal those of a fault-free run (P3, P4).
// 3. After an MDS has rewritten the repaired objects, no late write or thawed process changes any of them.
#pragma once

#include <memory>

#include "lab/simulation/campaign.h"
#include "lab/simulation/defective_store.h"

namespace nsrebuild::lab {

// Recovers several filesystems without faults, and checks them against the generator's ground truth. Throws
// Error if that fails. Each workload of the returned factory recovers one of them again.
WorkloadFactory make_recovery_workload_factory(Defect defect = Defect::kNone);

}  // namespace nsrebuild::lab
