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

// The benchmarks' filesystem has a dirfrag and 16 files for every 20 objects. Every OSD's devices are read.
double estimate_benchmark(uint64_t object_count, int32_t host_count, int32_t osd_count, int32_t replica_count,
                          uint64_t core_count) {
  admin::Preflight preflight{
      .pools = {{.pool = {.size = replica_count},
                 .is_metadata_pool = true,
                 .object_count = object_count / 20,
                 .inode_count = object_count / 20},
                {.object_count = object_count / 20 * 19, .inode_count = object_count / 20 * 16}}};
  admin::ScanSetup setup;
  const uint32_t pg_count = 16 * std::bit_ceil<uint32_t>(osd_count);
  for (uint32_t index = 0; index < pg_count; ++index) {
    const auto osd = static_cast<int32_t>(index % osd_count);
    setup.device_osds.insert(osd);
    for (admin::PoolReport& pool : preflight.pools) {
      pool.placements.push_back({.range = store::compute_pg_range(index, pg_count),
                                 .primary_osd = osd,
                                 .host = fmt::format("host{}", osd % host_count)});
    }
  }
  return preflight.estimate_seconds(core_count, setup);
}

// The expected times were measured on real Ceph: see journal/preflight-and-progress.md.
TEST(PreflightTimeTest, IsWithinAFactorOfTwoOfTheBenchmarks) {
  for (const auto& [estimate, measured_seconds] :
       {std::pair{estimate_benchmark(2'000'000, 1, 8, 1, 32), 4.7},
        {estimate_benchmark(25'800'000, 64, 64, 2, 64), 78},
        {estimate_benchmark(200'000'000, 496, 496, 2, 496), 135.4}}) {
    EXPECT_THAT(estimate,
                ::testing::AllOf(::testing::Gt(measured_seconds / 2), ::testing::Lt(2 * measured_seconds)));
    fmt::print("estimated {:.1f} s, measured {} s\n", estimate, measured_seconds);
  }
}

}  // namespace
}  // namespace nsrebuild::testing
