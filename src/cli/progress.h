// Shows the progress of a request: redrawn in place on a terminal, and as a few plain lines otherwise.
#pragma once

#include <chrono>
#include <cstdio>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "engine/status.h"

namespace nsrebuild::cli {

constexpr char kEraseDisplay[] = "\r\033[J";

// Whether `stream` is a terminal that moves its cursor.
bool is_terminal(FILE* stream);

class ProgressPrinter {
 public:
  using Clock = std::chrono::steady_clock;

  // `initial` is the job's progress before the request. Its complete stages are not reported.
  explicit ProgressPrinter(FILE* stream, const engine::Progress& initial = {});
  ProgressPrinter(const ProgressPrinter&) = delete;
  ProgressPrinter& operator=(const ProgressPrinter&) = delete;
  ~ProgressPrinter() { clear_display(); }

  void print_progress(const engine::JobStatus& status, Clock::time_point now = Clock::now());
  // Call it before other output to the stream.
  void clear_display() const;

 private:
  void print_finished_phases(const engine::JobStatus& status);
  void print_log_lines(const engine::Progress& progress, const std::string& waiting);
  void redraw_display(const engine::Progress& progress, const std::string& waiting) const;
  void print_line(const std::string& text) const;

  FILE* const stream_;
  const bool is_terminal_;
  const Clock::time_point start_time_ = Clock::now();
  Clock::time_point now_;
  const uint64_t initial_update_time_us_;
  size_t reported_stage_count_ = 0;
  std::optional<Clock::time_point> last_report_time_;
  // The last poll before the running phase appeared. Unset if the first poll showed that phase.
  std::optional<Clock::time_point> phase_start_time_;
  uint64_t update_time_us_;
  Clock::time_point update_time_ = start_time_;  // When update_time_us_ last changed.

  // What the log has shown, and when it may repeat it.
  std::string phase_;
  Clock::time_point next_stage_time_;
  std::string coverage_;
  Clock::time_point next_coverage_time_;
  Clock::time_point next_waiting_time_;
  std::map<std::string, Clock::time_point> next_reason_times_;  // By the reason's text without its digits.
};

}  // namespace nsrebuild::cli
