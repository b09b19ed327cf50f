#include "admin/read_sample.h"

namespace nsrebuild::admin {
namespace {

store::HashRange select_sample_range(const PoolReport& pool, const store::PgPlacement& pg,
                                     uint64_t object_count, uint32_t index) {
  const uint64_t pg_width = uint64_t{pg.range.last} - pg.range.first + 1;
  const uint64_t width =
      std::clamp<uint64_t>((object_count << 32) / std::max<uint64_t>(pool.object_count, 1), 1, pg_width);
  const uint64_t first = pg.range.first + index % (pg_width / width) * width;
  return {static_cast<uint32_t>(first), static_cast<uint32_t>(first + width - 1)};
}

}  // namespace

ReadSample read_sample(const job::Backend& backend, const PoolReport& pool, const store::PgPlacement& pg,
                       uint64_t object_count, uint32_t index) {
  const store::HashRange range = select_sample_range(pool, pg, object_count, index);
  backend.store.list_objects(pool.pool.id, {pg.range.last, pg.range.last},
                             [](store::ListPage&) { return false; });
  const engine::Duration start_time = backend.runtime.get_monotonic_time();
  ReadSample sample;
  backend.store.list_objects(pool.pool.id, range, [&](store::ListPage& page) {
    sample.object_count += page.objects.size();
    std::vector<store::ReadRequest> requests;
    for (store::ObjectId& object : page.objects) {
      if (!pool.is_metadata_pool && !object.name.ends_with(".00000000")) continue;
      store::ReadRequest& request = requests.emplace_back(store::ReadRequest{std::move(object)});
      request.xattrs = true;
      request.omap_header = pool.is_metadata_pool;
      if (pool.is_metadata_pool) request.omap_range.emplace();
    }
    backend.store.read_batch(requests);
    return true;
  });
  sample.seconds = std::chrono::duration<double>(backend.runtime.get_monotonic_time() - start_time).count();
  return sample;
}

}  // namespace nsrebuild::admin
