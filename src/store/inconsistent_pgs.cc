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

std::set<std::string> query_primaries(RadosClient& client, const PoolInfo& pool) {
  librados::IoCtx& io_context = client.get_io_context(pool.id, "");
  std::set<std::string> pg_ids;
  std::deque<PendingQuery> pending;
  for (uint32_t next_index = 0; next_index < pool.pg_count || !pending.empty(); pending.pop_front()) {
    for (; next_index < pool.pg_count && pending.size() < kMaxPendingCount; ++next_index) {
      PendingQuery& query = pending.emplace_back();
      query.pg_index = next_index;
      librados::PlacementGroup pg;
      pg.parse(format_pg_id(pool.id, next_index).c_str());
      query.completion.start_operation(io_context, [&](librados::AioCompletion* completion) {
        return client.get_rados().get_inconsistent_objects(pg, {}, 1, completion, &query.objects,
                                                           &query.interval);
      });
    }
    PendingQuery& query = pending.front();
    const std::string pg_id = format_pg_id(pool.id, query.pg_index);
    // ENOENT: the primary has no scrub results. A PG that does not answer must not stop writes to the others.
    const int error_number = query.completion.wait_for_result();
    if (error_number != 0 && error_number != ENOENT && error_number != ETIMEDOUT) {
      client.throw_osd_error(error_number, "read", "the scrub results of PG " + pg_id, pool.id,
                             compute_pg_range(query.pg_index, pool.pg_count).first);
    }
    if (!query.objects.empty()) pg_ids.insert(pg_id);
  }
  return pg_ids;
}

}  // namespace

std::set<std::string> list_inconsistent_pgs(RadosClient& client, const PoolInfo& pool,
                                            std::set<std::string> pg_ids) {
  for (const PgStats& pg : query_pg_stats(client, pool.id).value_or(std::vector<PgStats>())) {
    if (pg.has_last_scrub_failed || pg.state.find("inconsistent") != std::string::npos) {
      pg_ids.insert(pg.pg_id);
    } else if (pg.is_last_scrub_deep) {
      pg_ids.erase(pg.pg_id);
    }
  }
  pg_ids.merge(query_monitors(client, pool.id));
  pg_ids.merge(query_primaries(client, pool));
  return pg_ids;
}

}  // namespace nsrebuild::store
