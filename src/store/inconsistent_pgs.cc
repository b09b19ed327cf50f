// No source is complete. The monitors learn a PG's state from ceph-mgr, some seconds late. A primary
// discards the results of its last scrub when the PG's OSDs change, and a new primary reports a clean state.
// The scrub stamps show an error only until the next shallow scrub.
#include "store/inconsistent_pgs.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cerrno>
#include <deque>

#include "store/ceph_json.h"
#include "store/pg_stats.h"
#include "store/placement.h"
#include "store/rados_operation.h"

namespace nsrebuild::store {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxPendingCount = 1024;

struct PendingQuery {
  uint32_t pg_index = 0;
  std::vector<librados::inconsistent_obj_t> objects;
  uint32_t interval = 0;
  AsyncCompletion completion;
};

// The details end at mon_health_max_detail.
std::set<std::string> query_monitors(RadosClient& client, PoolId pool) {
  const Json health = parse_ceph_json(
      client.run_monitor_command({{"prefix", "health"}, {"detail", "detail"}, {"format", "json"}}));
  std::set<std::string> pg_ids;
  if (!health.at("checks").contains("PG_DAMAGED")) return pg_ids;
  const Json& check = health.at("checks").at("PG_DAMAGED");
  for (const Json& detail : check.at("detail")) {
    // For example "pg 2.1f is active+clean+inconsistent, acting [0,1,2]".
    const std::vector<std::string> words =
        absl::StrSplit(detail.at("message").get<std::string>(), absl::ByAnyChar(" +,"));
    if (std::ranges::count(words, "inconsistent") > 0 && words.at(1).starts_with(fmt::format("{}.", pool)))
      pg_ids.insert(words[1]);
  }
  return pg_ids;
}

std::set<std::string> query_scrub_results(RadosClient& client, PoolId pool, uint32_t pg_count,
                                          std::span<const uint32_t> pg_indexes) {
  librados::IoCtx& io_context = client.get_io_context(pool, "");
  std::set<std::string> pg_ids;
  std::deque<PendingQuery> pending;
  for (uint32_t next_index = 0; next_index < pg_indexes.size() || !pending.empty(); pending.pop_front()) {
    for (; next_index < pg_indexes.size() && pending.size() < kMaxPendingCount; ++next_index) {
      PendingQuery& query = pending.emplace_back();
      query.pg_index = pg_indexes[next_index];
      librados::PlacementGroup pg;
      pg.parse(format_pg_id(pool, query.pg_index).c_str());
      query.completion.start_operation(io_context, [&](librados::AioCompletion* completion) {
        return client.get_rados().get_inconsistent_objects(pg, {}, 1, completion, &query.objects,
                                                           &query.interval);
      });
    }
    PendingQuery& query = pending.front();
    const std::string pg_id = format_pg_id(pool, query.pg_index);
    // ENOENT: the primary has no scrub results. A PG that does not answer must not stop writes to the others.
    const int error_number = query.completion.wait_for_result();
    if (error_number != 0 && error_number != ENOENT && error_number != ETIMEDOUT) {
      client.throw_osd_error(error_number, "read", "the scrub results of PG " + pg_id, pool,
                             compute_pg_range(query.pg_index, pg_count).first);
    }
    if (!query.objects.empty()) pg_ids.insert(pg_id);
  }
  return pg_ids;
}

// Adds the PGs that ceph-mgr reports as inconsistent, and removes those whose last scrub was deep and clean.
void apply_manager_stats(RadosClient& client, PoolId pool, std::set<std::string>& pg_ids) {
  for (const PgStats& pg : query_pg_stats(client, pool).value_or(std::vector<PgStats>())) {
    if (pg.is_inconsistent()) {
      pg_ids.insert(pg.pg_id);
    } else if (pg.is_last_scrub_deep) {
      pg_ids.erase(pg.pg_id);
    }
  }
}

}  // namespace

std::set<std::string> list_inconsistent_pgs(RadosClient& client, const PoolInfo& pool,
                                            std::set<std::string> pg_ids) {
  apply_manager_stats(client, pool.id, pg_ids);
  pg_ids.merge(query_monitors(client, pool.id));
  pg_ids.merge(
      query_scrub_results(client, pool.id, pool.pg_count, list_pg_indices_by_position(pool.pg_count)));
  return pg_ids;
}

std::set<std::string> list_reported_inconsistent_pgs(RadosClient& client, PoolId pool, bool queries_manager) {
  std::set<std::string> pg_ids;
  if (queries_manager) apply_manager_stats(client, pool, pg_ids);
  pg_ids.merge(query_monitors(client, pool));
  return pg_ids;
}

PrimaryReport query_primaries(RadosClient& client, const PrimaryQuery& query) {
  PrimaryReport report;
  if (query.reads_scrub_results)
    report.inconsistent_pg_ids = query_scrub_results(client, query.pool, query.pg_count, query.pg_indexes);
  if (!query.reads_statistics) return report;
  std::optional<std::vector<PgStats>> pgs;
  try {
    pgs = query_primary_stats(client, query.pool, query.pg_indexes);
  } catch (const StoreError& error) {
    // As for the scrub results. ceph-mgr has the last state of such a PG.
    if (!query.reads_scrub_results || error.get_error_number() != ETIMEDOUT) throw;
  }
  if (!pgs) return report;
  report.has_statistics = true;
  for (const PgStats& pg : *pgs) {
    report.counters[pg.pg_index] = pg.counters;
    report.intervals[pg.pg_index] = pg.interval;
    if (pg.is_inconsistent()) report.inconsistent_pg_ids.insert(pg.pg_id);
  }
  return report;
}

}  // namespace nsrebuild::store
