#include "recovery/inherited/damaged_ranges.h"

#include "planner/damaged_ranges.h"
#include "recovery/inherited/earlier_plan.h"
#include "store/placement.h"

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

// Returns the PGs of the lost objects that the plan recreates.
rules::PoolGaps derive_damaged_ranges(const job::RecoveryJob& job, const RangeTask& task) {
  EarlierPlan plan(job, task.job_number);
  std::map<store::PoolId, uint32_t> pg_counts;
  rules::PoolGaps ranges;
  plan.read_records(plan::kObjectChangesDataset, task.range, [&](const plan::ObjectChange& change) {
    const store::ObjectId& object = change.object;
    if (change.prior_version || !change.xattrs.contains(evidence::kLossMarkerXattr) ||
        !std::ranges::count(job.get_parameters().settings.data_pools, object.pool) ||
        is_deleted_file(plan, change.inode)) {
      return;
    }
    uint32_t& pg_count = pg_counts[object.pool];
    if (pg_count == 0) pg_count = job.get_backend().cluster.get_pool(object.pool).pg_count;
    const uint32_t position = store::compute_position(object.rados_namespace, object.name);
    const store::HashRange range =
        store::compute_pg_range(store::compute_pg_index(position, pg_count), pg_count);
    ranges[object.pool][range.first] = range.last;
  });
  return ranges;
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
  const rules::PoolGaps ranges =
      stored ? deserialize<rules::PoolGaps>(*stored) : derive_damaged_ranges(job, task);
  if (!ranges.empty()) context.get_output(rules::kPoolGapsDataset).append_record(0, ranges);
}

}  // namespace nsrebuild::recovery
