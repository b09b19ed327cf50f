// Asks the primary of each PG of some pools for its version, counters or scrub errors. On a large cluster, a
// task on each host asks that host's OSDs. journal/pg-survey.md has the reasons.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "engine/job.h"
#include "evidence/settings.h"
#include "store/cluster.h"

namespace nsrebuild::scan {

struct PoolSurvey {
  uint64_t osd_map_epoch = 0;                   // Each version is from an OSD that had at least this map.
  std::vector<uint64_t> versions;               // By PG index. Empty unless they were requested.
  std::optional<store::PoolCounters> counters;  // As from Cluster::query_pg_counters.
  // By PG index, the first epoch of its interval in the map of `osd_map_epoch` or a later one, if it is
  // known.
  std::map<uint32_t, uint32_t> interval_epochs;
};

using PoolSurveys = std::map<store::PoolId, PoolSurvey>;

std::set<store::PoolId> list_filesystem_pools(const evidence::Settings& settings);

// Whether the PGs of a filesystem are asked by tasks. `host_count` counts the hosts of their primaries.
bool is_survey_distributed(size_t pg_count, size_t host_count);

void register_survey_task(engine::TaskRegistry& registry, store::Cluster& cluster);

// Each result is from after the call, so a later driver run resumes no stage of this class.
class PgSurveyor {
 public:
  // `pools` are those of a filesystem.
  PgSurveyor(engine::Coordinator& coordinator, store::Cluster& cluster, engine::Runtime& runtime,
             std::set<store::PoolId> pools, std::string progress_label);

  const std::set<store::PoolId>& get_pools() const { return pools_; }
  bool is_distributed() const { return is_distributed_; }

  // Has the counters of all pools, and the versions of `versioned_pools`. Throws StoreError with ETIMEDOUT,
  // or waits, while a PG does not answer.
  PoolSurveys survey_pools(const std::set<store::PoolId>& versioned_pools) const;
  // Like Cluster::list_inconsistent_pgs, by pool.
  std::map<store::PoolId, std::set<std::string>> list_inconsistent_pgs() const;

 private:
  engine::Coordinator& coordinator_;
  store::Cluster& cluster_;
  engine::Runtime& runtime_;
  std::set<store::PoolId> pools_;
  std::string progress_label_;
  bool is_distributed_ = false;
};

}  // namespace nsrebuild::scan
