#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/job_json.h"
#include "cli/progress.h"
#include "publish/fenced_subtrees.h"

namespace nsrebuild::cli {
namespace {

constexpr size_t kMaxFencedDirectoryCount = 1000;
constexpr size_t kMaxPrintedDirectoryCount = 20;

struct FenceStatus {
  std::optional<std::string> stale_reason;
  publish::FencedDirectories fenced;
};

FenceStatus read_fence_status(const job::RecoveryJob& job, job::Phase phase) {
  FenceStatus status;
  if (phase >= job::Phase::kRepaired) return status;
  status.stale_reason = job.query_stale_reason();
  if (phase == job::Phase::kReopening) return status;
  status.fenced = job.read_plan_summary() ? publish::list_fenced_directories(job, kMaxFencedDirectoryCount)
                                          : publish::FencedDirectories{{{"/", true}}};
  return status;
}

void print_status_json(const job::RecoveryJob& job, const FenceStatus& fence) {
  nlohmann::ordered_json document = make_job_json(job);
  document["stale_reason"] = fence.stale_reason ? nlohmann::ordered_json(*fence.stale_reason) : nullptr;
  document["fenced"] = nlohmann::ordered_json::array();
  for (const publish::FencedDirectory& directory : fence.fenced.directories) {
    document["fenced"].push_back(
        {{"path", escape_name(directory.path)}, {"includes_descendants", directory.includes_descendants}});
  }
  document["is_fenced_list_truncated"] = fence.fenced.is_truncated;
  print_json(document);
}

void print_request(const engine::JobStatus& status, engine::Duration now) {
  if (status.state == engine::RequestState::kNone) return;
  fmt::print("Request '{}': {}{}{}\n", escape_name(status.request), get_state_name(status.state),
             status.outcome.empty() ? "" : ": ", status.outcome);
  if (status.state != engine::RequestState::kRunning) return;
  const engine::Progress& progress = status.progress;
  if (progress.update_time_us == 0) return;
  const engine::Duration age = std::max(now - engine::Duration(progress.update_time_us), engine::Duration(0));
  fmt::print("Coordinator: host '{}', last report {} s ago\n", progress.coordinator_host,
             std::chrono::duration_cast<std::chrono::seconds>(age).count());
  if (!progress.stages.empty())
    fmt::print("{}\n", describe_stage(progress.stages.back(), progress.agent_count));
  for (const std::string& reason : progress.wait_reasons) fmt::print("Waiting: {}\n", reason);
}

void print_fenced_directories(const publish::FencedDirectories& fenced) {
  if (fenced.directories.empty()) return;
  fmt::print("Fenced against writes:\n");
  const size_t count = std::min(fenced.directories.size(), kMaxPrintedDirectoryCount);
  for (const publish::FencedDirectory& directory : std::span(fenced.directories).first(count)) {
    fmt::print("  {}{}\n", escape_name(directory.path),
               directory.includes_descendants ? "  (and everything below it)" : "");
  }
  if (fenced.is_truncated || count < fenced.directories.size()) fmt::print("  and more\n");
}

void run_status(const CommonOptions& options) {
  const Connection connection(options);
  const job::Backend backend = connection.get_backend();
  const job::RecoveryJob job = job::RecoveryJob::open(backend, options.selector);
  const job::Control control = job.get_control_object().read_control();
  const FenceStatus fence = read_fence_status(job, control.phase);
  if (options.is_json()) return print_status_json(job, fence);

  fmt::print("Job {} of filesystem '{}': {}\n", job.get_number(), options.selector.filesystem_name,
             job::get_phase_name(control.phase));
  if (fence.stale_reason) fmt::print("Stale: {}\n", *fence.stale_reason);
  print_request(job.get_engine_job().get_status(), backend.runtime.get_wall_time());
  if (control.mount) fmt::print("Writing mount: host '{}'\n", control.mount->host);
  print_fenced_directories(fence.fenced);
}

}  // namespace

void register_status_command(CLI::App& app, CommonOptions& options) {
  CLI::App& command = add_command(app, options, "status",
                                  "Show a job's progress, what it waits for and what is still fenced");
  add_job_option(command, options);
  command.callback([&options] { run_status(options); });
}

}  // namespace nsrebuild::cli
