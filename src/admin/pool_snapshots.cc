#include "admin/pool_snapshots.h"

#include "cephfs/snapshot.h"

namespace nsrebuild::admin {
namespace {

constexpr size_t kSampleSize = 256;

bool lists_snapshots(store::ObjectReader& reader, store::PoolId metadata_pool) {
  const store::ReadRequest request{{metadata_pool, "", cephfs::kSnapTableObjectName}, store::ByteRange{}};
  try {
    return !cephfs::decode_snap_table(reader.read_object(request).data).snapshots.empty();
  } catch (const cephfs::DecodeError&) {
    return true;  // The lost table may have listed any.
  } catch (const cephfs::IncompatibleEncodingError&) {
    return true;  // The scan refuses the table, and names it.
  }
}

bool has_sampled_clone(store::ObjectReader& reader, store::PoolId pool) {
  std::vector<store::ReadRequest> requests;
  reader.list_objects(pool, {}, [&](store::ListPage& page) {
    for (store::ObjectId& object : page.objects) {
      if (requests.size() < kSampleSize) requests.push_back({.object = std::move(object), .snap_set = true});
    }
    return requests.size() < kSampleSize;
  });
  return absl::c_any_of(reader.read_batch(requests),
                        [](const store::ReadResult& result) { return !result.snap_set.clones.empty(); });
}

// An inactive PG must not delay the creation of the job, which names it and waits. Assuming clones only
// costs reads.
bool may_pool_show_clones(const job::Backend& backend, store::PoolId pool,
                          bool (*probe)(store::ObjectReader&, store::PoolId)) {
  if (absl::c_any_of(backend.cluster.list_pg_placements(pool), std::mem_fn(&store::PgPlacement::is_inactive)))
    return true;
  try {
    return probe(backend.store, pool);
  } catch (const store::StoreError& error) {
    if (error.get_error_number() != ETIMEDOUT) throw;
    return true;
  }
}

}  // namespace

evidence::PoolSnapshots collect_pool_snapshots(const job::Backend& backend,
                                               const evidence::Settings& settings) {
  evidence::PoolSnapshots snapshots{
      .may_have_clones = settings.pool_snap_sequence != 0 ||
                         may_pool_show_clones(backend, settings.metadata_pool, lists_snapshots)};
  for (const store::PoolId pool : settings.data_pools) {
    // The MDS removes a snapshot from every data pool. One that was added later may have had other users.
    const bool is_first = pool == settings.data_pools.front();
    if (!is_first && snapshots.may_have_clones) break;
    const store::PoolSnapshotInfo info = backend.cluster.query_pool_snapshots(pool);
    snapshots.may_have_clones = snapshots.may_have_clones || info.clone_count > 0 ||
                                may_pool_show_clones(backend, pool, has_sampled_clone);
    if (!is_first) continue;
    snapshots.forgotten_removal_id = info.forgotten_removal_id;
    for (const auto& [interval, seconds] : info.removed_intervals) {
      snapshots.removed.push_back({interval.first, interval.first + interval.second - 1});
      snapshots.removal_seconds.push_back(seconds);
    }
  }
  return snapshots;
}

}  // namespace nsrebuild::admin
