#include "scan/pg_survey.h"

#include <fmt/format.h>

#include <atomic>

#include "base/shortcuts.h"
#include "engine/concurrency.h"
#include "store/placement.h"

namespace nsrebuild::scan {
namespace {

constexpr char kFunction[] = "survey_pgs";
// One process asks fewer PGs in about the time of a stage's barrier.
constexpr size_t kMinDistributedPgCount = 256;

// For some PGs of one pool.
struct Query {
  store::PrimaryQuery primaries;
  bool reads_versions = false;
  NSREBUILD_FIELDS(primaries, reads_versions)
};

struct Reply {
  store::PoolId pool = -1;
  std::map<uint32_t, uint64_t> versions;  // By PG index.
  store::PrimaryReport report;
  NSREBUILD_FIELDS(pool, versions, report)
};

// A version waits until its PG is active, so the statistics follow it.
Reply run_query(store::Cluster& cluster, const Query& query) {
  const store::PrimaryQuery& pgs = query.primaries;
  Reply reply{pgs.pool};
  if (query.reads_versions) {
    for (auto index = pgs.pg_indexes.begin();
         const uint64_t version : cluster.read_pg_versions({pgs.pool, pgs.pg_count, pgs.pg_indexes}))
      reply.versions[*index++] = version;
  }
  reply.report = cluster.query_primaries(pgs);
  return reply;
}

// `queries` has the same pools as the result.
std::map<store::PoolId, Reply> merge_replies(const std::map<store::PoolId, Query>& queries,
                                             const engine::StageResult& result) {
  std::map<store::PoolId, Reply> totals;
  for (const auto& [pool, query] : queries) totals[pool] = {.pool = pool, .report = {.has_statistics = true}};
  for (const auto& [encoded, unused] : result.maxima) {
    auto reply = deserialize<Reply>(encoded);
    Reply& total = totals.at(reply.pool);
    total.versions.merge(reply.versions);
    total.report.has_statistics &= reply.report.has_statistics;
    total.report.counters.merge(reply.report.counters);
    total.report.intervals.merge(reply.report.intervals);
    total.report.inconsistent_pg_ids.merge(reply.report.inconsistent_pg_ids);
  }
  return totals;
}

// The job's placement may be outdated, which only makes some requests remote.
std::vector<engine::TaskSpec> make_host_tasks(const store::OsdPlacement& placement,
                                              const std::map<store::PoolId, Query>& queries) {
  std::map<std::string_view, std::map<store::PoolId, Query>> host_queries;
  for (const auto& [pool, query] : queries) {
    Query empty_query = query;
    empty_query.primaries.pg_indexes.clear();
    for (const uint32_t index : query.primaries.pg_indexes) {
      const uint32_t position = store::compute_pg_range(index, query.primaries.pg_count).first;
      auto& pool_queries = host_queries[placement.find_primary_host(pool, position)];
      pool_queries.try_emplace(pool, empty_query).first->second.primaries.pg_indexes.push_back(index);
    }
  }
  std::vector<engine::TaskSpec> tasks;
  tasks.reserve(host_queries.size());
  for (const auto& [host, pool_queries] : host_queries) {
    tasks.push_back(
        {serialize(pool_queries), {0, 0}, std::string(host), fmt::format("the PGs on host '{}'", host)});
  }
  return tasks;
}

// The tasks wait for the OSD map of `osd_map_epoch`.
std::map<store::PoolId, Reply> run_survey_stage(engine::Coordinator& coordinator, engine::Runtime& runtime,
                                                const std::map<store::PoolId, Query>& queries,
                                                uint64_t osd_map_epoch, const std::string& progress_label) {
  return merge_replies(
      queries, coordinator.run_stage({.name = fmt::format("{}.{:016x}", kFunction, runtime.generate_random()),
                                      .function = kFunction,
                                      .progress_label = progress_label,
                                      .parameters = serialize(osd_map_epoch),
                                      .tasks = make_host_tasks(coordinator.get_placement(), queries)}));
}

// Returns a query for the statistics of all PGs of each of `pools`.
std::map<store::PoolId, Query> make_queries(store::Cluster& cluster, const std::set<store::PoolId>& pools) {
  const std::vector<store::PoolInfo> infos = cluster.list_pools();
  std::map<store::PoolId, Query> queries;
  for (const store::PoolId pool : pools) {
    const auto info = std::ranges::find(infos, pool, &store::PoolInfo::id);
    const uint32_t pg_count = (info != infos.end() ? *info : cluster.get_pool(pool)).pg_count;
    queries[pool].primaries = {pool, pg_count, store::list_pg_indices_by_position(pg_count), true};
  }
  return queries;
}

}  // namespace

std::set<store::PoolId> list_filesystem_pools(const evidence::Settings& settings) {
  std::set<store::PoolId> pools(settings.data_pools.begin(), settings.data_pools.end());
  pools.insert(settings.metadata_pool);
  return pools;
}

bool is_survey_distributed(size_t pg_count, size_t host_count) {
  return are_shortcuts_enabled() && pg_count >= kMinDistributedPgCount && host_count > 1;
}

// Each reply is the name of a maximum, and so reaches the coordinator in its task's commit. A dataset would
// cost a merge stage, or a read from every host.
void register_survey_task(engine::TaskRegistry& registry, store::Cluster& cluster) {
  const auto known_epoch = std::make_shared<std::atomic<uint64_t>>();
  registry[kFunction] = [&cluster, known_epoch](engine::TaskContext& context) {
    if (*known_epoch < deserialize<uint64_t>(context.get_stage_parameters()))
      *known_epoch = cluster.wait_for_latest_osd_map();
    for (const auto& [pool, query] :
         deserialize<std::map<store::PoolId, Query>>(context.get_task_parameters()))
      context.raise_maximum(serialize(run_query(cluster, query)), 1);
  };
}

PgSurveyor::PgSurveyor(engine::Coordinator& coordinator, store::Cluster& cluster, engine::Runtime& runtime,
                       std::set<store::PoolId> pools, std::string progress_label)
    : coordinator_(coordinator),
      cluster_(cluster),
      runtime_(runtime),
      pools_(std::move(pools)),
      progress_label_(std::move(progress_label)) {
  const store::OsdPlacement& placement = coordinator.get_placement();
  size_t pg_count = 0;
  for (const store::PoolId pool : pools_) pg_count += placement.count_pgs(pool);
  std::set<std::string_view> hosts(placement.osd_hosts.begin(), placement.osd_hosts.end());
  hosts.erase("");
  is_distributed_ = is_survey_distributed(pg_count, hosts.size());
}

PoolSurveys PgSurveyor::survey_pools(const std::set<store::PoolId>& versioned_pools) const {
  const uint64_t epoch = cluster_.wait_for_latest_osd_map();
  std::map<store::PoolId, Query> queries = make_queries(cluster_, pools_);
  for (auto& [pool, query] : queries) {
    query.reads_versions = versioned_pools.contains(pool);
    query.primaries.reads_statistics =
        is_distributed_ || query.primaries.pg_count <= store::kMaxPreferredQueryCount;
  }
  std::map<store::PoolId, Reply> replies;
  if (is_distributed_) {
    // The caller goes on with the placements, whose mapping takes as long as the stage after a new OSD map.
    const auto mapping = coordinator_.start_branch([this](engine::Coordinator& /*branch*/) {
      for (const store::PoolId pool : pools_) cluster_.list_pg_placements(pool);
    });
    replies = run_survey_stage(coordinator_, runtime_, queries, epoch, progress_label_);
    mapping->join();
  }
  return engine::map_concurrently(runtime_, pools_, [&](store::PoolId pool) {
    const Reply reply = is_distributed_ ? replies.at(pool) : run_query(cluster_, queries.at(pool));
    PoolSurvey survey{epoch};
    for (const auto& [index, version] : reply.versions) survey.versions.push_back(version);
    survey.counters = reply.report.has_statistics ? store::PoolCounters{reply.report.counters}
                                                  : cluster_.query_pg_counters(pool, {});
    for (const auto& [index, interval] : reply.report.intervals) {
      if (interval.reply_epoch >= epoch) survey.interval_epochs[index] = interval.first_epoch;
    }
    return survey;
  });
}

std::map<store::PoolId, std::set<std::string>> PgSurveyor::list_inconsistent_pgs() const {
  if (!is_distributed_)
    return engine::map_concurrently(
        runtime_, pools_, [&](store::PoolId pool) { return cluster_.list_inconsistent_pgs(pool, {}); });
  std::map<store::PoolId, Query> queries = make_queries(cluster_, pools_);
  for (auto& [pool, query] : queries) query.primaries.reads_scrub_results = true;
  std::map<store::PoolId, Reply> replies =
      run_survey_stage(coordinator_, runtime_, queries, 0, progress_label_);
  return engine::map_concurrently(runtime_, pools_, [&](store::PoolId pool) {
    store::PrimaryReport& report = replies.at(pool).report;
    const bool is_complete = report.counters.size() == queries.at(pool).primaries.pg_count;
    report.inconsistent_pg_ids.merge(
        cluster_.list_reported_inconsistent_pgs(pool, /*queries_manager=*/!is_complete));
    return report.inconsistent_pg_ids;
  });
}

}  // namespace nsrebuild::scan
