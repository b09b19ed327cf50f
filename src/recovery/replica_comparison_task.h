// The task that compares objects' copies: by their digests where those suffice, and otherwise through
// librados.
#pragma once

#include "recovery/replica_digests.h"

namespace nsrebuild::recovery {

// Descriptions of the digests that differ where a copy is now unavailable. A successor may scan another copy.
constexpr Dataset<std::string> kUnconfirmedDifferencesDataset{"unconfirmed_differences"};

// An object with a copy that differs or could not be read.
struct ComparedObject {
  store::ReplicaRequest request;  // First, so that the record also decodes as a request.
  store::ReplicaResult result;
  NSREBUILD_FIELDS(request, result)
};

struct ComparisonParameters {
  std::string input_dataset;
  std::string unread_dataset;
  std::string difference_dataset;
  uint32_t digested_pool_size = 0;  // 0 if the stage does not read kObjectDigestsDataset.
  std::vector<PgCopy> damaged_copies;
  std::vector<PgCopy> sole_copies;  // Of PGs with one acting OSD. Their objects are recorded without a read.
  engine::RangeSet skipped_keys;
  NSREBUILD_FIELDS(input_dataset, unread_dataset, difference_dataset, digested_pool_size, damaged_copies,
                   sole_copies, skipped_keys)
};

inline store::PoolId get_key_pool(uint64_t key) { return static_cast<store::PoolId>(key >> 32); }

void compare_objects(engine::TaskContext& context, store::ReplicaComparator& comparator);

}  // namespace nsrebuild::recovery
