// Ranks and pools that the MDS map lacks.
#include "admin/job_scope.h"

#include <dirent.h>

#include "cephfs/inode_table.h"
#include "job_fixture.h"
#include "rules/files/detached_pools.h"

namespace nsrebuild::testing {
namespace {

constexpr store::PoolId kDetachedPool = 40;

class JobScopeTest : public JobFixture {
 protected:
  void recreate_mds_map() {
    cluster_.update_state([](lab::MemoryClusterState& state) {
      store::FilesystemInfo& filesystem = state.filesystems.front();
      filesystem.in_ranks = filesystem.failed_ranks = {0};
      filesystem.max_mds = 1;
    });
  }

  // Stores the job's parameters as release 0.1.0 did.
  job::RecoveryJob make_format_1_plan(const std::vector<uint32_t>& ranks) {
    const store::FilesystemInfo filesystem = cluster_.get_filesystem("cephfs");
    const job::JobCounter counter(
        backend_,
        {recovery::create_state_pool(backend_, filesystem, selector_.get_state_pool_name()), filesystem.id},
        filesystem.name);
    std::string parameters;
    const auto append_fields = [&](const auto&... fields) { (append_serialized(parameters, fields), ...); };
    append_fields(uint32_t{1}, filesystem.name, filesystem.id, filesystem.last_failure_id,
                  filesystem.metadata_pool, filesystem.data_pools, ranks, uint64_t{0}, false, false,
                  scan::ScanPath::kAgent);
    const engine::Job job =
        engine::Job::create_or_join(store_, counter.get_job_location(1), parameters, backend_.runtime);
    counter.raise_number(1);
    open_job().get_control_object().create_if_absent();
    const engine::Driver seal_empty_plan = [](engine::Coordinator& coordinator,
                                              std::string_view /*request*/) {
      constexpr size_t kSummaryFieldCount = 11;
      coordinator.seal_datasets({}, job::kPlanValue,
                                serialize(uint32_t{1}) + std::string(kSummaryFieldCount, 0));
      return std::string();
    };
    job.run_request({.driver = seal_empty_plan}, "plan", {}, {});
    return open_job();
  }
};

TEST_F(JobScopeTest, RankThatTheMdsMapLacksIsReadAndRegistered) {
  recreate_mds_map();
  EXPECT_THAT(run_request(start_job(), RequestKind::kRepair),
              ::testing::HasSubstr("until `nsrebuild publish`"));
  run_request(open_job(), RequestKind::kRecover);
  expect_recovered();
  EXPECT_THAT(cluster_.get_filesystem("cephfs").stopped_ranks, ::testing::ElementsAre(1));
  EXPECT_EQ(cluster_.get_filesystem("cephfs").max_mds, 1);
}

TEST_F(JobScopeTest, AllocationByANewRankIsReportedAndItsTableIsRestored) {
  recreate_mds_map();
  const job::RecoveryJob job = make_plan();
  hooked_.before_write = [&](const store::WriteRequest& /*request*/) {
    if (!cluster_.get_filesystem("cephfs").in_ranks.contains(1)) return;
    cephfs::InodeTable table = cephfs::make_inode_table(1);
    table.mark_used({table.free_ranges.front().start, 1});
    store_.write_object({.object = {parameters_.metadata_pool, "", "mds1_inotable"},
                         .replace_data = cephfs::encode_inode_table(table)});
  };
  expect_error(ExitCode::kFailure, "created files on rank 1",
               [&] { run_request(job, RequestKind::kRecover); });
  expect_recovered();
}

TEST_F(JobScopeTest, Format1PlanThatMissedARankIsRefused) {
  recreate_mds_map();
  const job::RecoveryJob job = make_format_1_plan({0});
  expect_error(ExitCode::kRefused, "replace it with `nsrebuild recover --restart`",
               [&] { run_request(job, RequestKind::kRecover); });
  EXPECT_TRUE(is_unchanged());
  run_request(start_job({.restart = true}), RequestKind::kRecover);
  expect_recovered();
}

TEST(DetachedPoolTest, PoolIdThatOtherEvidenceContradictsIsIgnored) {
  const evidence::Settings settings{
      .metadata_pool = 1, .data_pools = {2}, .detached_pools = {{kDetachedPool, "second"}}};
  evidence::InodeEvidence evidence{.inode = cephfs::kFirstRegularInode};
  evidence.add_record(evidence::StoredPrimary{
      {cephfs::kRootInode, {}, "file"}, {.version = 4, .file_type = DT_REG, .layout = {kDetachedPool}}});
  evidence.add_record(
      evidence::OwnBacktrace{.object_pool = 2, .parent = cephfs::kRootInode, .name = "file", .version = 2});
  EXPECT_EQ(rules::find_detached_pool(evidence, settings), std::nullopt);
  evidence.stored_primaries.front().summary.size = 1;
  EXPECT_EQ(rules::find_detached_pool(evidence, settings).value().pool, kDetachedPool);
  evidence.add_record(evidence::DataObject{.pool = 2, .stat = evidence::ObjectStat{.size = 1}});
  EXPECT_EQ(rules::find_detached_pool(evidence, settings), std::nullopt);
}

}  // namespace
}  // namespace nsrebuild::testing
