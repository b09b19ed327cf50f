#include "recovery/pg_counter_changes.h"

namespace nsrebuild::recovery {
namespace {

store::PgCounters get_pg_counters(const store::PoolCounters& pool, uint32_t pg_index) {
  const auto pg = pool.pgs.find(pg_index);
  return pg != pool.pgs.end() ? pg->second : store::PgCounters{.is_uncertain = true};
}

// Returns whether `counters` has any PG that was reported before `epoch`.
bool invalidate_earlier_reports(store::PoolCounters& counters, uint64_t epoch) {
  bool has_earlier_report = false;
  for (const auto& [index, reported_epoch] : counters.reported_epochs) {
    if (reported_epoch < epoch) has_earlier_report = counters.pgs.at(index).is_uncertain = true;
  }
  return has_earlier_report;
}

}  // namespace

// A report has no time that this process could compare, but it has an epoch. So a blocklist entry that
// matches no client begins a new epoch, and the survey's probe of each PG makes its primary report again.
scan::PoolSurveys survey_with_new_reports(engine::Coordinator& coordinator, store::Cluster& cluster,
                                          const scan::PgSurveyor& surveyor) {
  constexpr std::chrono::seconds kPollInterval{3};
  const uint64_t epoch = cluster.wait_for_latest_osd_map() + 1;
  cluster.blocklist_addresses(std::array{std::string("0.0.0.0:0/1")}, std::chrono::seconds(1));
  scan::PoolSurveys surveys = surveyor.survey_pools(surveyor.get_pools());
  coordinator.wait_with_reason(kReportWaitReason, cluster.query_statistics_period());
  std::chrono::seconds remaining_time = kReportMargin;
  for (auto& [pool, survey] : surveys) {
    while (survey.counters && !survey.counters->is_current) {
      survey.counters = cluster.query_pg_counters(pool, {});
      if (!invalidate_earlier_reports(*survey.counters, epoch) || remaining_time < kPollInterval) break;
      coordinator.wait_with_reason(kReportWaitReason, kPollInterval);
      remaining_time -= kPollInterval;
    }
  }
  return surveys;
}

FilesystemCounters collect_counters(const scan::PoolSurveys& surveys) {
  FilesystemCounters counters;
  for (const auto& [pool, survey] : surveys) {
    if (survey.counters) counters[pool] = *survey.counters;
  }
  return counters;
}

bool are_current(const FilesystemCounters& counters) {
  return std::ranges::all_of(counters, [](const auto& entry) { return entry.second.is_current; });
}

CounterChanges update_counters(store::PoolCounters& recorded, const store::PoolCounters& current,
                               uint32_t pg_count, CounterScope scope) {
  const bool compares_writes = scope == CounterScope::kAllChanges || recorded.is_current;
  CounterChanges changes;
  for (uint32_t index = 0; index < pg_count; ++index) {
    const store::PgCounters before = get_pg_counters(recorded, index);
    const store::PgCounters after = get_pg_counters(current, index);
    const bool is_lost = !before.is_uncertain && after.is_uncertain;
    const bool is_repaired = before.repair_count != after.repair_count;
    if (scope != CounterScope::kLossesAndRepairs) {
      if (before.is_uncertain || is_lost || is_repaired || before.object_count != after.object_count ||
          (compares_writes && before.write_count != after.write_count))
        changes.pg_indexes.insert(index);
    } else if (current.pgs.contains(index) && (is_lost || (is_repaired && !before.is_uncertain))) {
      changes.pg_indexes.insert(index);
    } else {
      // A ceph-mgr that fails during the publication must not cause a comparison of every PG.
      // A scrub ends the uncertainty of a loss, and leaves a lower count, which the job's own writes may
      // offset.
      changes.may_hide_loss |= before.is_uncertain || after.is_uncertain ||
                               before.object_count != after.object_count ||
                               before.write_count != after.write_count;
      continue;
    }
    recorded.pgs[index] = after;
  }
  if (scope != CounterScope::kLossesAndRepairs) recorded.is_current = current.is_current;
  return changes;
}

}  // namespace nsrebuild::recovery
