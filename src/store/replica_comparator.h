// Compares the copies of objects in a replicated pool. Every other read reaches only the primary OSD's copy.
// journal/bad-primary-copies.md explains the method.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "store/object_store.h"
#include "store/omap_paging.h"

namespace nsrebuild::store {

// The version, size, xattrs and omap are compared. The data is never read, because an OSD aborts at a read
// error in the data of a replica. A primary checks its own data, and replaces it from a replica.
struct ReplicaRequest {
  std::string name;          // In the default RADOS namespace.
  bool unused_flag = false;  // Stored requests have this field.
  NSREBUILD_FIELDS(name, unused_flag)
};

struct ReplicaResult {
  std::string pg_id;
  std::string difference;  // Describes the copy of each OSD. Empty if the copies that were read are equal.
  bool is_undersized = false;        // The PG has fewer acting OSDs than the pool's size.
  std::vector<int32_t> unread_osds;  // They belong to the PG and are up, but have not returned their copy.
  // These are not serialized. Without a difference, the last two are those of the copies that were read.
  uint32_t read_count = 0;
  uint64_t version = 0;
  uint64_t key_count = 0;
  NSREBUILD_FIELDS(pg_id, difference, is_undersized, unread_osds)
};

struct CopyDigest {
  int32_t osd = -1;
  uint64_t digest = 0;  // An ObjectDigest of all that compare_copies compares. 0 for an absent object.
  std::optional<uint32_t> checksum;  // ObjectDigest::get_checksum, or 0 for an absent object. Not serialized.
  NSREBUILD_FIELDS(osd, digest)
};

struct PgCopies {
  std::string pg_id;
  HashRange range;
  std::vector<int32_t> osds;       // The acting OSDs, by copy index. The first is the primary.
  std::vector<std::string> hosts;  // Of `osds`. An unknown one is empty.
};

// Every method is thread-safe, and throws StoreError with ETIMEDOUT while a PG does not answer.
class ReplicaComparator {
 public:
  virtual ~ReplicaComparator() = default;

  // Returns the OSDs that are down, each with the OSD map epoch in which it was marked down.
  virtual std::map<int32_t, uint32_t> query_down_osds() = 0;

  // Throws Error(kRefused), with the remedy, if librados would abort in a read of a replica of `pool`. Call
  // it before compare_copies and digest_copies, in one process: it reads the whole OSD map.
  virtual void require_readable_replicas(PoolId /*pool*/) {}

  // Makes the replicas serve reads of all objects that have been written so far. It creates and removes an
  // object in each PG, outside the default RADOS namespace, and so raises the PG's version.
  virtual void enable_replica_reads(PoolId pool) = 0;

  // The names must be distinct, and the results are in request order. It repeats enable_replica_reads for a
  // PG whose replica refuses a read. With `waits_for_recovery`, it waits about 30 s for such a replica.
  virtual std::vector<ReplicaResult> compare_copies(PoolId pool, std::span<const ReplicaRequest> requests,
                                                    bool waits_for_recovery) = 0;

  virtual std::vector<PgCopies> list_pg_copies(PoolId pool) = 0;

  // Reads one copy of each object, without any repetition. `copy_index` is only a hint, so each result names
  // its OSD. A result is nullopt unless one known OSD has returned all of the object. `byte_limit` is for the
  // omap pages in flight. `first_page_sizer` gets every page, and so predicts the objects of later calls.
  virtual std::vector<std::optional<CopyDigest>> digest_copies(PoolId pool,
                                                               std::span<const ReplicaRequest> requests,
                                                               uint32_t copy_index, uint64_t byte_limit,
                                                               OmapPageSizer& first_page_sizer) = 0;
};

}  // namespace nsrebuild::store
