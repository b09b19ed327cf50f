// Reads ranges of the primary OSDs' copies again, to show whether the scan has read the same contents. See
// journal/bug-scanned-copy-not-compared.md.
#pragma once

#include "engine/range_set.h"
#include "scan/scan_paths.h"

namespace nsrebuild::scan {

// Of the objects at the positions from `first_position` up to that of the record's get_manifest_key.
struct RangeChecksum {
  uint32_t first_position = 0;
  uint64_t checksum = 0;      // ObjectCounts::checksum.
  uint64_t object_count = 0;  // With whiteouts, and without other applications' objects.
  NSREBUILD_FIELDS(first_position, checksum, object_count)
};

// What the scan has read from the replicas of data PGs.
constexpr Dataset<RangeChecksum> kReplicaReadsDataset{"replica_reads"};

RangeChecksum make_range_checksum(uint32_t first_position, uint64_t listed_count, const ObjectCounts& counts);

void register_checksum_task(engine::TaskRegistry& registry, DeviceClient* devices);

// Writes RangeChecksum records that tile `keys`, which are those of get_manifest_key, to the dataset
// `stage_name`. No record spans two of the ranges of `keys`, or two PGs.
void checksum_primaries(engine::StageRunner& runner, store::Cluster& cluster,
                        const evidence::Settings& settings, const ScanOptions& options,
                        const std::string& stage_name, const engine::RangeSet& keys);

}  // namespace nsrebuild::scan
