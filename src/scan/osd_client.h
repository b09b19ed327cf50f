// The agent's side of the scan path that runs in the OSD.
#pragma once

#include "scan/osd_protocol.h"
#include "scan/pool_walker.h"
#include "scan/scan.h"

namespace nsrebuild::scan {

constexpr char kOsdReadCounter[] = "osd_decoded_objects";

// Covers the range of a task of make_pool_tasks. On ScanPath::kOsd, passes batches to `consume` for as long
// as the OSD provides them. `walker` visits the objects that they defer, and all positions after them.
void walk_pool_task(engine::TaskContext& context, PoolWalker& walker, ScanPath path, BatchFormat format,
                    const std::function<void(const Batch&)>& consume);

}  // namespace nsrebuild::scan
