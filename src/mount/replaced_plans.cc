#include "mount/replaced_plans.h"

#include <map>

namespace nsrebuild::mount {

bool describes_stored_objects(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  const job::JobParameters& parameters = job.get_parameters();
  if (filesystem.metadata_pool != parameters.settings.metadata_pool || !filesystem.up_ranks.empty())
    return false;
  if (filesystem.is_recreated) return !filesystem.in_ranks.empty();
  return filesystem.id == parameters.filesystem_id &&
         !job::has_mds_stopped(filesystem, parameters.last_failure_id);
}

std::vector<std::shared_ptr<publish::PlanReader>> load_replaced_plans(
    const job::Backend& backend, const job::JobSelector& selector, const store::FilesystemInfo& filesystem) {
  std::vector<std::shared_ptr<publish::PlanReader>> plans;
  const std::optional<job::JobCounter> counter = job::JobCounter::find(backend, selector);
  if (!counter) return plans;
  std::map<int64_t, uint64_t> last_failure_ids;  // By filesystem id, from the newest job.
  for (const job::RecoveryJob& job : job::RecoveryJob::list_jobs(backend, *counter)) {
    // Only the jobs of an earlier MDS map show that an MDS has run on it. The current map may reuse its id.
    const job::JobParameters& parameters = job.get_parameters();
    if (parameters.filesystem_id != filesystem.id ||
        parameters.last_failure_id != filesystem.last_failure_id) {
      const auto newest =
          last_failure_ids.emplace(parameters.filesystem_id, parameters.last_failure_id).first;
      if (newest->second != parameters.last_failure_id) break;
    }
    const job::Control control = job.get_control_object().read_control();
    if (control.phase >= job::Phase::kRepaired && control.phase <= job::Phase::kFinished) break;
    if (!control.has_partial_publication) continue;
    if (!describes_stored_objects(job, filesystem)) break;
    plans.push_back(std::make_shared<publish::PlanReader>(job, job.read_plan_summary().value()));
  }
  return plans;
}

}  // namespace nsrebuild::mount
