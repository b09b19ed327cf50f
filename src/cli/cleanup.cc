#include "recovery/cleanup.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/preconditions.h"
#include "cli/commands.h"
#include "engine/state/job_object.h"
#include "job/job_owner.h"
#include "recovery/lost_job_objects.h"
#include "recovery/verification.h"
#include "restore/change_log.h"

namespace nsrebuild::cli {
namespace {

// A deletion retires the job in its control object, and then marks its job object.
store::ObjectId select_first_written_object(const job::RecoveryJob& job) {
  const job::ControlObject control_object = job.get_control_object();
  if (control_object.read_control().phase != job::Phase::kRetired) return control_object.get_object_id();
  return {job.get_location().pool, job.get_location().rados_namespace, engine::kJobObjectName};
}

void require_exported_change_log(const job::RecoveryJob& job) {
  if (!restore::ChangeLog(job.get_store(), job.get_location().pool, job.get_location().rados_namespace)
           .needs_export())
    return;
  throw Error(
      fmt::format("the log of restore-attributes in job {0} has not been exported; run `nsrebuild "
                  "restore-attributes --fs {1} --job {0} --show-log > FILE`, or add --discard-audit-log",
                  job.get_number(), job.get_parameters().filesystem_name),
      ExitCode::kRefused);
}

void run_cleanup(const CommonOptions& options, bool discards_audit_log) {
  const Connection connection(options);
  const job::Backend& backend = connection.get_backend();
  // Deleting the last job removes the job::StatePointer, which may have selected the pool.
  job::JobSelector selector = options.selector;
  const std::optional<job::JobCounter> counter = job::JobCounter::find(backend, selector);
  if (counter) {
    selector.state_pool_name = backend.cluster.get_pool(counter->get_series().state_pool).name;
    recovery::salvage_superseded_jobs(backend, *counter);
  }
  // A repeated command must not go on to the job before the partly deleted one.
  std::optional<uint64_t> number = job::RecoveryJob::finish_deletion(backend, selector);
  if (!number) {
    const job::RecoveryJob job = job::open_own_job(backend, selector);
    admin::require_writable_object(job, select_first_written_object(job));
    recovery::require_control_object(job);
    if (!discards_audit_log) require_exported_change_log(job);
    recovery::clean_up_job(job, discards_audit_log);
    number = job.get_number();
  }
  // No verification can succeed once an MDS holds a rank.
  if (counter && !backend.cluster.get_filesystem(selector.filesystem_name).up_ranks.empty())
    recovery::delete_verification(backend, *counter);
  const std::vector<uint64_t> remaining = job::RecoveryJob::list_numbers(backend, selector);
  if (options.is_json()) {
    print_json({{"deleted_job", *number}, {"remaining_jobs", remaining}});
  } else if (remaining.empty()) {
    fmt::print("Deleted job {}. No job of this filesystem remains in pool '{}'.\n", *number,
               selector.state_pool_name);
  } else {
    fmt::print("Deleted job {}. Remaining jobs: {}.\n", *number, fmt::join(remaining, ", "));
  }
}

}  // namespace

void register_cleanup_command(CLI::App& app, CommonOptions& options) {
  const auto discards_audit_log = std::make_shared<bool>(false);
  CLI::App& command =
      add_command(app, options, "cleanup", "Delete a job's plan, undo images and exported audit log");
  add_job_option(command, options);
  command.add_flag("--discard-audit-log", *discards_audit_log,
                   "Delete the audit log even if it is not exported");
  command.callback([&options, discards_audit_log] { run_cleanup(options, *discards_audit_log); });
}

}  // namespace nsrebuild::cli
