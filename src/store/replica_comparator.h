// Compares the copies of objects in a replicated pool. Every other read reaches only the primary OSD's copy.
// journal/bad-primary-copies.md explains the method.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "store/object_store.h"

namespace nsrebuild::store {

struct ReplicaRequest {
  std::string name;  // In the default RADOS namespace.
  // The version, size, xattrs and omap are always compared. An OSD can abort if it meets a read error in the
  // data of a replica.
  bool compares_data = false;
  NSREBUILD_FIELDS(name, compares_data)
};

struct ReplicaResult {
  std::string pg_id;
  std::string difference;  // Describes the copy of each OSD. Empty if the copies that were read are equal.
  bool is_undersized = false;        // The PG has fewer OSDs than the pool's size.
  std::vector<int32_t> unread_osds;  // They belong to the PG and are up, but have not returned their copy.
  uint32_t read_count = 0;           // Not serialized.
  NSREBUILD_FIELDS(pg_id, difference, is_undersized, unread_osds)
};

struct CopyDigest {
  int32_t osd = -1;
  uint64_t digest = 0;  // Of all that compare_copies compares.
  NSREBUILD_FIELDS(osd, digest)
};

struct PgCopies {
  std::string pg_id;
  HashRange range;
  std::vector<std::string> hosts;  // Of the acting OSDs, by copy index. An unknown one is empty.
};

// Every method is thread-safe, and throws StoreError with ETIMEDOUT while a PG does not answer.
class ReplicaComparator {
 public:
  virtual ~ReplicaComparator() = default;

  // Returns the OSDs that are down, each with the OSD map epoch in which it was marked down.
  virtual std::map<int32_t, uint32_t> query_down_osds() = 0;

  // Makes the replicas serve reads of all objects that have been written so far. It creates and removes an
  // object in each PG, outside the default RADOS namespace, and so raises the PG's version.
  virtual void enable_replica_reads(PoolId pool) = 0;

  // The names must be distinct, and the results are in request order. It repeats enable_replica_reads for a
  // PG whose replica refuses a read. With `waits_for_recovery`, it waits about 30 s for such a replica.
  virtual std::vector<ReplicaResult> compare_copies(PoolId pool, std::span<const ReplicaRequest> requests,
                                                    bool waits_for_recovery) = 0;

  virtual std::vector<PgCopies> list_pg_copies(PoolId pool) = 0;

  // Reads one copy of each object, without any repetition. `copy_index` is only a hint, so each result names
  // its OSD. A result is nullopt unless one known OSD has returned all of the object.
  virtual std::vector<std::optional<CopyDigest>> digest_copies(PoolId pool,
                                                               std::span<const ReplicaRequest> requests,
                                                               uint32_t copy_index) = 0;
};

}  // namespace nsrebuild::store
