#include "engine/scheduling/stage_meter.h"

#include <gmock/gmock.h>

namespace nsrebuild::engine {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;

class StageMeterTest : public ::testing::Test {
 protected:
  StageMeterTest() {
    StageStarted start{.name = "scan"};
    for (const char* host : {"a", "a", "b", "c", ""}) {
      start.tasks.push_back({.range = {0, 99}, .preferred_host = host});
    }
    catalog_.apply_entry(start);
  }

  const Stage& get_stage() const { return catalog_.get_stages().front(); }
  void commit_task_range(uint32_t task_index, uint64_t last_key, uint64_t object_count) {
    catalog_.apply_entry(CommitAccepted{
        .commit = {.task_ranges = {{task_index, {0, last_key}}}, .counters = {{"objects", object_count}}}});
  }

  Catalog catalog_;
};

TEST_F(StageMeterTest, RanksUnfinishedHostsAndExcludesEarlierWorkFromTheRate) {
  commit_task_range(0, 99, 1000);
  StageMeter meter(get_stage(), std::chrono::seconds(10));
  commit_task_range(2, 24, 100);
  commit_task_range(3, 99, 300);
  Progress progress{.stages = {get_stage().get_status()}};
  meter.describe_stage(progress, std::chrono::seconds(12));
  EXPECT_EQ(progress.stages[0].counter_rates.at("objects"), 200);
  EXPECT_THAT(progress.slowest_hosts, ElementsAre(FieldsAre("b", 250'000), FieldsAre("a", 500'000)));
}

TEST_F(StageMeterTest, RemainingTimeFollowsTheRecentPace) {
  StageMeter meter(get_stage(), {});
  Progress progress{.stages = {get_stage().get_status()}};
  // Half of the stage takes 10 s, and then each percent takes 2 s.
  for (uint64_t second = 1; second <= 30; ++second) {
    progress.stages[0].progress_ppm = second <= 10 ? 50'000 * second : 500'000 + 5'000 * (second - 10);
    meter.describe_stage(progress, std::chrono::seconds(second));
  }
  EXPECT_EQ(progress.stages[0].remaining_us, 80'000'000);
}

TEST_F(StageMeterTest, CountsOnlyAgentsAsCoverage) {
  const std::vector<WorkerInfo> workers = {
      {.host = "a"}, {.host = "b", .is_agent = true}, {.host = "other", .is_agent = true}};
  EXPECT_EQ(StageMeter(get_stage(), {}).measure_coverage(workers), (AgentCoverage{3, 2, {"a", "c"}}));
}

}  // namespace
}  // namespace nsrebuild::engine
