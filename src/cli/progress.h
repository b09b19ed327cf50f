// Progress of a running request, on stderr.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "engine/status.h"

namespace nsrebuild::cli {

// For example "scan: scan 45% (12 of 64 tasks, 8 agents)".
std::string describe_stage(const engine::StageStatus& stage, uint64_t agent_count);

// Prints a line when a phase starts, when the job starts waiting, and every few seconds in between.
class ProgressPrinter {
 public:
  void print_progress(const engine::JobStatus& status);

 private:
  using Clock = std::chrono::steady_clock;

  void print_line(const std::string& text);

  Clock::time_point start_time_ = Clock::now();
  Clock::time_point line_time_ = start_time_;
  std::optional<uint64_t> first_update_time_us_;
  std::string phase_;
  std::vector<std::string> wait_reasons_;
};

}  // namespace nsrebuild::cli
