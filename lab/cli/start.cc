#include <fmt/format.h>

#include "base/error.h"
#include "lab/cli/commands.h"
#include "lab/cluster/local_cluster.h"
#include "lab/cluster/multi_host.h"

namespace nsrebuild::lab {
namespace {

struct StartOptions {
  std::string directory;
  ClusterSpec spec;
  DaemonSelection selection;
  int agent_count = 0;
  int osds_per_host = 1;
  CommandLine agent_options;
};

Host start_ceph_daemons(const StartOptions& options, bool has_spec_options) {
  if (!Host::is_host_directory(options.directory))
    return create_local_cluster(options.directory, options.spec);
  if (has_spec_options) {
    throw Error(fmt::format("{} already has a cluster, whose parameters cannot change", options.directory),
                ExitCode::kRefused);
  }
  Host host(options.directory);
  restart_local_daemons(host, options.selection);
  return host;
}

void add_spec_options(CLI::App& group, ClusterSpec& spec) {
  const CLI::Range positive(1, 65536);
  group.add_option("--fs", spec.filesystem_name,
                   "Filesystem name; its pools are NAME_metadata and NAME_data");
  group.add_option("--osds", spec.osd_count, "Number of OSDs")->check(positive);
  group.add_option("--replicas", spec.replica_count, "Replicas of each object")->check(positive);
  group.add_option("--pgs", spec.pg_count, "PGs per pool")->check(positive);
  group.add_option("--ranks", spec.rank_count, "Active MDS ranks")->check(positive);
  group.add_option("--standbys", spec.standby_count, "Standby MDS daemons")->check(CLI::Range(0, 256));
  group.add_option("--osd-size", spec.osd_size_bytes, "Size of each OSD's sparse file, such as 50G")
      ->transform(CLI::AsSizeValue(false));
  group.add_flag("--manager", spec.has_manager, "Run a manager, which `ceph df` and `ceph pg` need");
  group.add_flag("--cephx", spec.has_cephx, "Require authentication; DIR/keyring has client.admin");
  group.add_option("--set", spec.conf_overrides, "OPTION=VALUE for ceph.conf; repeatable")
      ->allow_extra_args(false);
}

}  // namespace

void add_start_command(CLI::App& app) {
  const auto options = std::make_shared<StartOptions>();
  CLI::App* command = app.add_subcommand(
      "start", "Create a Ceph cluster on loopback in DIR, or restart the stopped daemons of the one in DIR");
  command->add_option("DIR", options->directory, "Directory for the configuration, data and logs")
      ->required();
  command->add_option("--agents", options->agent_count, "Number of nsrebuild agents to run")
      ->check(CLI::Range(0, 1024));
  command
      ->add_option("--daemon", options->selection.patterns,
                   "Restart only this type or daemon, such as mds or osd.1; repeatable")
      ->allow_extra_args(false);
  CLI::App* spec_group = command->add_option_group("New cluster");
  add_spec_options(*spec_group, options->spec);
  command->callback([options, spec_group] {
    const Host host = start_ceph_daemons(*options, spec_group->count_all() > 0);
    for (int index = 0; index < options->agent_count; ++index) host.start_daemon({"agent", index});
    fmt::print("export CEPH_CONF={}\n", host.get_connection_options().conf_path);
  });
}

void add_start_host_command(CLI::App& app) {
  const auto options = std::make_shared<StartOptions>();
  CLI::App* command = app.add_subcommand("start-host",
                                         "Start this host's share of a cluster on many hosts. Repeat it to "
                                         "start the agent, or to restart stopped daemons");
  command->add_option("DIR", options->directory, "Directory for the configuration, data and logs")
      ->required();
  const CLI::Option* index =
      command->add_option("--index", "Index of this host: the monitors first, then the hosts of the OSDs")
          ->required()
          ->check(CLI::NonNegativeNumber);
  command
      ->add_option("--monitors", options->spec.monitor_addresses,
                   "IP:PORT of each monitor, separated by commas")
      ->required()
      ->delimiter(',')
      ->allow_extra_args(false);
  command->add_option("--address", options->spec.bind_address, "IP address of this host")->required();
  command->add_option("--osds-per-host", options->osds_per_host, "OSDs on each of their hosts")
      ->check(CLI::Range(1, 64));
  command->add_option("--agent-option", options->agent_options, "For `nsrebuild agent`; repeatable")
      ->allow_extra_args(false);
  add_spec_options(*command, options->spec);
  command->callback([options, index] {
    if (options->spec.has_cephx) throw Error("start-host does not support --cephx", ExitCode::kUsage);
    if (options->spec.osd_count % options->osds_per_host != 0)
      throw Error("--osds must be a multiple of --osds-per-host", ExitCode::kUsage);
    const Host host = start_cluster_host(options->directory, options->spec, index->as<int>(),
                                         options->osds_per_host, options->agent_options);
    fmt::print("export CEPH_CONF={}\n", host.get_connection_options().conf_path);
  });
}

}  // namespace nsrebuild::lab
