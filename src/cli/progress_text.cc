#include "cli/progress_text.h"

#include <fmt/format.h>

#include <set>
#include <span>

#include "base/text.h"
#include "cli/units.h"
#include "scan/scan.h"

namespace nsrebuild::cli {
namespace {

constexpr size_t kMaxNamedHostCount = 3;
constexpr size_t kMaxReasonCount = 2;
// A younger task is not slow, even if it is the oldest.
constexpr uint64_t kMinSlowTaskUs = 2'000'000;

std::string describe_rate(const engine::StageStatus& stage) {
  for (const char* counter : {scan::kListedObjectsCounter, "objects"}) {
    const auto rate = stage.counter_rates.find(counter);
    if (rate != stage.counter_rates.end()) return fmt::format(", {} objects/s", format_count(rate->second));
  }
  return stage.records_per_second == 0
             ? ""
             : fmt::format(", {} records/s", format_count(stage.records_per_second));
}

}  // namespace

const engine::StageStatus* find_running_stage(const engine::Progress& progress) {
  // A resumed job may recompute a stage that is not the last.
  const auto stage =
      std::find_if(progress.stages.rbegin(), progress.stages.rend(),
                   [](const engine::StageStatus& candidate) { return candidate.end_time_us == 0; });
  return stage == progress.stages.rend() ? nullptr : &*stage;
}

std::string describe_running_stage(const engine::Progress& progress) {
  const engine::StageStatus* stage = find_running_stage(progress);
  if (stage == nullptr) return "";
  std::string text = fmt::format("{}: {}% of stage {}{}", stage->progress_label, stage->progress_ppm / 10'000,
                                 stage->name, describe_rate(*stage));
  if (stage->remaining_us > 0)
    text += ", ETA " + format_duration(static_cast<double>(stage->remaining_us) / 1e6);
  if (progress.agent_count > 0) {
    text += fmt::format(", {} agent{}", progress.agent_count, progress.agent_count == 1 ? "" : "s");
  }
  return text;
}

// A stage that reads the pools waits for the hosts with the data. Any other waits for the hosts that run it.
std::string describe_slowest_hosts(const engine::Progress& progress) {
  std::vector<std::string> entries;
  if (!progress.slowest_hosts.empty()) {
    if (progress.agent_coverage && progress.agent_coverage->data_host_count == 1) return "";
    // A host's share counts only commits, so all hosts are equal until the first one.
    const engine::StageStatus* stage = find_running_stage(progress);
    if (stage == nullptr || (stage->counters.empty() && stage->written_records == 0)) return "";
    for (const engine::SlowHost& host : progress.slowest_hosts) {
      entries.push_back(fmt::format("{} ({}%)", escape_name(host.host), host.progress_ppm / 10'000));
    }
  } else if (progress.agent_count > 1) {
    std::set<std::string> hosts;
    for (const engine::SlowTask& task : progress.slowest_tasks) {
      if (task.elapsed_us < kMinSlowTaskUs || !hosts.insert(task.host).second) continue;
      entries.push_back(fmt::format("{} ({} in one task)", escape_name(task.host),
                                    format_duration(static_cast<double>(task.elapsed_us) / 1e6)));
    }
  }
  entries.resize(std::min(entries.size(), kMaxNamedHostCount));
  return entries.empty() ? "" : fmt::format("slowest hosts: {}", fmt::join(entries, ", "));
}

std::string describe_agent_coverage(const engine::Progress& progress) {
  if (!progress.agent_coverage) return "";
  const engine::AgentCoverage& coverage = *progress.agent_coverage;
  if (coverage.agentless_host_count == 0) {
    return fmt::format("agents: every storage server has one ({} in all)", coverage.data_host_count);
  }
  if (progress.agent_count == 0 && coverage.data_host_count == 1) return "";
  // The agents joined after a short scan had ended.
  if (progress.slowest_hosts.empty() && progress.agent_count >= coverage.data_host_count) return "";
  return fmt::format("agents: none on {} of {} storage servers ({}{}); their PGs are read from other hosts",
                     coverage.agentless_host_count, coverage.data_host_count,
                     fmt::join(coverage.agentless_hosts, ", "),
                     coverage.agentless_host_count > coverage.agentless_hosts.size() ? ", ..." : "");
}

std::string describe_device_access(const engine::Progress& progress) {
  if (progress.deviceless_host_count == 0) return "";
  std::vector<std::string> hosts;
  hosts.reserve(progress.deviceless_hosts.size());
  for (const std::string& host : progress.deviceless_hosts) hosts.push_back(escape_name(host));
  return fmt::format("devices: no access for the agents of {} storage servers ({}{})",
                     progress.deviceless_host_count, fmt::join(hosts, ", "),
                     progress.deviceless_host_count > hosts.size() ? ", ..." : "");
}

std::string describe_excluded_agents(const engine::Progress& progress) {
  if (progress.excluded_agents.empty()) return "";
  std::vector<std::string> hosts;
  hosts.reserve(progress.excluded_agents.size());
  for (const engine::ExcludedAgent& agent : progress.excluded_agents)
    hosts.push_back(escape_name(agent.host));
  return fmt::format("agents: {} excluded after repeated errors ({}{}); on {}: {}",
                     progress.excluded_agent_count, fmt::join(hosts, ", "),
                     progress.excluded_agent_count > hosts.size() ? ", ..." : "", hosts.front(),
                     progress.excluded_agents.front().error);
}

std::string describe_waiting(const engine::Progress& progress) {
  const std::span<const std::string> reasons = progress.wait_reasons;
  if (reasons.empty()) return "";
  const size_t count = std::min(reasons.size(), kMaxReasonCount);
  return fmt::format("waiting: {}{}", fmt::join(reasons.first(count), "; "),
                     reasons.size() > count ? fmt::format("; and {} more", reasons.size() - count) : "");
}

}  // namespace nsrebuild::cli
