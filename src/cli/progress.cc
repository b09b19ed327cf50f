#include "cli/progress.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "base/text.h"
#include "cli/progress_text.h"
#include "cli/units.h"

namespace nsrebuild::cli {
namespace {

using std::chrono::seconds;

// A line repeats after a twentieth of the elapsed time, within these bounds.
constexpr seconds kMinLineInterval{5};
constexpr seconds kMaxLineInterval{60};
constexpr int kLineIntervalDivisor = 20;
constexpr seconds kReasonRepeatInterval{60};
constexpr seconds kCoordinatorTimeout{10};
constexpr size_t kBarWidth = 40;

size_t get_terminal_width(FILE* stream) {
  winsize size{};
  return ioctl(fileno(stream), TIOCGWINSZ, &size) == 0 && size.ws_col > 1 ? size.ws_col : 80;
}

// It ignores errors: an exception would end the command while the agents continue its job.
void write_text(std::FILE* stream, const std::string& text) {
  std::fwrite(text.data(), 1, text.size(), stream);
  std::fflush(stream);
}

}  // namespace

bool is_terminal(FILE* stream) {
  const char* const type = std::getenv("TERM");
  return isatty(fileno(stream)) == 1 && type != nullptr && std::string_view(type) != "dumb";
}

ProgressPrinter::ProgressPrinter(FILE* stream, const engine::Progress& initial)
    : stream_(stream),
      is_terminal_(is_terminal(stream)),
      initial_update_time_us_(initial.update_time_us),
      reported_stage_count_(initial.stages.size()),
      update_time_us_(initial.update_time_us) {
  if (reported_stage_count_ > 0 && initial.stages.back().end_time_us == 0) --reported_stage_count_;
}

void ProgressPrinter::print_progress(const engine::JobStatus& status, Clock::time_point now) {
  now_ = now;
  const engine::Progress& progress = status.progress;
  if (std::exchange(update_time_us_, progress.update_time_us) != progress.update_time_us) update_time_ = now;
  const bool is_overdue = now - update_time_ >= kCoordinatorTimeout;
  if (update_time_us_ == initial_update_time_us_ && !is_overdue) return;
  print_finished_phases(status);
  last_report_time_ = now;
  if (status.state != engine::RequestState::kRunning) return clear_display();

  const std::string coverage = describe_agent_coverage(progress);
  if (!coverage.empty() && coverage != coverage_ && now >= next_coverage_time_) {
    print_line(coverage_ = coverage);
    next_coverage_time_ = now + kMinLineInterval;
  }
  const std::string waiting =
      is_overdue ? fmt::format("waiting: no report from the coordinator on '{}' for {} s",
                               escape_name(progress.coordinator_host), (now - update_time_) / seconds(1))
                 : describe_waiting(progress);
  if (is_terminal_) return redraw_display(progress, waiting);
  print_log_lines(progress, waiting);
}

// A phase is finished once a stage of another phase follows it, or the request has succeeded.
void ProgressPrinter::print_finished_phases(const engine::JobStatus& status) {
  const std::vector<engine::StageStatus>& stages = status.progress.stages;
  const std::optional<Clock::time_point> observed_start = phase_start_time_;
  while (reported_stage_count_ < stages.size()) {
    const auto first = stages.begin() + static_cast<ptrdiff_t>(reported_stage_count_);
    const auto end = std::find_if(first, stages.end(), [&](const auto& stage) {
      return stage.progress_label != first->progress_label;
    });
    if (end == stages.end() && status.state != engine::RequestState::kSucceeded) return;
    reported_stage_count_ = end - stages.begin();
    std::chrono::duration<double> duration =
        std::chrono::microseconds(static_cast<int64_t>(std::prev(end)->end_time_us - first->start_time_us));
    // After a takeover, the two times are from the clocks of different hosts.
    if (observed_start && (duration.count() < 0 || duration > now_ - *observed_start + kCoordinatorTimeout))
      duration = now_ - *observed_start;
    print_line(fmt::format("finished {} in {}", first->progress_label,
                           format_duration(std::max(0.0, duration.count()))));
    phase_start_time_ = last_report_time_;
  }
}

void ProgressPrinter::print_log_lines(const engine::Progress& progress, const std::string& waiting) {
  const auto interval = std::clamp<Clock::duration>((now_ - start_time_) / kLineIntervalDivisor,
                                                    kMinLineInterval, kMaxLineInterval);
  const engine::StageStatus* stage = find_running_stage(progress);
  if (stage != nullptr && (stage->progress_label != phase_ || now_ >= next_stage_time_)) {
    // No host is slow yet when a phase starts.
    const std::string hosts = stage->progress_label == phase_ ? describe_slowest_hosts(progress) : "";
    print_line(describe_running_stage(progress) + (hosts.empty() ? "" : "; " + hosts));
    phase_ = stage->progress_label;
    next_stage_time_ = now_ + interval;
  }

  if (waiting.empty() || now_ < next_waiting_time_) return;
  std::string reason = waiting;
  std::erase_if(reason, absl::ascii_isdigit);
  std::erase_if(next_reason_times_, [this](const auto& entry) { return now_ >= entry.second; });
  if (!next_reason_times_.try_emplace(reason, now_ + kReasonRepeatInterval).second) return;
  print_line(waiting);
  next_waiting_time_ = now_ + interval;
}

// The cursor returns to the display's first row, so that a log message from any thread replaces the display.
void ProgressPrinter::redraw_display(const engine::Progress& progress, const std::string& waiting) const {
  const engine::StageStatus* stage = find_running_stage(progress);
  const size_t filled_width = stage == nullptr ? kBarWidth : stage->progress_ppm * kBarWidth / 1'000'000;
  const std::string bar =
      fmt::format("[{:-<{}}] {} elapsed", std::string(filled_width, '#'), kBarWidth,
                  format_duration(std::chrono::duration<double>(now_ - start_time_).count()));
  const size_t width = get_terminal_width(stream_) - 1;
  std::string text;
  size_t row_count = 0;
  for (const std::string& line :
       {describe_running_stage(progress), bar, describe_slowest_hosts(progress), waiting}) {
    for (size_t offset = 0; offset < line.size(); offset += width, ++row_count) {
      text += line.substr(offset, width) + "\033[K\n";
    }
  }
  write_text(stream_, fmt::format("\r{}\033[J\033[{}A", text, row_count));
}

void ProgressPrinter::clear_display() const {
  if (is_terminal_) std::fputs(kEraseDisplay, stream_);
  std::fflush(stream_);
}

void ProgressPrinter::print_line(const std::string& text) const {
  clear_display();
  write_text(stream_, fmt::format("[{:6.1f} s] {}\n",
                                  std::chrono::duration<double>(now_ - start_time_).count(), text));
}

}  // namespace nsrebuild::cli
