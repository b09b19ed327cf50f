#include "publish/object_lock.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/jenkins_hash.h"
#include "publish/object_writer.h"

namespace nsrebuild::publish {
namespace {

constexpr uint32_t kClaimShardCount = 64;

// The shard object and the omap key of the claim on `object`.
std::pair<store::ObjectId, std::string> locate_claim(const engine::JobLocation& location,
                                                     const store::ObjectId& object) {
  const uint32_t shard = hash_rjenkins(object.name) % kClaimShardCount;
  return {{location.pool, location.rados_namespace, fmt::format("claimed.{}", shard)},
          fmt::format("{}/{}/{}", object.pool, object.rados_namespace, object.name)};
}

}  // namespace

void lock_object(const MountLease& lease, std::span<const plan::ObjectChange> parts) {
  if (parts.empty()) return;
  store::ObjectStore& store = lease.get_job().get_store();
  const engine::JobLocation& location = lease.get_job().get_location();
  write_changes(lease.get_writer(), parts, WriteMode::kApply,
                [&](std::span<const plan::ObjectChange* const> changes) {
                  return read_object_claims(store, location, changes);
                });
  store_object_lock(lease.get_job(), parts.front().object);
}

void store_object_lock(const job::RecoveryJob& job, const store::ObjectId& object) {
  const auto [shard, key] = locate_claim(job.get_location(), object);
  job.get_store().write_object({.object = shard, .set_omap = {{key, ""}}});
}

std::vector<bool> read_object_claims(store::ObjectReader& store, const engine::JobLocation& location,
                                     std::span<const plan::ObjectChange* const> changes) {
  std::vector<store::ReadRequest> requests;
  for (const plan::ObjectChange* change : changes) {
    const auto [shard, key] = locate_claim(location, change->object);
    requests.push_back({.object = shard, .omap_keys = {key}});
  }
  const std::vector<store::ReadResult> results = store.read_batch(requests);
  std::vector<bool> is_claimed(results.size());
  std::transform(results.begin(), results.end(), is_claimed.begin(),
                 [](const store::ReadResult& result) { return !result.omap.empty(); });
  return is_claimed;
}

}  // namespace nsrebuild::publish
