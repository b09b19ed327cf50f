#include "job/pool_versions.h"

#include <fmt/format.h>

#include <array>

#include "engine/envelope.h"
#include "store/placement.h"

namespace nsrebuild::job {
namespace {

using PgVersions = std::vector<std::optional<uint64_t>>;
using PoolVersions = std::map<store::PoolId, PgVersions>;

constexpr std::array kPointDescriptions = {"the scan began", "the plan was made", "the repair ended"};

store::ObjectId get_versions_object(const RecoveryJob& job, VersionPoint point) {
  return {job.get_location().pool, job.get_location().rados_namespace,
          fmt::format("pool_versions.{}", static_cast<int>(point))};
}

// The points whose versions the job's own writes have not outdated, latest first.
std::vector<VersionPoint> list_current_points(const RecoveryJob& job) {
  const Control control = job.get_control_object().read_control();
  if (control.phase == Phase::kRepaired) return {VersionPoint::kRepairEnd};
  if (control.has_writes()) return {};
  return {VersionPoint::kPlanEnd, VersionPoint::kScanStart};
}

// A PG that splits passes its version on to the new PGs. After a merge, the versions prove nothing.
std::optional<std::string> compare_pg_versions(store::PoolId pool, const PgVersions& recorded,
                                               const PgVersions& current) {
  if (current.size() < recorded.size()) return fmt::format("PGs of pool {} have been merged", pool);
  for (uint32_t index = 0; index < current.size(); ++index) {
    const std::optional<uint64_t>& expected = recorded[store::compute_pg_index(
        store::compute_pg_range(index, current.size()).first, recorded.size())];
    if (expected && current[index] && expected != current[index]) {
      return fmt::format("another program has written to PG {}", store::format_pg_id(pool, index));
    }
  }
  return std::nullopt;
}

}  // namespace

void record_pool_versions(const RecoveryJob& job, VersionPoint point) {
  const Backend& backend = job.get_backend();
  const store::ObjectId object = get_versions_object(job, point);
  if (backend.store.read_object({.object = object}).exists) return;
  const merge::Settings& settings = job.get_parameters().settings;
  PoolVersions versions{{settings.metadata_pool, backend.cluster.query_pg_versions(settings.metadata_pool)}};
  for (const store::PoolId pool : settings.data_pools)
    versions[pool] = backend.cluster.query_pg_versions(pool);
  backend.store.write_object(
      {.object = object, .require_absent = true, .replace_data = engine::encode_record(versions)});
}

std::optional<std::string> find_outside_write(const RecoveryJob& job, VersionPoint first_point) {
  const Backend& backend = job.get_backend();
  const std::vector<VersionPoint> points = list_current_points(job);
  for (const VersionPoint point : points) {
    if (point < first_point) break;
    const store::ReadResult stored =
        backend.store.read_object({.object = get_versions_object(job, point), .data = store::ByteRange{}});
    if (!stored.exists) continue;
    const auto versions = engine::decode_record<PoolVersions>(stored.data);
    if (!versions) return "its record of the PG versions is corrupt";
    for (const auto& [pool, recorded] : *versions) {
      const auto change = compare_pg_versions(pool, recorded, backend.cluster.query_pg_versions(pool));
      if (!change) continue;
      // Another process may have started the job's own writes during the comparison.
      if (list_current_points(job) != points) break;
      return fmt::format("{} since {}", *change, kPointDescriptions.at(static_cast<size_t>(point)));
    }
    break;
  }
  return std::nullopt;
}

}  // namespace nsrebuild::job
