// The PG versions of a cluster with enough hosts for a stage to read them.
#include <fmt/format.h>

#include "job/own_writes.h"
#include "job/staleness.h"
#include "job_fixture.h"
#include "scan/pool_comparison.h"

namespace nsrebuild::testing {
namespace {

class PoolVersionsTest : public JobFixture {
 protected:
  PoolVersionsTest() {
    set_pg_count(100);
    cluster_.update_state([](lab::MemoryClusterState& state) {
      state.osd_hosts.clear();
      for (int index = 0; index < 70; ++index) state.osd_hosts.push_back(fmt::format("host{}", index));
    });
  }

  void set_pg_count(uint32_t pg_count) {
    cluster_.update_state([&](lab::MemoryClusterState& state) {
      for (store::PoolInfo& pool : state.pools) pool.pg_count = pg_count;
    });
  }

  static int64_t count_stages(const job::RecoveryJob& job, std::string_view prefix) {
    return std::ranges::count_if(job.get_engine_job().get_status().progress.stages,
                                 [&](const auto& stage) { return stage.name.starts_with(prefix); });
  }
};

TEST_F(PoolVersionsTest, StageRecordsTheVersionOfEveryPg) {
  const job::RecoveryJob job = make_plan();
  EXPECT_EQ(count_stages(job, "read_pg_versions"), 2);
  EXPECT_EQ(count_stages(job, "compare_objects"), 0);
  const auto baseline =
      deserialize<scan::PoolBaseline>(job.get_engine_job().get_value(job::kScanBaselineValue).value());
  for (const store::PoolId pool : {parameters_.metadata_pool, parameters_.data_pool})
    EXPECT_EQ(baseline.versions.at(pool), store_.get_pg_versions(pool, 100));
}

TEST_F(PoolVersionsTest, LaterRequestReadsTheVersionsAgainAfterASplit) {
  const job::RecoveryJob job = make_plan();
  set_pg_count(256);
  store_.write_object({.object = {parameters_.data_pool, "", "10000ffffff.00000000"}});
  expect_error(ExitCode::kRefused, "written object 10000ffffff.00000000",
               [&] { run_request(job, RequestKind::kRecover); });
}

TEST_F(PoolVersionsTest, OfflineRepairListsNoPoolAgainAndNoticesTheRemovalOfAnUnplannedObject) {
  const job::RecoveryJob job = start_job();
  run_request(job, RequestKind::kRepair);
  EXPECT_EQ(count_stages(job, "list_objects"), 0);
  const PoolContents repaired = dump_filesystem();
  const auto intact = std::ranges::find_if(damaged_contents_, [&](const auto& entry) {
    return entry.first.pool == parameters_.data_pool && repaired.at(entry.first) == entry.second;
  });
  store_.write_object({.object = intact->first, .remove = true});
  expect_error(ExitCode::kRefused, "removed object " + intact->first.name,
               [&] { run_request(job, RequestKind::kRecover); });
}

TEST_F(PoolVersionsTest, WriteAfterAnOfflineRepairIsNoticedEvenIfItKeepsThePublishedMtime) {
  const job::RecoveryJob job = start_job();
  run_request(job, RequestKind::kRepair);
  store_.write_object({.object = {parameters_.metadata_pool, "", "1.00000000"},
                       .set_xattrs = {{"tag", "value"}},
                       .mtime_ns = 0});
  expect_error(ExitCode::kRefused, "written object 1.00000000",
               [&] { run_request(job, RequestKind::kRecover); });
}

}  // namespace
}  // namespace nsrebuild::testing
