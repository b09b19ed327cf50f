// The first stage of a verification: reads every object into kFactsDataset, and computes the digest.
#pragma once

#include "engine/task.h"
#include "scan/scan.h"

namespace nsrebuild::verify {

constexpr char kObjectsCounter[] = "objects";
// The digest is the pair of sums, modulo 2^64, of the halves of a 128-bit hash of each covered item.
constexpr char kDigestHighCounter[] = "digest_high";
constexpr char kDigestLowCounter[] = "digest_low";

// Runs a task of scan::make_pool_tasks. The stage's parameters are the serialized scan::PathParameters.
void scan_facts(engine::TaskContext& context, scan::DeviceClient* devices);

}  // namespace nsrebuild::verify
