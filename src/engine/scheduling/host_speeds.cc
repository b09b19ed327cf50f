#include "engine/scheduling/host_speeds.h"

#include <algorithm>
#include <vector>

namespace nsrebuild::engine {
namespace {

constexpr size_t kHostsPerSlowHost = 32;
constexpr double kSlowFactor = 2;
constexpr double kToleratedSeconds = 1;

double get_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

// The tolerance keeps a host with little work near 1.
double HostSpeeds::get_slowdown(const std::string& host) const {
  const auto found = times_.find(host);
  if (found == times_.end()) return 1;
  return (found->second.busy_seconds + kToleratedSeconds) /
         (found->second.expected_seconds + kToleratedSeconds);
}

void HostSpeeds::add_stage(std::span<const HostWork> shares) {
  std::vector<double> task_seconds;
  for (const HostWork& share : shares) {
    if (share.task_count > 0) task_seconds.push_back(get_seconds(share.busy_time) / share.task_count);
  }
  if (task_seconds.size() < kHostsPerSlowHost) return;
  std::ranges::sort(task_seconds);
  for (const HostWork& share : shares) {
    Times& times = times_[std::string(share.host)];
    times.busy_seconds += get_seconds(share.busy_time);
    times.expected_seconds += share.task_count * task_seconds[task_seconds.size() / 2];
  }
  std::multimap<double, std::string_view, std::greater<>> hosts_by_slowdown;
  for (const auto& [host, times] : times_) {
    const double slowdown = times.busy_seconds / (times.expected_seconds + kToleratedSeconds / kSlowFactor);
    if (slowdown > kSlowFactor) hosts_by_slowdown.emplace(slowdown, host);
  }
  slow_hosts_.clear();
  for (const auto& [slowdown, host] : hosts_by_slowdown) {
    if (slow_hosts_.size() < times_.size() / kHostsPerSlowHost) slow_hosts_.emplace(host);
  }
}

}  // namespace nsrebuild::engine
