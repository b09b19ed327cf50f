#include "cli/command.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <atomic>
#include <boost/asio/ip/host_name.hpp>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "device/reader_process.h"
#include "scan/device_client.h"

namespace nsrebuild::cli {
namespace {

constexpr uint64_t kMinMemoryLimitMebibytes = 16;

std::atomic<bool> is_interrupted = false;

void handle_stop_signal(int signal_number) {
  is_interrupted = true;
  std::signal(signal_number, SIG_DFL);
}

void add_size_option(CLI::App& command, const std::string& name, uint64_t& bytes,
                     const std::string& description, uint64_t min_mebibytes) {
  command.add_option(name, bytes, description)
      ->check([min_mebibytes](const std::string& text) {
        uint64_t value = 0;
        return absl::SimpleAtoi(text, &value) && value >= min_mebibytes << 20
                   ? ""
                   : fmt::format("must be {}MiB or more; add a unit, as in 512MiB", min_mebibytes);
      })
      ->transform(CLI::AsSizeValue(false).description(""))
      ->type_name("SIZE");
}

device::DiscoveryOptions make_discovery_options(const CommonOptions& options,
                                                const store::RadosConnection& rados) {
  device::DiscoveryOptions discovery{rados.cluster_id, options.osd_directories};
  discovery.directories.push_back(std::filesystem::path(rados.osd_data_path).parent_path());
  return discovery;
}

// --max-ops counts objects, as it does for the object class, unless the devices have a limit of their own.
scan::DeviceLimits make_device_limits(const CommonOptions& options) {
  const uint64_t bytes_per_second = options.max_device_bytes_per_second;
  return {options.worker.memory_limit_bytes / scan::kReaderMemoryDivisor, options.worker.thread_count,
          bytes_per_second, bytes_per_second == 0 ? options.connection.max_operations_per_second : 0};
}

}  // namespace

Connection::Connection(const CommonOptions& options)
    : rados_(store::connect_to_rados(options.connection)),
      device_access_(device::make_device_access(make_discovery_options(options, rados_))),
      devices_(std::make_unique<scan::DeviceClient>(
          *device_access_, *rados_.cluster, engine::get_system_runtime(), make_device_limits(options))) {}

Connection::~Connection() = default;

job::Backend Connection::get_backend() const {
  job::Backend backend(*rados_.store, *rados_.cluster);
  backend.devices = devices_.get();
  return backend;
}

CLI::App& add_command(CLI::App& app, CommonOptions& options, const std::string& name,
                      const std::string& description) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.add_option("--fs", options.selector.filesystem_name, "Name of the filesystem")->required();
  command.add_option("--state-pool", options.selector.state_pool_name,
                     "Pool that holds the job's state (default: nsrebuild.<fs>)");
  command.add_option("-c,--conf", options.connection.conf_path,
                     "Ceph configuration file (default: $CEPH_CONF, then Ceph's default paths)");
  command.add_option("--id", options.connection.client_id, "Ceph client id (default: admin)");
  command.add_option("-k,--keyring", options.connection.keyring_path, "Ceph keyring file");
  command.add_option("--format", options.format, "Format of stdout")->check(CLI::IsMember({"text", "json"}));
  return command;
}

void add_job_option(CLI::App& command, CommonOptions& options) {
  command.add_option("--job", options.selector.job_number, "Job number (default: the latest job)")
      ->check(CLI::PositiveNumber);
}

void add_metrics_option(CLI::App& command, CommonOptions& options) {
  command
      .add_option("--metrics-file", options.metrics_path,
                  "Keep the job's progress in this Prometheus textfile")
      ->type_name("PATH");
}

void add_worker_options(CLI::App& command, CommonOptions& options) {
  const std::string host_name = boost::asio::ip::host_name();
  options.worker.host = host_name.substr(0, host_name.find('.'));
  options.worker.thread_count = std::max(2U, std::thread::hardware_concurrency());
  command.add_option("--threads", options.worker.thread_count, "Concurrent tasks (default: the CPU count)")
      ->check(CLI::Range(1, 1024));
  add_size_option(command, "--memory-limit", options.worker.memory_limit_bytes,
                  "Memory for all tasks of this process, for example 512MiB (default: 1GiB)",
                  kMinMemoryLimitMebibytes);
  command.add_option("--host", options.worker.host,
                     "CRUSH host whose PGs this process prefers (default: the short host name)");
  command.add_option("--max-ops", options.connection.max_operations_per_second,
                     "Limit on this process's RADOS operations per second (default: none)");
  add_size_option(command, "--max-device-rate", options.max_device_bytes_per_second,
                  "Limit on the bytes per second that this process reads from OSD devices (default: none)",
                  1);
  command
      .add_option("--osd-directory", options.osd_directories,
                  "An OSD's data directory, or the parent of several, outside the standard locations")
      ->check(CLI::ExistingDirectory.description(""))
      ->allow_extra_args(false)
      ->type_name("PATH");
  command
      .add_option(
          "--target-latency", options.connection.target_latency,
          "Milliseconds of OSD latency above which this process slows down; 0 for never (default: 100)")
      ->check(CLI::NonNegativeNumber.description(""))
      ->type_name("MS");
}

engine::WorkerOptions make_interruptible_worker(const CommonOptions& options) {
  std::signal(SIGINT, handle_stop_signal);
  std::signal(SIGTERM, handle_stop_signal);
  engine::WorkerOptions worker = options.worker;
  worker.should_stop = [] { return is_interrupted.load(); };
  return worker;
}

void print_json(const nlohmann::ordered_json& document, int indent) {
  fmt::print("{}\n", document.dump(indent, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace nsrebuild::cli
