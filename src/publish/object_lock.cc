#include "publish/object_lock.h"

#include <fmt/format.h>

#include "base/jenkins_hash.h"
#include "tree/dirfrag_reader.h"

namespace nsrebuild::publish {
namespace {

constexpr uint32_t kLockShardCount = 64;

// The shard object and the omap key of the lock on `object`.
std::pair<store::ObjectId, std::string> locate_lock(const engine::JobLocation& location,
                                                    const store::ObjectId& object) {
  const uint32_t shard = hash_rjenkins(object.name) % kLockShardCount;
  return {{location.pool, location.rados_namespace, fmt::format("claimed.{}", shard)},
          fmt::format("{}/{}/{}", object.pool, object.rados_namespace, object.name)};
}

}  // namespace

void store_object_lock(const job::RecoveryJob& job, const store::ObjectId& object) {
  const auto [shard, key] = locate_lock(job.get_location(), object);
  job.get_store().write_object({.object = shard, .set_omap = {{key, ""}}});
}

std::vector<bool> read_object_locks(store::ObjectReader& store, const engine::JobLocation& location,
                                    std::span<const plan::ObjectChange* const> changes) {
  // The objects of one PG share a shard, if the pool has at least kLockShardCount PGs.
  tree::ReadBatch reads;
  for (const plan::ObjectChange* change : changes) {
    auto [shard, key] = locate_lock(location, change->object);
    reads.get_request(shard).omap_keys.push_back(std::move(key));
  }
  reads.execute(store);
  std::vector<bool> is_locked;
  is_locked.reserve(changes.size());
  for (const plan::ObjectChange* change : changes) {
    const auto [shard, key] = locate_lock(location, change->object);
    is_locked.push_back(tree::find_omap_value(reads.get_result(shard), key) != nullptr);
  }
  return is_locked;
}

}  // namespace nsrebuild::publish
