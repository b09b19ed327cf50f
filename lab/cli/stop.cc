#include "lab/cli/commands.h"
#include "lab/cluster/host.h"

namespace nsrebuild::lab {
namespace {

struct StopOptions {
  std::string directory;
  DaemonSelection selection;
  bool deletes_directory = false;
};

}  // namespace

void add_stop_command(CLI::App& app) {
  const auto options = std::make_shared<StopOptions>();
  CLI::App* command = app.add_subcommand("stop", "Kill the daemons of the cluster in DIR, without flushing");
  command->add_option("DIR", options->directory, "The directory that was given to start")->required();
  CLI::Option* daemon_option =
      command
          ->add_option("--daemon", options->selection.patterns,
                       "Kill only this type or daemon, such as mds, agent or osd.1; repeatable")
          ->allow_extra_args(false);
  command->add_flag("--delete", options->deletes_directory, "Then delete DIR")->excludes(daemon_option);
  command->callback([options] {
    const Host host(options->directory);
    host.kill_daemons(options->selection);
    if (options->deletes_directory) std::filesystem::remove_all(host.get_directory());
  });
}

}  // namespace nsrebuild::lab
