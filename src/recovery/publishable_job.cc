#include "recovery/publishable_job.h"

#include <fmt/format.h>

#include "admin/preconditions.h"
#include "base/text.h"
#include "job/job_owner.h"
#include "mount/renamed_paths.h"
#include "recovery/job_preconditions.h"
#include "report/path_lookup.h"

namespace nsrebuild::recovery {
namespace {

void require_repaired_path(const job::RecoveryJob& job, const std::string& path) {
  if (report::find_path_inode(*job.get_engine_job().open_datasets(), job.get_backend().store,
                              job.get_parameters().settings.metadata_pool, path,
                              report::TreeVersion::kRepaired) ||
      mount::RenamedPaths(job).find_planned_path(path)) {
    return;
  }
  throw Error(
      fmt::format("{} is not in the repaired tree; paths start at the filesystem's root", escape_name(path)),
      ExitCode::kRefused);
}

}  // namespace

job::RecoveryJob open_job_for_publication(const job::Backend& backend, const job::JobSelector& selector,
                                          const Request& request) {
  job::RecoveryJob job = job::open_own_job(backend, selector);
  const job::Phase phase = job.get_control_object().read_control().phase;
  if (!job.read_plan_summary() || phase >= job::Phase::kFinished) {
    throw Error(fmt::format("job {} is in phase '{}' and has no plan to publish; run `nsrebuild plan` first",
                            job.get_number(), job::get_phase_name(phase)),
                ExitCode::kRefused);
  }
  admin::require_writable_job(job);
  require_preconditions(job, Action::kInspect);
  if (request.kind == RequestKind::kPublishSubtree) require_repaired_path(job, request.subtree_path);
  return job;
}

}  // namespace nsrebuild::recovery
