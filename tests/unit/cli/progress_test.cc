// The plain progress lines, on a simulated clock.
#include "cli/progress.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cli/units.h"

namespace nsrebuild::cli {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::EndsWith;
using ::testing::Ge;
using ::testing::HasSubstr;
using ::testing::Le;

class ProgressTest : public ::testing::Test {
 protected:
  ~ProgressTest() override {
    printer_.reset();
    std::fclose(stream_);
    std::free(buffer_);
  }

  // Polls five times per second. `update` gets the number of the poll.
  void run_for(
      int seconds, const std::function<void(int)>& update = [](int) {}) {
    for (int index = 0; index < 5 * seconds; ++index) {
      update(index);
      if (is_coordinator_live_) ++progress_.update_time_us;
      printer_->print_progress(status_, now_ += std::chrono::milliseconds(200));
    }
  }

  std::vector<std::string> list_lines() const {
    return absl::StrSplit(absl::string_view(buffer_, size_), '\n', absl::SkipEmpty());
  }

  char* buffer_ = nullptr;
  size_t size_ = 0;
  FILE* stream_ = open_memstream(&buffer_, &size_);
  std::optional<ProgressPrinter> printer_{std::in_place, stream_};
  ProgressPrinter::Clock::time_point now_ = ProgressPrinter::Clock::now();
  engine::JobStatus status_{.state = engine::RequestState::kRunning,
                            .progress = {.stages = {{.name = "scan", .progress_label = "scan"}}}};
  engine::Progress& progress_ = status_.progress;
  bool is_coordinator_live_ = true;
};

TEST_F(ProgressTest, PhaseDurationIgnoresTheClockOffsetOfANewCoordinator) {
  constexpr uint64_t kDayUs = 86'400'000'000;
  const auto start_phase = [&](const std::string& phase, uint64_t time_us) {
    progress_.stages.back().end_time_us = time_us;
    progress_.stages.push_back({.name = phase, .progress_label = phase, .start_time_us = time_us});
    run_for(120);
  };
  run_for(1);
  start_phase("resolve", 1'000'000);
  start_phase("connect", 800 * kDayUs);
  start_phase("plan", kDayUs);
  start_phase("publish", kDayUs + 119'000'000);
  EXPECT_THAT(list_lines(), AllOf(Contains(EndsWith("finished resolve in 2 min 0 s")),
                                  Contains(EndsWith("finished connect in 2 min 0 s")),
                                  Contains(EndsWith("finished plan in 1 min 59 s"))));
}

TEST_F(ProgressTest, ShowsRateEtaHostsAndPhases) {
  progress_.stages[0] = {.name = "scan",
                         .progress_label = "scan",
                         .progress_ppm = 456'000,
                         .remaining_us = 125'000'000,
                         .written_records = 1,
                         .counter_rates = {{"listed_objects", 1'234'567}}};
  progress_.agent_count = 638;
  progress_.agent_coverage = {640, 2, {"a", "b"}};
  progress_.slowest_hosts = {{"b", 120'000}, {"c\033", 200'000}};
  run_for(6);
  progress_.stages[0].end_time_us = 7'500'000;
  progress_.stages.push_back(
      {.name = "resolve-inodes", .progress_label = "resolve", .records_per_second = 950});
  run_for(1);
  const std::string scan = "] scan: 45% of stage scan, 1.23M objects/s, ETA 2 min 5 s, 638 agents";
  EXPECT_THAT(list_lines(),
              ElementsAre(HasSubstr("none on 2 of 640 storage servers (a, b)"), EndsWith(scan),
                          EndsWith(scan + "; slowest hosts: b (12%), c\\x1b (20%)"),
                          EndsWith("] finished scan in 7.5 s"),
                          EndsWith("] resolve: 0% of stage resolve-inodes, 950 records/s, 638 agents")));
}

TEST_F(ProgressTest, StragglerAddsOneLinePerMinuteAndANewReasonIsShown) {
  run_for(600, [&](int index) {
    progress_.wait_reasons.assign(
        6, fmt::format("PG 2.{} on node{}: no progress for {} s", index % 9, index % 7, index));
  });
  EXPECT_THAT(list_lines(), Contains(EndsWith("; and 4 more")).Times(10));
  EXPECT_THAT(list_lines().size(), AllOf(Ge(20), Le(80)));
  progress_.wait_reasons = {"start more MDS daemons"};
  run_for(31);
  EXPECT_THAT(list_lines(), Contains(EndsWith("] waiting: start more MDS daemons")).Times(1));
}

TEST_F(ProgressTest, NamesASilentCoordinator) {
  progress_.coordinator_host = "admin";
  run_for(1);
  is_coordinator_live_ = false;
  run_for(11);
  EXPECT_THAT(list_lines(), Contains(EndsWith("no report from the coordinator on 'admin' for 10 s")));
}

TEST(UnitsTest, KeepsThreeDigitsAtEachBoundary) {
  EXPECT_EQ(format_count(999), "999");
  EXPECT_EQ(format_count(9'996), "10.0k");
  EXPECT_EQ(format_count(999'600), "1.00M");
  EXPECT_EQ(format_bytes(uint64_t{3} << 29), "1.50 GiB");
  EXPECT_EQ(format_duration(59.6), "1 min 0 s");
  EXPECT_EQ(format_duration(100'000), "27 h 46 min");
}

}  // namespace
}  // namespace nsrebuild::cli
