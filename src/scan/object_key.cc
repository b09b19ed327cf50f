#include "scan/object_key.h"

#include <xxhash.h>

#include <algorithm>

#include "cephfs/types.h"
#include "evidence/inode_key.h"
#include "store/placement.h"

namespace nsrebuild::scan {
namespace {

constexpr uint64_t kFirstDataKey = uint64_t{1} << 63;

// The key in plans of formats 1 and 2.
uint64_t get_inode_ordered_key(std::string_view name) {
  constexpr uint64_t kIndexMultiplier = 0xc2b2ae3d27d4eb4f;
  if (const auto inode = cephfs::parse_base_inode_object_name(name)) return evidence::get_inode_key(*inode);
  const cephfs::ObjectId id = cephfs::parse_object_name(name).value_or(cephfs::ObjectId{});
  return evidence::get_inode_key(id.inode) + id.index * kIndexMultiplier;
}

}  // namespace

std::vector<store::PoolId> list_pools_in_key_order(const evidence::Settings& settings) {
  std::vector<store::PoolId> pools = settings.data_pools;
  pools.insert(pools.begin(), settings.metadata_pool);
  return pools;
}

// A pool that the filesystem lacks shares the keys of the first data pool.
uint64_t get_position_key(const evidence::Settings& settings, store::PoolId pool, uint32_t position) {
  constexpr uint64_t kKeysPerPosition = kFirstDataKey >> 32;
  if (pool == settings.metadata_pool) return position * kKeysPerPosition;
  const uint64_t pool_count = std::max<size_t>(1, settings.data_pools.size());
  const uint64_t pool_index =
      (std::ranges::find(settings.data_pools, pool) - settings.data_pools.begin()) % pool_count;
  return kFirstDataKey + (pool_index << 32 | position) * (kKeysPerPosition / pool_count);
}

uint64_t get_object_key(const evidence::Settings& settings, const store::ObjectId& object) {
  if (settings.has_inode_ordered_objects) return get_inode_ordered_key(object.name);
  return get_position_key(settings, object.pool,
                          store::compute_position(object.rados_namespace, object.name));
}

uint64_t get_system_object_key(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

}  // namespace nsrebuild::scan
