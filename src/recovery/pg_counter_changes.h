// Finds the PGs that `rados cp`, `pg repair` or `mark_unfound_lost` may have changed. None of them raises a
// PG's last_user_version or begins a new interval. See journal/bug-unversioned-pg-changes.md.
#pragma once

#include "scan/pg_survey.h"

namespace nsrebuild::recovery {

constexpr char kReportWaitReason[] = "ceph-mgr to update the statistics of the PGs";
constexpr std::chrono::seconds kReportMargin{15};  // Beyond Cluster::query_statistics_period.

// Omits a pool in which each change raises a PG's version.
using FilesystemCounters = std::map<store::PoolId, store::PoolCounters>;

FilesystemCounters collect_counters(const scan::PoolSurveys& surveys);
// Whether none of them is from ceph-mgr.
bool are_current(const FilesystemCounters& counters);

// Surveys all pools, with counters that the primaries have reported to ceph-mgr since this call began. Those
// of a PG whose report is late are uncertain.
scan::PoolSurveys survey_with_new_reports(engine::Coordinator& coordinator, store::Cluster& cluster,
                                          const scan::PgSurveyor& surveyor);

enum class CounterScope : uint8_t {
  kAllChanges,
  kAllButLaggingWrites,  // The job has written just before `recorded`, so old write counts are ignored.
  kLossesAndRepairs,     // The job's own writes have changed the other counters.
};

struct CounterChanges {
  std::set<uint32_t> pg_indexes;
  // With kLossesAndRepairs: some other PG may have lost an object, if it has peered.
  bool may_hide_loss = false;
};

// Compares the counters of a pool with `pg_count` PGs, and updates those of `recorded` that `scope` covers.
CounterChanges update_counters(store::PoolCounters& recorded, const store::PoolCounters& current,
                               uint32_t pg_count, CounterScope scope);

}  // namespace nsrebuild::recovery
