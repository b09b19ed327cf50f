#include "cli/progress.h"

#include <fmt/format.h>

namespace nsrebuild::cli {

std::string describe_stage(const engine::StageStatus& stage, uint64_t agent_count) {
  return fmt::format("{}: {} {}% ({} of {} tasks, {} agents)", stage.phase, stage.name,
                     stage.progress_ppm / 10'000, stage.completed_task_count, stage.task_count, agent_count);
}

void ProgressPrinter::print_progress(const engine::JobStatus& status) {
  constexpr std::chrono::seconds kRepeatInterval{5};
  if (status.state != engine::RequestState::kRunning) return;
  const engine::Progress& progress = status.progress;
  // The first report may be that of an earlier coordinator.
  if (!first_update_time_us_) first_update_time_us_ = progress.update_time_us;
  if (progress.update_time_us == first_update_time_us_) return;
  const bool is_due = Clock::now() - line_time_ >= kRepeatInterval;
  if (progress.wait_reasons != wait_reasons_ || is_due) {
    wait_reasons_ = progress.wait_reasons;
    for (const std::string& reason : wait_reasons_) print_line("waiting: " + reason);
  }
  if (progress.stages.empty()) return;
  const engine::StageStatus& stage = progress.stages.back();
  if (stage.end_time_us == 0 && (stage.phase != phase_ || is_due)) {
    phase_ = stage.phase;
    print_line(describe_stage(stage, progress.agent_count));
  }
}

void ProgressPrinter::print_line(const std::string& text) {
  line_time_ = Clock::now();
  fmt::print(stderr, "[{:6.1f} s] {}\n", std::chrono::duration<double>(line_time_ - start_time_).count(),
             text);
}

}  // namespace nsrebuild::cli
