// The plan is built and written in tasks per host, with the same result as on one host.
#include <fmt/format.h>

#include "job_fixture.h"
#include "publish/former_primaries.h"
#include "publish/mount_lease.h"

namespace nsrebuild::testing {
namespace {

class LocalRepairTest : public JobFixture {
 protected:
  static constexpr uint32_t kHostCount = 5;

  LocalRepairTest() {
    store_ = lab::MemoryStore();
    lab::write_filesystem(store_, large_parameters_, large_damage_);
    damaged_contents_ = dump_filesystem();
  }

  void spread_pools(uint32_t host_count, uint32_t pg_count) {
    cluster_.update_state([&](lab::MemoryClusterState& state) {
      state.osd_hosts.clear();
      for (uint32_t index = 0; index < host_count; ++index)
        state.osd_hosts.push_back(fmt::format("host{}", index));
      state.pools[0].pg_count = state.pools[1].pg_count = pg_count;
    });
  }

  std::map<std::string, uint64_t> count_tasks() {
    std::map<std::string, uint64_t> counts;
    for (const auto& stage : open_job().get_engine_job().get_status().progress.stages)
      counts[stage.name] = stage.task_count;
    return counts;
  }

  void expect_ground_truth() {
    EXPECT_THAT(lab::check_filesystem(store_, large_parameters_, large_damage_).examples,
                ::testing::IsEmpty());
  }

  const lab::NamespaceParameters large_parameters_{
      .file_count = 6000, .directory_percent = 20, .rank_count = 2};
  const lab::DamageParameters large_damage_{.lost_dirfrag_count = 20,
                                            .corrupt_dirfrag_count = 4,
                                            .rename_count = 300,
                                            .tied_rename_count = 40,
                                            .collision_count = 40,
                                            .directory_rename_count = 10,
                                            .cycle_count = 2,
                                            .destroyed_journal_count = 1};
};

TEST_F(LocalRepairTest, PlanAndTreeDoNotDependOnThePlacement) {
  const lab::MemoryStore initial_store = store_;
  const lab::MemoryClusterState initial_state = cluster_.get_state();
  const auto repair_filesystem = [&] {
    const job::RecoveryJob job = start_job();
    run_request(job, RequestKind::kRepair);
    return std::tuple(serialize(read_dataset(job, plan::kObjectChangesDataset)),
                      serialize(read_dataset(job, rules::kAuditDataset)), dump_filesystem());
  };
  const auto single_host_result = repair_filesystem();
  EXPECT_FALSE(count_tasks().contains("route_object_changes"));

  store_ = initial_store;
  cluster_.update_state([&](lab::MemoryClusterState& state) { state = initial_state; });
  spread_pools(kHostCount, 20);
  EXPECT_TRUE(repair_filesystem() == single_host_result);
  expect_ground_truth();
  for (const char* stage : {"build-objects", "write_objects", "write_statistics"})
    EXPECT_EQ(count_tasks().at(stage), kHostCount) << stage;
}

// A request that starts in Phase::kReopening runs none of the earlier stages of publication. With a writing
// mount, the statistics are written in that phase.
TEST_F(LocalRepairTest, RequestThatResumesAtTheStatisticsWritesThem) {
  spread_pools(kHostCount, 20);
  const job::RecoveryJob job = make_plan();
  const publish::MountLease lease(job, "mount-host");
  hooked_.before_write = [&](const store::WriteRequest& request) {
    if (is_in_filesystem(request.object) && cephfs::parse_object_name(request.object.name) &&
        read_phase() == Phase::kReopening)
      throw Error("injected failure");
  };
  expect_error(ExitCode::kFailure, "injected failure", [&] { run_request(job, RequestKind::kRepair); });
  EXPECT_FALSE(count_tasks().contains("write_tables"));
  hooked_.before_write = [](const auto&) {};
  run_request(job, RequestKind::kRepair);
  expect_ground_truth();
}

TEST_F(LocalRepairTest, PublicationResumesAfterThePgsHaveMoved) {
  spread_pools(kHostCount, 20);
  const job::RecoveryJob job = make_plan();
  run_partly(job, RequestKind::kRepair, 200);
  spread_pools(3, 20);
  run_request(job, RequestKind::kRepair);
  expect_ground_truth();
}

TEST_F(LocalRepairTest, OnlyDirfragsThatLoseAndGainAnInodeAreRead) {
  spread_pools(kHostCount, 20);
  const job::RecoveryJob job = make_plan();
  std::map<store::ObjectId, int> expected_counts;
  std::map<store::ObjectId, int> read_counts;
  for (const auto& change : read_dataset(job, plan::kObjectChangesDataset)) {
    if (cephfs::is_base_inode(change.inode) && change.data) continue;  // The scan records no version of it.
    read_counts[change.object] = 0;
    expected_counts[change.object] =
        publish::classify_removal(change, &plan::ValueChange::prior) == publish::RemovalKind::kSeparate;
  }
  ASSERT_THAT(expected_counts, ::testing::Contains(::testing::Pair(::testing::_, 1)));
  std::mutex mutex;
  hooked_.before_read = [&](const store::ReadRequest& request) {
    const std::lock_guard lock(mutex);
    if (read_counts.contains(request.object)) ++read_counts[request.object];
  };
  run_request(job, RequestKind::kRepair);
  hooked_.before_read = [](const auto&) {};
  EXPECT_TRUE(read_counts == expected_counts);
}

TEST_F(LocalRepairTest, FirstPassWritesNoBacktraceAndNoStatistics) {
  spread_pools(kHostCount, 20);
  const job::RecoveryJob job = make_plan();
  std::set<store::ObjectId> unwritten_dirfrags;
  for (const auto& change : read_dataset(job, plan::kObjectChangesDataset)) {
    if (!change.omap.empty() &&
        publish::classify_removal(change, &plan::ValueChange::prior) == publish::RemovalKind::kSeparate)
      unwritten_dirfrags.insert(change.object);
  }
  ASSERT_THAT(unwritten_dirfrags, ::testing::Not(::testing::IsEmpty()));
  std::mutex mutex;
  size_t early_backtrace_count = 0;
  hooked_.before_write = [&](const store::WriteRequest& request) {
    const std::lock_guard lock(mutex);
    unwritten_dirfrags.erase(request.object);
    if (request.object.pool != large_parameters_.data_pool) return;
    early_backtrace_count += !unwritten_dirfrags.empty();
    throw Error("injected failure");
  };
  expect_error(ExitCode::kFailure, "injected failure", [&] { run_request(job, RequestKind::kRepair); });
  hooked_.before_write = [](const auto&) {};
  EXPECT_EQ(early_backtrace_count, 0);
  EXPECT_FALSE(count_tasks().contains("write_statistics"));
}

TEST_F(LocalRepairTest, OfflineRepairRecordsTheVersionsOfItsObjects) {
  spread_pools(kHostCount, 20);
  const job::RecoveryJob job = make_plan();
  run_partly(job, RequestKind::kRepair, 200);  // The next request finds those objects written.
  run_request(job, RequestKind::kRepair);
  EXPECT_THAT(count_tasks(),
              ::testing::Contains(::testing::Key(::testing::StartsWith("read_repaired_versions"))));

  // An object of each pool that the plan creates, changes or removes.
  std::map<std::tuple<store::PoolId, bool, bool>, plan::ObjectChange> changes;
  for (const auto& change : read_dataset(job, plan::kObjectChangesDataset))
    changes[{change.object.pool, change.prior_version.has_value(), change.removes_object}] = change;
  ASSERT_GE(changes.size(), 3);
  const lab::MemoryStore repaired_store = store_;
  for (const auto& [kind, change] : changes) {
    for (const bool is_removal : {false, true}) {
      if (is_removal && change.removes_object) continue;
      store_.write_object({.object = change.object, .remove = is_removal});
      expect_error(ExitCode::kRefused,
                   (is_removal ? "removed object " : "written object ") + change.object.name,
                   [&] { run_request(job, RequestKind::kRecover); });
      store_ = repaired_store;
    }
  }

  for (int index = 0; index < 400; ++index) {
    const store::PoolId pool = index % 2 == 0 ? large_parameters_.metadata_pool : large_parameters_.data_pool;
    store_.write_object({.object = {pool, "", fmt::format("rbd_data.{}", index)}});
  }
  run_request(job, RequestKind::kRecover);
  EXPECT_EQ(read_phase(), Phase::kFinished);
}

TEST_F(LocalRepairTest, UndoRestoresAnInterruptedPublication) {
  spread_pools(kHostCount, 20);
  const job::RecoveryJob job = make_plan();
  run_partly(job, RequestKind::kRecover, 300);
  ASSERT_FALSE(is_unchanged());
  run_request(job, RequestKind::kUndo);
  EXPECT_TRUE(is_unchanged());
}

}  // namespace
}  // namespace nsrebuild::testing
