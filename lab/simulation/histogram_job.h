// A small job with a known answer, for testing and timing the engine apart from CephFS.
//
// Stage "generate" turns each number below item_count into a record under a pseudo-random key. Stage "count"
// counts the records of each key. Stage "total" looks each key up again, and sums a hash of key and count.
#pragma once

#include <string>

#include "engine/job.h"

namespace nsrebuild::lab {

struct HistogramParameters {
  uint64_t item_count = 10'000;
  uint64_t key_count = 1'000;  // Key 0 gets a tenth of the items, and the others share the rest.
  uint64_t task_count = 8;
  uint64_t host_count = 4;  // Task n prefers the host "host<n % host_count>".
  uint64_t payload_bytes = 16;
  // If not 0, "generate" reads an object after this many items, as a scan would.
  uint64_t items_per_read = 0;
  NSREBUILD_FIELDS(item_count, key_count, task_count, host_count, payload_bytes, items_per_read)
};

// Its request is serialized HistogramParameters. It seals the dataset "counts" with the value "total".
engine::Program make_histogram_program();

// The outcome that the program must return, computed without the engine.
std::string compute_histogram_outcome(const HistogramParameters& parameters);

}  // namespace nsrebuild::lab
