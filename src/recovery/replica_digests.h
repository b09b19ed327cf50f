// Digests every copy of the metadata pool on the host that has it, so that no object crosses the network. See
// journal/replica-digests.md.
#pragma once

#include "engine/job.h"
#include "engine/range_set.h"
#include "scan/scan_paths.h"
#include "store/replica_comparator.h"

namespace nsrebuild::recovery {

struct NamedDigest {
  std::string name;
  store::CopyDigest copy;   // Its OSD is -1 if the copy could not be read.
  uint32_t copy_count = 0;  // The acting OSDs of the object's PG.
  NSREBUILD_FIELDS(name, copy, copy_count)
};

// Under scan::get_manifest_key of the object. It omits DigestResult::equal_keys.
constexpr Dataset<NamedDigest> kObjectDigestsDataset{"object_digests"};

// See scan::DigestRecord::data_crc. The records of one object and `digest` are adjacent.
struct DataCrc {
  std::string name;
  uint64_t digest = 0;
  int32_t osd = -1;
  uint32_t crc = 0;
  uint64_t version = 0;
  bool is_primary = false;
  NSREBUILD_FIELDS(name, digest, osd, crc, version, is_primary)
};

// Under scan::get_manifest_key of the object. A copy may have several records.
constexpr Dataset<DataCrc> kDataCrcsDataset{"data_crcs"};

struct PgCopy {
  std::string pg_id;
  int32_t osd = -1;
  engine::KeyRange keys;
  NSREBUILD_FIELDS(pg_id, osd, keys)
};

// The keys are those of scan::get_manifest_key.
struct DigestResult {
  // The devices of as many OSDs as the pool's size have the same objects here, with equal contents.
  engine::RangeSet equal_keys;
  // The replicas with a wrong checksum in their database. Their OSDs would abort in a read through librados.
  std::vector<PgCopy> damaged_copies;
  // Like ScanTotals::dirfrag_checksum, without `unchecksummed_keys`. It is unset if two copies differ in it.
  std::optional<uint64_t> dirfrag_checksum;
  engine::RangeSet unchecksummed_keys;  // No copy of these PGs has been digested completely.
};

void register_replica_digest_tasks(engine::TaskRegistry& registry, store::Cluster& cluster,
                                   scan::DeviceClient* devices);

// Sends no write. It digests each object of a PG only if the sums of that PG's devices are not all equal.
DigestResult digest_replicas(engine::Coordinator& coordinator, store::ReplicaComparator& comparator,
                             const store::PoolInfo& pool, const scan::PathParameters& paths);

struct PgCounts {
  // Than a replica, without whiteouts and other applications' objects.
  bool has_smaller_primary = false;
  uint64_t max_listed_count = 0;
};

// Counts the objects of the data PGs `pg_ids` on the devices, and omits a PG without a readable copy. A
// primary needs no device access, unless its PG is erasure-coded or has files in a RADOS namespace.
std::map<std::string, PgCounts> count_data_copies(engine::Coordinator& coordinator,
                                                  store::ReplicaComparator& comparator,
                                                  const store::PoolInfo& pool,
                                                  const scan::PathParameters& paths,
                                                  const std::set<std::string>& pg_ids);

// Writes to kObjectDigestsDataset the objects of the replicated data PGs `pg_ids`: those of the primaries,
// and of the replicas whose devices a worker can read.
void digest_data_objects(engine::Coordinator& coordinator, store::ReplicaComparator& comparator,
                         const store::PoolInfo& pool, const scan::PathParameters& paths,
                         const std::set<std::string>& pg_ids);

}  // namespace nsrebuild::recovery
