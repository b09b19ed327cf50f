#include "store/pool_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cerrno>

#include "store/ceph_json.h"

namespace nsrebuild::store {
namespace {

using Json = nlohmann::json;

Json query_pools(RadosClient& client) {
  return client.run_monitor_query({{"prefix", "osd pool ls"}, {"detail", "detail"}});
}

PoolInfo parse_pool(const Json& pool) {
  constexpr int kErasureCodedType = 3;
  const Json& applications = pool.at("application_metadata");
  const Json cephfs_tags = applications.value("cephfs", Json::object());
  return {.id = pool.at("pool_id"),
          .name = pool.at("pool_name"),
          .size = pool.at("size"),
          .min_size = pool.at("min_size"),
          .crush_rule = pool.at("crush_rule"),
          .erasure_coded = pool.at("type") == kErasureCodedType,
          .snap_seq = pool.at("snap_seq"),
          .pg_count = pool.at("pg_num"),
          .has_cache_tier = pool.at("read_tier") >= 0,
          .applications = pool.at("application_metadata"),
          .has_merged_pgs = pool.at("last_pg_merge_meta").at("ready_epoch") != 0,
          .may_hold_file_data =
              applications.empty() || (applications.contains("cephfs") && !cephfs_tags.contains("metadata")),
          .data_filesystem_name = cephfs_tags.value("data", "")};
}

Json query_crush_rule(RadosClient& client, const PoolInfo& pool) {
  return find_element(client.run_monitor_query({{"prefix", "osd crush rule dump"}}), "rule_id",
                      pool.crush_rule);
}

uint32_t count_rule_osds(RadosClient& client, const Json& rule) {
  std::set<int32_t> osds;
  for (const Json& step : rule.at("steps")) {
    if (step.at("op") != "take") continue;
    osds.merge(client.run_monitor_query({{"prefix", "osd ls-tree"}, {"name", step.at("item_name")}})
                   .get<std::set<int32_t>>());
  }
  return osds.size();
}

// A metadata pool's rule often selects a few SSDs, and an OSD activates no PG beyond its hard limit.
void create_pool(RadosClient& client, const std::string& name, const PoolInfo& model, uint32_t pg_count) {
  constexpr uint32_t kMaxPgReplicasPerOsd = 48;
  const Json rule = query_crush_rule(client, model);
  const uint32_t max_pg_count = count_rule_osds(client, rule) * kMaxPgReplicasPerOsd / model.size;
  for (pg_count = std::min(pg_count, std::bit_floor(std::max(max_pg_count, 1U)));; pg_count /= 2) {
    try {
      client.run_monitor_command({{"prefix", "osd pool create"},
                                  {"pool", name},
                                  {"pg_num", pg_count},
                                  {"pgp_num", pg_count},
                                  {"pool_type", "replicated"},
                                  {"rule", rule.at("rule_name")},
                                  {"size", model.size},
                                  {"autoscale_mode", "off"}});
      return;
    } catch (const StoreError& error) {
      // ERANGE: the pool would exceed mon_max_pg_per_osd.
      if (error.get_error_number() != ERANGE || pg_count == 1) throw;
    }
  }
}

}  // namespace

std::vector<PoolInfo> list_pools(RadosClient& client) {
  std::vector<PoolInfo> pools;
  for (const Json& pool : query_pools(client)) pools.push_back(parse_pool(pool));
  return pools;
}

// The monitors reject an erasure-coded pool with a replicated rule, but only after they have checked the
// limit.
void probe_pg_limit(RadosClient& client, const std::string& name, const PoolInfo& model) {
  constexpr int kReplicatedType = 1;
  const Json rule = query_crush_rule(client, model);
  // They would create a missing default profile.
  const Json profiles = client.run_monitor_query({{"prefix", "osd erasure-code-profile ls"}});
  if (rule.at("type") != kReplicatedType || std::ranges::count(profiles, Json("default")) == 0) return;
  try {
    client.run_monitor_command({{"prefix", "osd pool create"},
                                {"pool", name},
                                {"pg_num", 1},
                                {"pgp_num", 1},
                                {"pool_type", "erasure"},
                                {"erasure_code_profile", "default"},
                                {"rule", rule.at("rule_name")}});
  } catch (const StoreError& error) {
    if (error.get_error_number() == ETIMEDOUT) throw;
    if (error.get_error_number() != ERANGE) return;
    throw Error(fmt::format("mon_max_pg_per_osd leaves no PG for the state pool '{}'; raise it, or name an "
                            "existing pool with --state-pool",
                            name),
                ExitCode::kRefused);
  }
}

std::pair<PoolInfo, bool> create_pool_like(RadosClient& client, Cluster& cluster, const std::string& name,
                                           const PoolInfo& model, uint32_t pg_count) {
  Json pool = find_element(query_pools(client), "pool_name", name);
  // Any other pool is the operator's, and may have objects of another application.
  const bool is_own = pool.is_null() || name.starts_with(fmt::format("{}.", kPoolApplication));
  if (pool.is_null()) {
    create_pool(client, name, model, pg_count);
    pool = find_element(query_pools(client), "pool_name", name);
  }
  PoolInfo info = parse_pool(pool);
  // The application tag is set last, so a pool without one is completed after an interrupted call.
  if (!is_own || !pool.at("application_metadata").empty()) return {info, false};
  const bool may_change_size = pool.value("flags_names", "").find("nosizechange") == std::string::npos;
  const auto set_variable = [&](const char* variable, int32_t value) {
    client.run_monitor_command(
        {{"prefix", "osd pool set"}, {"pool", name}, {"var", variable}, {"val", std::to_string(value)}});
    info = cluster.get_pool(info.id);
  };
  // In degraded stretch mode, the monitors halve the size of a new pool.
  if (may_change_size && info.size < model.size && pool.value("peering_crush_bucket_count", 0) > 0)
    set_variable("size", model.size);
  if (may_change_size && info.min_size != model.min_size && info.size == model.size)
    set_variable("min_size", model.min_size);
  client.run_monitor_command(
      {{"prefix", "osd pool application enable"}, {"pool", name}, {"app", kPoolApplication}});
  return {info, true};
}

}  // namespace nsrebuild::store
