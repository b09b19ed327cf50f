#include "cli/client_list.h"
#include "cli/commands.h"
#include "cli/plan_access.h"
#include "cli/request.h"
#include "recovery/publishable_job.h"

namespace nsrebuild::cli {
namespace {

struct PublishCommandOptions {
  PublishOptions publish;
  ClientAnswerOption client_answer;
  std::optional<std::string> subtree_path;
};

void run_publish(const CommonOptions& options, const PublishCommandOptions& own) {
  const Connection connection(options);
  const recovery::Request request = own.subtree_path
                                        ? recovery::Request{recovery::RequestKind::kPublishSubtree,
                                                            normalize_path_argument(*own.subtree_path)}
                                        : own.publish.make_request();
  const job::RecoveryJob job =
      recovery::open_job_for_publication(connection.get_backend(), options.selector, request);
  if (request.kind == recovery::RequestKind::kRecover)
    own.client_answer.announce_missing_answer(job, own.publish.is_confirmed);
  if (!own.publish.is_confirmed) confirm_publication(job, request, own.client_answer);
  print_outcome(job, run_with_progress(job, request, options, own.client_answer), options, false);
}

}  // namespace

void register_publish_command(CLI::App& app, CommonOptions& options) {
  const auto own = std::make_shared<PublishCommandOptions>();
  CLI::App& command =
      add_command(app, options, "publish", "Write the planned repair and reopen the filesystem");
  add_publish_options(command, own->publish);
  own->client_answer.add_to_command(command);
  command
      .add_option("--subtree", own->subtree_path,
                  "Publish only this path of the repaired tree and what it depends on, and do not reopen")
      ->type_name("PATH");
  add_worker_options(command, options);
  add_metrics_option(command, options);
  command.callback([&options, own] { run_publish(options, *own); });
}

}  // namespace nsrebuild::cli
