#include "recovery/inherited/damaged_ranges.h"

#include "planner/damaged_ranges.h"
#include "recovery/inherited/earlier_plan.h"
#include "store/placement.h"
#include "store/read_queue.h"

namespace nsrebuild::recovery {
namespace {

bool is_deleted_file(EarlierPlan& plan, cephfs::InodeNumber inode) {
  const uint64_t key = evidence::get_inode_key(inode);
  bool is_deleted = false;
  plan.read_records(rules::kAuditDataset, {key, key}, [&](const rules::AuditRecord& record) {
    is_deleted |= record.finding == audit::Finding::kDeleted;
  });
  return is_deleted;
}

using RestorationConsumer = std::function<void(store::PoolId pool, uint32_t position, bool is_restored)>;

// Calls `consume` for each lost object in `range` that the plan recreates, if `needs_read` holds for its pool
// and position. An object that exists without the loss marker was restored by the operator.
void read_lost_objects(const job::RecoveryJob& job, EarlierPlan& plan, engine::KeyRange range,
                       absl::FunctionRef<bool(store::PoolId, uint32_t)> needs_read,
                       const RestorationConsumer& consume) {
  store::ReadQueue reads(job.get_store());
  plan.read_records(plan::kObjectChangesDataset, range, [&](const plan::ObjectChange& change) {
    const store::ObjectId& object = change.object;
    if (change.prior_version || !change.xattrs.contains(evidence::kLossMarkerXattr) ||
        !std::ranges::count(job.get_parameters().settings.data_pools, object.pool)) {
      return;
    }
    const uint32_t position = store::compute_position(object.rados_namespace, object.name);
    if (!needs_read(object.pool, position) || is_deleted_file(plan, change.inode)) return;
    reads.add_read({.object = object, .xattrs = true}, [&consume, pool = object.pool,
                                                        position](const store::ReadResult& result) {
      consume(pool, position, result.exists && !result.xattrs.contains(evidence::kLossMarkerXattr));
    });
  });
  reads.finish_reads();
}

// Returns the PGs of the lost objects that the plan recreates, and that were not restored.
rules::PoolGaps derive_damaged_ranges(const job::RecoveryJob& job, const RangeTask& task) {
  EarlierPlan plan(job, task.job_number);
  std::map<store::PoolId, uint32_t> pg_counts;
  rules::PoolGaps ranges;
  read_lost_objects(
      job, plan, task.range,
      [&](store::PoolId pool, uint32_t position) { return !rules::find_pool_gap(ranges, pool, position); },
      [&](store::PoolId pool, uint32_t position, bool is_restored) {
        if (is_restored) return;
        uint32_t& pg_count = pg_counts[pool];
        if (pg_count == 0) pg_count = job.get_backend().cluster.get_pool(pool).pg_count;
        const store::HashRange range =
            store::compute_pg_range(store::compute_pg_index(position, pg_count), pg_count);
        ranges[pool][range.first] = range.last;
      });
  return ranges;
}

// Removes those of `ranges` whose lost objects have all been restored. One without such an object stays,
// since a mount may have created objects in its empty PG.
void remove_restored_ranges(const job::RecoveryJob& job, uint64_t job_number, rules::PoolGaps& ranges) {
  EarlierPlan plan(job, job_number);
  rules::PoolGaps undecided = ranges;  // No object is known to be still lost there.
  std::set<std::pair<store::PoolId, uint32_t>> restored;
  for (const engine::KeyRange keys : list_task_ranges()) {
    if (std::ranges::all_of(undecided, [](const auto& pool) { return pool.second.empty(); })) return;
    read_lost_objects(
        job, plan, keys,
        [&](store::PoolId pool, uint32_t position) {
          return rules::find_pool_gap(undecided, pool, position).has_value();
        },
        [&](store::PoolId pool, uint32_t position, bool is_restored) {
          const std::optional<uint32_t> first = rules::find_pool_gap(undecided, pool, position);
          if (!first) return;
          if (is_restored) {
            restored.emplace(pool, *first);
          } else {
            undecided[pool].erase(*first);
          }
        });
  }
  if (plan.is_damaged()) return;
  for (const auto& [pool, first] : restored) {
    if (undecided[pool].contains(first)) ranges[pool].erase(first);
  }
  std::erase_if(ranges, [](const auto& pool) { return pool.second.empty(); });
}

}  // namespace

void add_damaged_range_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks) {
  if (job.get_engine_job().get_value(planner::kDamagedRangesValue)) {
    tasks.push_back(make_predecessor_task(job.get_number(), serialize(RangeTask{job.get_number()})));
  } else if (has_planned_finding(job, audit::Finding::kDataMissing) ||
             has_planned_finding(job, audit::Finding::kDataUncertain)) {
    add_range_tasks(job, tasks);
  }
}

void scan_damaged_ranges(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto task = deserialize<RangeTask>(context.get_task_parameters());
  const auto earlier =
      job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), task.job_number);
  if (!earlier) return;
  const std::optional<std::string> stored = earlier->get_engine_job().get_value(planner::kDamagedRangesValue);
  rules::PoolGaps ranges = stored ? deserialize<rules::PoolGaps>(*stored) : derive_damaged_ranges(job, task);
  if (stored) remove_restored_ranges(job, task.job_number, ranges);
  if (!ranges.empty()) context.get_output(rules::kPoolGapsDataset).append_record(0, ranges);
}

}  // namespace nsrebuild::recovery
