#include "recovery/replica_digests.h"

#include <fmt/format.h>

#include "base/shortcuts.h"
#include "engine/job.h"
#include "recovery/replica_selection.h"
#include "scan/manifest.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kStageName[] = "digest_replicas";
constexpr char kLoadedHostCountValue[] = "replica_digest_host_count";
constexpr uint64_t kMinRequestsPerPg = 32;

void digest_copies(engine::TaskContext& context, store::ReplicaComparator& comparator) {
  const auto pool = deserialize<store::PoolId>(context.get_stage_parameters());
  const auto copy_index = deserialize<uint32_t>(context.get_task_parameters());
  engine::GroupReader<store::ReplicaRequest> reader(context, kReplicaRequestsDataset);
  engine::for_each_key_batch(context, {kReplicaRequestsDataset}, [&](std::span<const uint64_t> keys) {
    std::vector<uint64_t> request_keys;
    std::vector<store::ReplicaRequest> requests;
    for (const uint64_t key : keys) {
      reader.read_group(key, [&](store::ReplicaRequest&& request) {
        request_keys.push_back(key);
        requests.push_back(std::move(request));
      });
    }
    const auto digests = comparator.digest_copies(pool, requests, copy_index);
    for (size_t index = 0; index < requests.size(); ++index) {
      if (!digests[index]) continue;
      context.get_output(kReplicaDigestsDataset)
          .append_record(request_keys[index], NamedDigest{requests[index].name, *digests[index]});
    }
  });
}

}  // namespace

void register_replica_digest_task(engine::TaskRegistry& registry, store::Cluster& cluster) {
  registry[kStageName] = [&cluster](engine::TaskContext& context) {
    digest_copies(context, *cluster.get_replica_comparator());
  };
}

void digest_replicas(engine::Coordinator& coordinator, store::ReplicaComparator& comparator,
                     store::PoolId pool, uint64_t request_count) {
  std::optional<std::vector<store::PgCopies>> pgs;
  const auto host_count = deserialize<uint32_t>(coordinator.memoize_value(kLoadedHostCountValue, [&] {
    std::set<std::string_view> hosts;
    pgs = comparator.list_pg_copies(pool);
    for (const store::PgCopies& pg : *pgs) hosts.insert(pg.hosts.begin(), pg.hosts.end());
    const bool is_useful = are_shortcuts_enabled() && request_count >= kMinRequestsPerPg * pgs->size();
    return serialize(static_cast<uint32_t>(is_useful ? hosts.size() : 0));
  }));
  if (host_count < 2) return;
  if (!pgs) pgs = comparator.list_pg_copies(pool);
  engine::StageSpec stage{.name = kStageName,
                          .function = kStageName,
                          .progress_label = "plan",
                          .parameters = serialize(pool),
                          .inputs = {kReplicaRequestsDataset},
                          .loaded_host_count = host_count};
  for (const store::PgCopies& pg : *pgs) {
    const engine::KeyRange keys{scan::get_manifest_key(pool, pg.range.first),
                                scan::get_manifest_key(pool, pg.range.last)};
    for (uint32_t index = 0; index < pg.hosts.size(); ++index)
      stage.tasks.push_back(
          {serialize(index), keys, pg.hosts[index], fmt::format("copy {} of PG {}", index, pg.pg_id)});
  }
  coordinator.run_stage(std::move(stage));
}

bool has_equal_copies(std::span<const NamedDigest> digests, std::string_view name, size_t copy_count) {
  std::set<int32_t> osds;
  std::set<uint64_t> values;
  for (const NamedDigest& digest : digests) {
    if (digest.name != name) continue;
    osds.insert(digest.copy.osd);
    values.insert(digest.copy.digest);
  }
  return osds.size() >= copy_count && values.size() == 1;
}

}  // namespace nsrebuild::recovery
