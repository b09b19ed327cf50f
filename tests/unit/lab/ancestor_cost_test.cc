// The operations of the planner's walks, in whole recoveries on simulated hosts.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "lab/simulation/hosts/host_simulation.h"

namespace nsrebuild::lab {
namespace {

class AncestorCostTest : public ::testing::Test {
 protected:
  AncestorCostTest() { spdlog::set_level(spdlog::level::err); }
  ~AncestorCostTest() override { spdlog::set_level(log_level_); }

  static engine::Progress run_checked_recovery(const HostSimulationParameters& parameters) {
    const HostSimulationResult result = simulate_hosts(parameters, true);
    EXPECT_THAT(result.check.value().examples, ::testing::IsEmpty());
    return result.progress;
  }

  const spdlog::level::level_enum log_level_ = spdlog::get_level();
};

// At this scale, 8,192 irregular rows are the most that an agent holds.
TEST_F(AncestorCostTest, LostMetadataPoolIsRecoveredByJoins) {
  const engine::Progress progress = run_checked_recovery(
      {.layout = {.host_count = 4},
       .data_scale = 128,
       .namespace_parameters =
           {.file_count = 20'000, .directory_percent = 50, .chain_depth = 50, .rank_count = 2},
       .damage = {.directory_rename_count = 10, .cycle_count = 5, .loses_metadata_pool = true}});
  for (const char* name :
       {"require_parents.1", "gather_ancestors.cut_cycles.0", "gather_ancestors.trace_paths.2"})
    EXPECT_TRUE(progress.stage_operations.contains(name)) << name;
}

}  // namespace
}  // namespace nsrebuild::lab
