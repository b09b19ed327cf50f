#include "store/pg_stats.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <numeric>

#include "store/ceph_json.h"
#include "store/placement.h"

namespace nsrebuild::store {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxQueryThreadCount = 32;

PgCounters parse_counters(const Json& pg) {
  const std::string state = pg.at("state");
  const auto get_sum = [&](const char* name) { return pg.at("stat_sum").at(name).get<int64_t>(); };
  const int64_t object_count =
      get_sum("num_objects") - get_sum("num_object_clones") - get_sum("num_whiteouts");
  return {.is_uncertain = pg.at("stats_invalid").get<bool>() || get_sum("num_objects_unfound") > 0 ||
                          object_count < 0 || get_sum("num_whiteouts") < 0 || state == "unknown" ||
                          state.find("stale") != std::string::npos,
          .object_count = static_cast<uint64_t>(object_count),
          .whiteout_count = static_cast<uint64_t>(get_sum("num_whiteouts")),
          .write_count = static_cast<uint64_t>(get_sum("num_write")),
          .repair_count = static_cast<uint64_t>(get_sum("num_objects_repaired"))};
}

// A scrub without errors sets last_clean_scrub_stamp to its own stamp. The stamps have one format and zone.
PgStats parse_pg_stats(const Json& pg) {
  const std::string deep_stamp = pg.at("last_deep_scrub_stamp");
  const std::string clean_stamp = pg.at("last_clean_scrub_stamp");
  const std::string last_stamp = std::max(deep_stamp, pg.at("last_scrub_stamp").get<std::string>());
  const std::string pg_id = pg.at("pgid");
  const Json& epoch = pg.at("reported_epoch");  // A string in some releases.
  // A PG whose primary has not reported has made-up stamps.
  return {
      .pg_id = pg_id,
      .pg_index = static_cast<uint32_t>(std::stoul(pg_id.substr(pg_id.find('.') + 1), nullptr, 16)),
      .state = pg.at("state"),
      .unfound_object_count = pg.at("stat_sum").at("num_objects_unfound"),
      .has_last_scrub_failed = clean_stamp < last_stamp,
      .is_last_scrub_deep = deep_stamp == last_stamp && pg.at("state") != "unknown",
      .counters = parse_counters(pg),
      .reported_epoch = epoch.is_string() ? std::stoull(epoch.get<std::string>()) : epoch.get<uint64_t>()};
}

}  // namespace

std::optional<std::vector<PgStats>> query_primary_stats(RadosClient& client, PoolId pool,
                                                        std::span<const uint32_t> pg_indexes) {
  std::vector<PgStats> pgs(pg_indexes.size());
  std::atomic<bool> is_permitted = true;
  const auto query_pg = [&](size_t index) {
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
    Json reply = parse_ceph_json(output.to_str());
    Json& info = reply.at("info");
    info.at("stats")["pgid"] = pg_id;
    pgs[index] = parse_pg_stats(info.at("stats"));
    pgs[index].interval = {info.at("history").at("same_interval_since"), reply.at("epoch")};
  };
  run_commands_concurrently(pgs.size(), query_pg, kMaxQueryThreadCount);
  std::erase_if(pgs, [](const PgStats& pg) { return pg.pg_id.empty(); });
  return is_permitted ? std::optional(std::move(pgs)) : std::nullopt;
}

std::optional<std::vector<PgStats>> query_pg_stats(RadosClient& client, PoolId pool,
                                                   bool waits_for_overdue_reply) {
  const Json manager =
      parse_ceph_json(client.run_monitor_command({{"prefix", "mgr stat"}, {"format", "json"}}));
  if (!manager.at("available").get<bool>()) return std::nullopt;
  const std::optional<CommandReply> listing = client.run_manager_command(
      {{"prefix", "pg ls"}, {"pool", pool}, {"format", "json"}}, waits_for_overdue_reply);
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

// ceph-mgr gives its own mgr_stats_period to the OSDs, and only it knows one from its ceph.conf. Its commands
// show a report only after its next tick.
std::chrono::seconds query_statistics_period(RadosClient& client) {
  const std::string name = client.run_monitor_query({{"prefix", "mgr stat"}}).value("active_name", "");
  const auto query_period = [&](const char* key, std::chrono::seconds default_period) {
    if (name.empty()) return default_period;
    const std::optional<CommandReply> reply =
        client.run_manager_command({{"prefix", "config show"}, {"who", "mgr." + name}, {"key", key}},
                                   /*waits_for_overdue_reply=*/false);
    uint32_t seconds = 0;
    if (!reply || reply->result != 0 || !absl::SimpleAtoi(reply->output, &seconds)) return default_period;
    return std::max(std::chrono::seconds(seconds), default_period);
  };
  constexpr std::chrono::seconds kDefaultTickPeriod{2};
  return query_period("mgr_stats_period", kDefaultStatisticsPeriod) +
         query_period("mgr_tick_period", kDefaultTickPeriod);
}

PoolCounters query_pg_counters(RadosClient& client, const PoolInfo& pool,
                               std::span<const uint32_t> pg_indexes) {
  std::vector<uint32_t> all_indexes(pg_indexes.empty() ? pool.pg_count : 0);
  std::iota(all_indexes.begin(), all_indexes.end(), 0);
  if (pg_indexes.empty()) pg_indexes = all_indexes;
  const bool prefers_primaries = pg_indexes.size() <= kMaxPreferredQueryCount;
  std::optional<std::vector<PgStats>> pgs;
  PoolCounters counters;
  if (prefers_primaries) pgs = query_primary_stats(client, pool.id, pg_indexes);
  if (!pgs) {
    pgs = query_pg_stats(client, pool.id, /*waits_for_overdue_reply=*/false);
    counters.is_current = !pgs;
  }
  if (!pgs && !prefers_primaries) pgs = query_primary_stats(client, pool.id, pg_indexes);
  for (const PgStats& pg : pgs.value_or(std::vector<PgStats>())) {
    if (!std::ranges::binary_search(pg_indexes, pg.pg_index)) continue;
    counters.pgs[pg.pg_index] = pg.counters;
    if (!counters.is_current) counters.reported_epochs[pg.pg_index] = pg.reported_epoch;
  }
  return counters;
}

}  // namespace nsrebuild::store
