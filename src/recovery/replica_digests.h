// A shortcut of the replica comparison on several hosts: each host digests the copies on its own OSDs, so
// that no object crosses the network. See journal/bad-primary-copies.md.
#pragma once

#include "engine/groups.h"
#include "engine/stage.h"
#include "store/cluster.h"
#include "store/replica_comparator.h"

namespace nsrebuild::recovery {

struct NamedDigest {
  std::string name;
  store::CopyDigest copy;
  NSREBUILD_FIELDS(name, copy)
};

// Under the keys of kReplicaRequestsDataset.
constexpr Dataset<NamedDigest> kReplicaDigestsDataset{"replica_digests"};

void register_replica_digest_task(engine::TaskRegistry& registry, store::Cluster& cluster);

// Writes kReplicaDigestsDataset for the requests in `pool`, unless their `request_count` is too low to pay
// for a task for each copy of each PG, or one host has all copies.
void digest_replicas(engine::Coordinator& coordinator, store::ReplicaComparator& comparator,
                     store::PoolId pool, uint64_t request_count);

// Returns whether `digests` show that `copy_count` different OSDs have equal copies of the object `name`.
bool has_equal_copies(std::span<const NamedDigest> digests, std::string_view name, size_t copy_count);

}  // namespace nsrebuild::recovery
