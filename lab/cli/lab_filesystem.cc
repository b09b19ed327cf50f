#include "lab/cli/lab_filesystem.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>

#include "store/placement.h"

namespace nsrebuild::lab {
namespace {

const ConnectionOptions& get_lab_options(const ConnectionOptions& options) {
  require_lab_cluster(options);
  return options;
}

// The lab's bulk operations saturate the OSDs on purpose.
store::RadosConnection connect_without_backoff(ConnectionOptions options) {
  options.target_latency = {};
  options.operation_timeout = std::chrono::hours(1);  // 1,000 shards queue at the slowest OSD for minutes.
  return store::connect_to_rados(options);
}

}  // namespace

LabFilesystem::LabFilesystem(const ConnectionOptions& options, const std::string& name)
    : monitor_(get_lab_options(options)),
      connection_(connect_without_backoff(options)),
      info_(connection_.cluster->get_filesystem(name)) {}

Shard LabFilesystem::add_placement(Shard shard) {
  if (shard.count == 1) return shard;
  std::map<store::PoolId, std::map<uint32_t, int32_t>> primaries;  // By the last position of each PG.
  for (const store::PoolId pool : {info_.metadata_pool, info_.data_pools.front()}) {
    for (const store::PgPlacement& pg : connection_.cluster->list_pg_placements(pool))
      primaries[pool][pg.range.last] = pg.primary_osd;
  }
  shard.find_primary_osd = [primaries = std::move(primaries)](const store::ObjectId& object) {
    return primaries.at(object.pool)
        .lower_bound(store::compute_position(object.rados_namespace, object.name))
        ->second;
  };
  return shard;
}

void LabFilesystem::fail_filesystem() {
  if (info_.joinable || !info_.up_ranks.empty()) {
    monitor_.run_command({{"prefix", "fs fail"}, {"fs_name", info_.name}, {"yes_i_really_mean_it", true}});
  }
  connection_.cluster->wait_for_latest_osd_map();  // It blocklists the MDS daemons.
}

std::string LabFilesystem::get_key() const { return fmt::format("nsrebuild/parameters/v1/{}/", info_.id); }

LabFilesystem::StoredParameters LabFilesystem::load_parameters() {
  const nlohmann::json values = monitor_.run_command({{"prefix", "config-key dump"}, {"key", get_key()}});
  if (!values.contains(get_key())) {
    throw Error(
        fmt::format("filesystem '{}' has no generated namespace: run `nsrebuild-lab generate`", info_.name),
        ExitCode::kRefused);
  }
  return deserialize<StoredParameters>(boost::algorithm::unhex(values.at(get_key()).get<std::string>()));
}

NamespaceParameters LabFilesystem::load_namespace_parameters() { return load_parameters().first; }

std::optional<DamageParameters> LabFilesystem::load_damage_parameters() { return load_parameters().second; }

void LabFilesystem::store_parameters(const NamespaceParameters& parameters,
                                     const std::optional<DamageParameters>& damage) {
  const std::string value = boost::algorithm::hex_lower(serialize(StoredParameters{parameters, damage}));
  monitor_.run_command({{"prefix", "config-key set"}, {"key", get_key()}, {"val", value}});
}

}  // namespace nsrebuild::lab
