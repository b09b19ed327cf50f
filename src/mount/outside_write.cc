#include "mount/outside_write.h"

#include "job/own_writes.h"
#include "scan/pool_comparison.h"

namespace nsrebuild::mount {
namespace {

bool is_published(Plan& plan, store::PoolId metadata_pool, const store::ObjectId& object, uint64_t mtime_ns) {
  const std::optional<InodeNumber> base_inode = cephfs::parse_base_inode_object_name(object.name);
  const cephfs::ObjectId id =
      base_inode ? cephfs::ObjectId{*base_inode} : cephfs::parse_object_name(object.name).value();
  bool result = false;
  plan.read_changes(id.inode, id.index, [&](const planner::ObjectChange& change) {
    result |= change.object == object && job::has_published_mtime(change, mtime_ns, metadata_pool);
  });
  return result;
}

}  // namespace

void record_stale_reason(const job::RecoveryJob& job, const std::string& reason) {
  job.get_control_object().update_control([&](job::Control& control) {
    if (control.outside_write.empty() && control.phase <= job::Phase::kReopening)
      control.outside_write = reason;
  });
}

void record_outside_write(const job::RecoveryJob& job, const store::ObjectId& object) {
  record_stale_reason(job,
                      scan::describe_change(job.get_backend().cluster, {object}) + " since the scan began");
}

job::InspectFunction make_outside_write_detector(const job::RecoveryJob& job, std::shared_ptr<Plan> plan) {
  const std::optional<std::string> value = job.get_engine_job().get_value(job::kScanBaselineValue);
  return [job, plan = std::move(plan),
          baseline = value ? deserialize<scan::PoolBaseline>(*value) : scan::PoolBaseline{}](
             const store::ObjectId& object, const store::ReadResult& result) {
    if (baseline.states.contains(object.pool) && result.exists && !job::has_own_mtime(result.mtime_ns) &&
        scan::is_written_since(baseline, object, result) &&
        !is_published(*plan, job.get_parameters().settings.metadata_pool, object, result.mtime_ns)) {
      record_outside_write(job, object);
    }
  };
}

}  // namespace nsrebuild::mount
