#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/advice.h"
#include "cli/client_list.h"
#include "cli/commands.h"
#include "cli/job_json.h"
#include "cli/metrics.h"
#include "cli/progress.h"
#include "cli/progress_text.h"
#include "cli/request.h"
#include "cli/summary.h"
#include "cli/units.h"
#include "job/job_owner.h"
#include "mount/renamed_paths.h"
#include "publish/unpublished_subtrees.h"
#include "recovery/outside_writes.h"
#include "scan/scan_paths.h"

namespace nsrebuild::cli {
namespace {

constexpr size_t kMaxUnpublishedSubtreeCount = 1000;
constexpr size_t kMaxPrintedDirectoryCount = 10;
constexpr std::chrono::seconds kPollInterval{1};

struct FenceStatus {
  std::optional<std::string> stale_reason;
  publish::UnpublishedSubtrees fenced;
};

FenceStatus read_fence_status(const job::RecoveryJob& job, job::Phase phase) {
  FenceStatus status;
  if (phase <= job::Phase::kRepaired) status.stale_reason = recovery::read_outside_write(job);
  if (phase > job::Phase::kRepaired) return status;
  if (!status.stale_reason) status.stale_reason = job.query_stale_reason();
  if (phase >= job::Phase::kReopening) return status;
  status.fenced = job.read_plan_summary()
                      ? publish::list_unpublished_subtrees(job, kMaxUnpublishedSubtreeCount)
                      : publish::UnpublishedSubtrees{{{"/", true, cephfs::kRootInode}}};
  mount::RenamedPaths paths(job);
  for (publish::UnpublishedSubtree& directory : status.fenced.directories)
    directory.path = paths.find_current_path(directory.inode).value_or(directory.path);
  return status;
}

void print_status_json(const job::RecoveryJob& job, const FenceStatus& fence) {
  nlohmann::ordered_json document = make_job_json(job);
  document["stale_reason"] = fence.stale_reason ? nlohmann::ordered_json(*fence.stale_reason) : nullptr;
  document["fenced"] = nlohmann::ordered_json::array();
  for (const publish::UnpublishedSubtree& directory : fence.fenced.directories) {
    document["fenced"].push_back(
        {{"path", escape_name(directory.path)}, {"includes_descendants", directory.includes_descendants}});
  }
  document["is_fenced_list_truncated"] = fence.fenced.is_truncated;
  print_json(document);
}

void print_state(const job::RecoveryJob& job, job::Phase phase, const engine::JobStatus& status) {
  const bool awaits_publication = phase == job::Phase::kPlanning && job.read_plan_summary();
  fmt::print("Job {} of filesystem '{}': {}\n", job.get_number(), job.get_parameters().filesystem_name,
             awaits_publication ? "planned, not yet published" : job::get_phase_name(phase));
  if (status.state == engine::RequestState::kNone) return;
  fmt::print("Request '{}': {}{}{}\n", escape_name(status.request), get_state_name(status.state),
             status.outcome.empty() ? "" : ": ", complete_advised_commands(status.outcome));
}

void print_progress(const engine::Progress& progress, engine::Duration now) {
  if (progress.update_time_us == 0) return;
  const engine::Duration age = std::max(now - engine::Duration(progress.update_time_us), engine::Duration(0));
  fmt::print("Coordinator: host '{}', last report {} s ago\n", escape_name(progress.coordinator_host),
             age / std::chrono::seconds(1));
  for (const std::string& line :
       {describe_running_stage(progress), describe_slowest_hosts(progress), describe_agent_coverage(progress),
        describe_device_access(progress), describe_excluded_agents(progress)}) {
    if (!line.empty()) fmt::print("  {}\n", line);
  }
  for (const std::string& reason : progress.wait_reasons) fmt::print("  waiting: {}\n", reason);
}

void print_device_fallbacks(const engine::Progress& progress) {
  std::vector<std::string> reasons;
  for (const auto& [reason, count] : scan::get_device_fallback_counts(progress))
    reasons.push_back(fmt::format("{} ({})", format_count(count), reason));
  if (!reasons.empty()) fmt::print("Objects not read from OSD devices: {}\n", fmt::join(reasons, ", "));
}

void print_unpublished_subtrees(publish::UnpublishedSubtrees fenced) {
  if (fenced.directories.empty()) return;
  std::ranges::stable_sort(fenced.directories, {},
                           [](const auto& directory) { return std::ranges::count(directory.path, '/'); });
  fmt::print("Fenced against writes:\n");
  const size_t count = std::min(fenced.directories.size(), kMaxPrintedDirectoryCount);
  for (const publish::UnpublishedSubtree& directory : std::span(fenced.directories).first(count)) {
    fmt::print("  {}{}\n", escape_name(directory.path),
               directory.includes_descendants ? "  (and everything below it)" : "");
  }
  if (fenced.is_truncated || count < fenced.directories.size())
    fmt::print("  and more; `--format json` lists up to {}\n", kMaxUnpublishedSubtreeCount);
}

// Prints the status whenever the job's state changes, and its progress in between. As JSON, prints one line
// per poll.
void watch_job(const job::RecoveryJob& job, const CommonOptions& options, MetricsFile& metrics) {
  ProgressPrinter printer(stdout);
  std::optional<std::pair<job::Phase, engine::RequestState>> printed_state;
  const auto should_stop = make_interruptible_worker(options).should_stop;
  std::signal(SIGPIPE, SIG_DFL);  // It has no job to pause.
  for (; !should_stop(); job.get_backend().runtime.sleep_for(kPollInterval)) {
    try {
      const auto [status, control] = read_job_state(job);
      const job::Phase phase = control.phase;
      const bool is_running = status.state == engine::RequestState::kRunning;
      if (options.is_json()) {
        print_json(make_job_json(job), -1);
      } else {
        printer.print_progress(status);
        const std::pair state(phase, status.state);
        if (std::exchange(printed_state, state) != state) {
          printer.clear_display();
          print_state(job, phase, status);
        }
      }
      std::fflush(stdout);
      metrics.update_file();
      if (!is_running && job::is_final_phase(phase)) return;
    } catch (const store::StoreError& error) {
      if (error.get_error_number() != ETIMEDOUT) throw;
      spdlog::warn("{}", error.what());
    }
  }
}

void wait_for_first_job(const job::Backend& backend, const job::JobSelector& selector) {
  if (job::RecoveryJob::find(backend, selector)) return;
  spdlog::info("waiting for a job of filesystem '{}' in pool '{}'", selector.filesystem_name,
               selector.get_state_pool_name());
  while (!job::RecoveryJob::find(backend, selector)) backend.runtime.sleep_for(kPollInterval);
}

void run_status(const CommonOptions& options, bool is_watching) {
  const Connection connection(options);
  if (is_watching && options.selector.job_number == 0)
    wait_for_first_job(connection.get_backend(), options.selector);
  const job::RecoveryJob job = job::open_own_job(connection.get_backend(), options.selector);
  MetricsFile metrics(options.metrics_path, job);
  if (is_watching) return watch_job(job, options, metrics);
  const auto [status, control] = read_job_state(job);
  const FenceStatus fence = read_fence_status(job, control.phase);
  if (options.is_json()) return print_status_json(job, fence);

  print_state(job, control.phase, status);
  if (fence.stale_reason) fmt::print("Stale: {}\n", *fence.stale_reason);
  if (status.state == engine::RequestState::kRunning) {
    print_progress(status.progress, job.get_backend().runtime.get_wall_time());
  }
  print_device_fallbacks(status.progress);
  if (control.mount) fmt::print("Writing mount: host '{}'\n", control.mount->host);
  fmt::print("{}{}{}", format_pending_clients(job), format_blocklisted_clients(job),
             format_ambiguous_clients(job));
  print_unpublished_subtrees(fence.fenced);
  fmt::print("{}", job.read_plan_summary() ? "\n" + format_summary(job, options.shows_details)
                                           : format_unread_replicas(job));
  if (status.state != engine::RequestState::kRunning && !fence.stale_reason)
    fmt::print("{}", complete_advised_commands(describe_next_step(job)));
}

}  // namespace

void register_status_command(CLI::App& app, CommonOptions& options) {
  const auto is_watching = std::make_shared<bool>(false);
  CLI::App& command =
      add_command(app, options, "status",
                  "Show a job's progress, what it waits for, what is still fenced and its summary");
  add_job_option(command, options);
  command.add_flag("-w,--watch", *is_watching, "Follow the job until it is finished, undone or replaced");
  add_details_option(command, options);
  add_metrics_option(command, options);
  command.callback([&options, is_watching] { run_status(options, *is_watching); });
}

}  // namespace nsrebuild::cli
