#include "store/pg_stats.h"

#include "store/ceph_json.h"

namespace nsrebuild::store {
namespace {

using Json = nlohmann::json;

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
          .is_last_scrub_deep = deep_stamp == last_stamp && pg.at("state") != "unknown"};
}

}  // namespace

std::optional<std::vector<PgStats>> query_pg_stats(RadosClient& client, PoolId pool) {
  const Json manager =
      parse_ceph_json(client.run_monitor_command({{"prefix", "mgr stat"}, {"format", "json"}}));
  if (!manager.at("available").get<bool>()) return std::nullopt;
  librados::bufferlist output;
  std::string status;
  const Json command{{"prefix", "pg ls"}, {"pool", pool}, {"format", "json"}};
  // The result of a timeout can be positive.
  if (client.get_rados().mgr_command(command.dump(), {}, &output, &status) != 0) return std::nullopt;
  // Each PG is discarded once it is parsed, because it has over 100 fields.
  std::vector<PgStats> pgs;
  const Json reply =
      parse_ceph_json(output.to_str(), [&](int /*depth*/, Json::parse_event_t event, Json& value) {
        if (event != Json::parse_event_t::object_end || !value.contains("pgid")) return true;
        pgs.push_back(parse_pg_stats(value));
        return false;
      });
  return reply.value("pg_ready", false) ? std::optional(std::move(pgs)) : std::nullopt;
}

}  // namespace nsrebuild::store
