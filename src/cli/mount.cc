#include <unistd.h>

#include "cli/commands.h"
#include "mount/session.h"
#include "recovery/job_preconditions.h"

namespace nsrebuild::cli {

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
  command.callback([&options, mount_options] {
    const Connection connection(options);
    job::Backend backend = connection.get_backend();
    backend.check_mount_write = recovery::require_write_preconditions;
    mount::serve_mount(backend, options.selector, *mount_options);
  });
}

}  // namespace nsrebuild::cli
