#include "store/pg_stats.h"

#include <fmt/format.h>

#include "store/ceph_json.h"
#include "store/placement.h"

namespace nsrebuild::store {
namespace {

using Json = nlohmann::json;

std::optional<uint64_t> parse_head_count(const Json& pg) {
  const std::string state = pg.at("state");
  if (pg.value("stats_invalid", true) || state == "unknown" || state.find("stale") != std::string::npos)
    return std::nullopt;
  const Json& sums = pg.at("stat_sum");
  return std::max<int64_t>(
      sums.at("num_objects").get<int64_t>() - sums.at("num_object_clones").get<int64_t>(), 0);
}

// A scrub without errors sets last_clean_scrub_stamp to its own stamp. The stamps have one format and zone.
PgStats parse_pg_stats(const Json& pg) {
  const std::string deep_stamp = pg.at("last_deep_scrub_stamp");
  const std::string clean_stamp = pg.at("last_clean_scrub_stamp");
  const std::string last_stamp = std::max(deep_stamp, pg.at("last_scrub_stamp").get<std::string>());
  // A PG whose primary has not reported has made-up stamps.
  return {.pg_id = pg.at("pgid"),
          .state = pg.at("state"),
          .unfound_object_count = pg.at("stat_sum").at("num_objects_unfound"),
          .has_last_scrub_failed = clean_stamp < last_stamp,
          .is_last_scrub_deep = deep_stamp == last_stamp && pg.at("state") != "unknown",
          .head_count = parse_head_count(pg)};
}

}  // namespace

std::optional<std::vector<PgStats>> query_pg_stats(RadosClient& client, PoolId pool) {
  const Json manager =
      parse_ceph_json(client.run_monitor_command({{"prefix", "mgr stat"}, {"format", "json"}}));
  if (!manager.at("available").get<bool>()) return std::nullopt;
  const std::optional<CommandReply> listing =
      client.run_manager_command({{"prefix", "pg ls"}, {"pool", pool}, {"format", "json"}});
  if (!listing || listing->result != 0) return std::nullopt;
  // Each PG is discarded once it is parsed, because it has over 100 fields.
  std::vector<PgStats> pgs;
  const Json reply =
      parse_ceph_json(listing->output, [&](int /*depth*/, Json::parse_event_t event, Json& value) {
        if (event != Json::parse_event_t::object_end || !value.contains("pgid")) return true;
        pgs.push_back(parse_pg_stats(value));
        return false;
      });
  return reply.value("pg_ready", false) ? std::optional(std::move(pgs)) : std::nullopt;
}

std::optional<std::vector<PgStats>> query_primary_pg_stats(RadosClient& client, PoolId pool,
                                                           std::span<const uint32_t> pg_indexes) {
  std::vector<PgStats> pgs(pg_indexes.size());
  std::atomic<bool> is_permitted = true;
  run_commands_concurrently(pgs.size(), [&](size_t index) {
    if (!is_permitted) return;
    const std::string pg_id = format_pg_id(pool, pg_indexes[index]);
    const Json command{{"prefix", "query"}, {"pgid", pg_id}, {"format", "json"}};
    librados::bufferlist output;
    const int result = client.get_rados().pg_command(pg_id.c_str(), command.dump(), {}, &output, nullptr);
    if (result == -EPERM || result == -EACCES) is_permitted = false;
    if (result == -ETIMEDOUT) {
      throw StoreError(fmt::format("PG {} did not answer a query of its statistics", pg_id), ETIMEDOUT);
    }
    if (result != 0) return;
    Json stats = parse_ceph_json(output.to_str()).at("info").at("stats");
    stats["pgid"] = pg_id;
    pgs[index] = parse_pg_stats(stats);
  });
  std::erase_if(pgs, [](const PgStats& pg) { return pg.pg_id.empty(); });
  return is_permitted ? std::optional(std::move(pgs)) : std::nullopt;
}

}  // namespace nsrebuild::store
