#include <fmt/format.h>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/plan_access.h"
#include "cli/request.h"
#include "job/fence_check.h"
#include "recovery/outside_writes.h"
#include "report/path_lookup.h"

namespace nsrebuild::cli {
namespace {

struct PublishCommandOptions {
  PublishOptions publish;
  std::optional<std::string> subtree_path;
};

void require_repaired_path(const job::RecoveryJob& job, const std::string& path) {
  if (report::find_path_inode(*job.get_engine_job().open_datasets(), job.get_backend().store,
                              job.get_parameters().settings.metadata_pool, path,
                              report::TreeVersion::kRepaired)) {
    return;
  }
  throw Error(
      fmt::format("{} is not in the repaired tree; paths start at the filesystem's root", escape_name(path)),
      ExitCode::kRefused);
}

void run_publish(const CommonOptions& options, const PublishCommandOptions& own) {
  const Connection connection(options);
  const job::RecoveryJob job = job::RecoveryJob::open(connection.get_backend(), options.selector);
  const job::Phase phase = job.get_control_object().read_control().phase;
  if (!job.read_plan_summary() || phase >= job::Phase::kFinished) {
    throw Error(fmt::format("job {} is in phase '{}' and has no plan to publish; run `nsrebuild plan` first",
                            job.get_number(), job::get_phase_name(phase)),
                ExitCode::kRefused);
  }
  if (phase < job::Phase::kActivating) job::require_not_stale(job);
  if (const auto reason = recovery::read_outside_write(job)) job::throw_stale_job(job, *reason);
  const recovery::Request request = own.subtree_path
                                        ? recovery::Request{recovery::RequestKind::kPublishSubtree,
                                                            normalize_path_argument(*own.subtree_path)}
                                        : own.publish.make_request();
  if (own.subtree_path) require_repaired_path(job, request.subtree_path);
  if (!own.publish.is_confirmed) confirm_publication(job, request);
  print_outcome(job, run_with_progress(job, request, options), options, false);
}

}  // namespace

void register_publish_command(CLI::App& app, CommonOptions& options) {
  const auto own = std::make_shared<PublishCommandOptions>();
  CLI::App& command =
      add_command(app, options, "publish", "Write the planned repair and reopen the filesystem");
  add_publish_options(command, own->publish);
  command
      .add_option("--subtree", own->subtree_path,
                  "Publish only this path of the repaired tree and what it depends on, and do not reopen")
      ->type_name("PATH");
  add_worker_options(command, options);
  add_metrics_option(command, options);
  command.callback([&options, own] { run_publish(options, *own); });
}

}  // namespace nsrebuild::cli
