#include "mount/replaced_plans.h"

#include <map>

namespace nsrebuild::mount {
namespace {

// A rebuilt monitor store may give the filesystem its old id, but it restarts the epochs.
bool has_other_mds_map(const job::JobParameters& parameters, const store::FilesystemInfo& filesystem) {
  return filesystem.id != parameters.filesystem_id || filesystem.epoch < parameters.mds_map_epoch;
}

}  // namespace

bool describes_stored_objects(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  const job::JobParameters& parameters = job.get_parameters();
  if (filesystem.metadata_pool != parameters.settings.metadata_pool || !filesystem.up_ranks.empty() ||
      filesystem.in_ranks.empty()) {
    return false;
  }
  return has_other_mds_map(parameters, filesystem) ? filesystem.is_recreated : !job.has_mds_run(filesystem);
}

Plans load_replaced_plans(const job::Backend& backend, const job::JobCounter& counter,
                          const store::FilesystemInfo& filesystem) {
  Plans plans;
  std::map<int64_t, uint64_t> last_failure_ids;  // By filesystem id, from the newest job.
  for (const job::RecoveryJob& job : job::RecoveryJob::list_jobs(backend, counter)) {
    // Only the jobs of an earlier MDS map show that an MDS has run on it.
    const job::JobParameters& parameters = job.get_parameters();
    if (has_other_mds_map(parameters, filesystem)) {
      const auto newest =
          last_failure_ids.emplace(parameters.filesystem_id, parameters.last_failure_id).first;
      if (newest->second != parameters.last_failure_id) break;
    }
    const job::Control control = job.get_control_object().read_control();
    if (control.phase >= job::Phase::kRepaired && control.phase <= job::Phase::kFinished) break;
    if (!control.has_partial_publication) continue;
    if (!describes_stored_objects(job, filesystem)) break;
    plans.push_back(std::make_shared<Plan>(job, job.read_plan_summary().value(), true));
  }
  return plans;
}

}  // namespace nsrebuild::mount
