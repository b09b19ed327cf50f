// The last step of plan_snapshot_views: the findings, and the snapshots that they affect.
#pragma once

#include "rules/snapshots/snapshot_table.h"

namespace nsrebuild::rules {

void report_snapshot_losses(const SnapshotContext& context, const Resolution& resolution,
                            const Placement& placement, SnapshotTable table, SnapshotViews& views);

}  // namespace nsrebuild::rules
