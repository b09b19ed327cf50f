// Finds the few hosts that need much longer for a task than the others. Each stage would wait for them.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "engine/runtime.h"

namespace nsrebuild::engine {

using HostNames = std::set<std::string, std::less<>>;

// What one worker has done in one stage.
struct HostWork {
  std::string_view host;
  Duration busy_time{};   // Summed over its attempts.
  double task_count = 0;  // Counts the committed fraction of each task.
};

class HostSpeeds {
 public:
  void add_stage(std::span<const HostWork> shares);
  const HostNames& get_slow_hosts() const { return slow_hosts_; }
  // The time that `host` has needed, relative to the median host. 1 if it is unknown.
  double get_slowdown(const std::string& host) const;

 private:
  struct Times {
    double busy_seconds = 0;
    double expected_seconds = 0;  // What the median host of each stage would have needed.
  };

  std::map<std::string, Times> times_;
  HostNames slow_hosts_;
};

}  // namespace nsrebuild::engine
