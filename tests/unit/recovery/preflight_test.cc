#include "admin/preflight.h"

#include <fmt/format.h>

#include "job_fixture.h"
#include "store/placement.h"

namespace nsrebuild::testing {
namespace {

using PreflightTest = JobFixture;

TEST_F(PreflightTest, SampleEstimatesTheObjectCount) {
  constexpr int kExtraCount = 30'000;
  for (int index = 0; index < kExtraCount; ++index) {
    store_.write_object(
        {.object = {parameters_.data_pool, "", fmt::format("2000000{:04x}.00000001", index)}});
  }
  const auto expected = static_cast<double>(store_.dump_pool(parameters_.data_pool).size());
  const admin::Preflight preflight =
      admin::run_preflight(backend_, cluster_.get_filesystem("cephfs"), "state");
  EXPECT_NEAR(preflight.pools[1].object_count, expected, 0.1 * expected);
  EXPECT_NEAR(preflight.pools[1].inode_count, 1500, 750);
}

TEST_F(PreflightTest, RefusesTooLittleSpaceUnlessTheEstimateIsIgnored) {
  cluster_.update_state(
      [](lab::MemoryClusterState& state) { state.pool_usage[1].available_bytes = 100'000; });
  expect_error(ExitCode::kRefused, "--ignore-space-estimate", [&] { start_job(); });
  EXPECT_EQ(cluster_.list_pools().size(), 2);
  EXPECT_EQ(start_job({.ignores_space_estimate = true}).get_number(), 1);
}

TEST(PreflightTimeTest, IsBoundByTheBusiestOsdOrByTheThreads) {
  admin::PoolReport survey{.object_count = 4 * 56'000};
  for (uint32_t index = 0; index < 4; ++index) {
    survey.placements.push_back({.range = store::compute_pg_range(index, 4),
                                 .primary_osd = static_cast<int32_t>(index % 3),
                                 .is_rotational = true});
  }
  const admin::Preflight preflight{.pools = {survey}};
  EXPECT_NEAR(preflight.estimate_seconds(100), 200, 10);  // OSD 0 has two PGs of 100 s each.
  EXPECT_NEAR(preflight.estimate_seconds(1), 400, 10);
}

}  // namespace
}  // namespace nsrebuild::testing
