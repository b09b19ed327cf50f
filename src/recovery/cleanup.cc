#include "recovery/cleanup.h"

#include <fmt/format.h>

#include "publish/mount_lease.h"

namespace nsrebuild::recovery {

void clean_up_job(const job::RecoveryJob& job, bool discards_audit_log) {
  using job::Phase;
  const std::string& name = job.get_parameters().filesystem_name;
  const bool is_stale = job.query_stale_reason().has_value();
  job.get_control_object().update_control([&](job::Control& control) {
    const bool is_over = job::is_final_phase(control.phase) || is_stale;
    if (control.has_writes() && !is_over) {
      throw Error(
          fmt::format("job {} is in phase '{}'; finish it with `nsrebuild publish` or `nsrebuild undo`",
                      job.get_number(), job::get_phase_name(control.phase)),
          ExitCode::kRefused);
    }
    if (control.has_writes() && !control.is_audit_exported && !discards_audit_log) {
      throw Error(fmt::format("the audit log of job {0} has not been exported; run `nsrebuild audit --fs {1} "
                              "--job {0} > FILE`, or add --discard-audit-log",
                              job.get_number(), name),
                  ExitCode::kRefused);
    }
    control.phase = Phase::kAbandoned;
  });
  publish::revoke_mount_lease(job.get_control_object(), job.get_backend().cluster);
  job.delete_state();
}

}  // namespace nsrebuild::recovery
