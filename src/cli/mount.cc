#include <unistd.h>

#include "admin/blocklist_check.h"
#include "admin/former_clients.h"
#include "cli/client_list.h"
#include "cli/commands.h"
#include "job/staleness.h"
#include "mount/session.h"
#include "recovery/job_preconditions.h"

namespace nsrebuild::cli {
namespace {

// The answer for a job that has not listed its clients yet covers any session.
mount::ClientFence make_client_fence(const job::Backend& backend, const job::JobSelector& selector,
                                     admin::ClientAnswer answer) {
  std::optional<std::set<std::string>> shown_addresses;
  std::optional<job::RecoveryJob> listing_job = job::RecoveryJob::find(backend, selector);
  if (listing_job) shown_addresses = admin::read_ambiguous_addresses(*listing_job);
  return {
      .enforce =
          [=](const job::RecoveryJob& job) {
            const bool is_listed = listing_job && listing_job->get_counter() == job.get_counter() &&
                                   listing_job->get_number() == job.get_number();
            admin::fence_clients_for_mount(job, answer, is_listed ? shown_addresses : std::nullopt);
          },
      .restore =
          [](const job::RecoveryJob& job) { admin::restore_blocklist(job, job::require_not_stale(job)); }};
}

}  // namespace

void register_mount_command(CLI::App& app, CommonOptions& options) {
  auto mount_options = std::make_shared<mount::MountOptions>();
  mount_options->allows_other_users = geteuid() == 0;
  CLI::App& command = add_command(
      app, options, "mount", "Serve the tree through FUSE while the MDS is down, until it is unmounted.");
  command.add_option("directory", mount_options->mount_point, "The mount point")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_flag(
      "--read-write", mount_options->is_writable,
      "Accept writes in healthy and published subtrees once the plan is committed. One mount at a "
      "time can write, and its first write disables `undo`");
  command.add_flag("--allow-other,!--no-allow-other", mount_options->allows_other_users,
                   "Let other users access the mount, subject to permissions and ACLs. The default for root");
  const auto client_answer = std::make_shared<ClientAnswerOption>();
  client_answer->add_to_command(command);
  command.callback([&options, mount_options, client_answer] {
    const Connection connection(options);
    job::Backend backend = connection.get_backend();
    backend.check_mount_write = recovery::require_write_preconditions;
    if (mount_options->is_writable)
      mount_options->client_fence = make_client_fence(backend, options.selector, client_answer->get_answer());
    mount::serve_mount(backend, options.selector, *mount_options);
  });
}

}  // namespace nsrebuild::cli
