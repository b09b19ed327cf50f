// A recovery with a scratch pool, and the choice to create one.
#include "recovery/scratch_data.h"

#include "job_fixture.h"
#include "recovery/cleanup.h"

namespace nsrebuild::testing {
namespace {

constexpr store::PoolId kScratchPool = 20;

class ScratchPoolTest : public JobFixture {
 protected:
  ScratchPoolTest() {
    cluster_.update_state([](lab::MemoryClusterState& state) {
      state.pools.push_back(
          {.id = kScratchPool, .name = "nsrebuild.cephfs.scratch", .applications = {{"nsrebuild", {}}}});
    });
  }

  void remove_scratch_objects() {
    for (const auto& [object, contents] : store_.dump_pool(kScratchPool))
      store_.write_object({.object = object, .remove = true});
  }

  // Recovers, and calls `lose_data` at the first read of the scratch pool after `write_count` writes to it.
  void recover_with_loss(int write_count, const std::function<void()>& lose_data) {
    std::atomic<int> remaining_count = write_count;
    std::once_flag once;
    hooked_.after_write = [&](const store::WriteRequest& request) {
      remaining_count -= request.object.pool == kScratchPool;
    };
    hooked_.before_read = [&](const store::ReadRequest& request) {
      if (request.object.pool != kScratchPool) return;
      if (remaining_count <= 0) std::call_once(once, lose_data);
      if (error_number_ != 0) throw store::StoreError("injected error", error_number_);
    };
    run_request(start_job(), RequestKind::kRecover);
    hooked_.after_write = [](const auto&) {};
    hooked_.before_read = [](const auto&) {};
    EXPECT_LE(remaining_count, 0);
    expect_recovered();
  }

  std::atomic<int> error_number_ = 0;
};

TEST_F(ScratchPoolTest, NothingReadsItAfterThePlan) {
  const job::RecoveryJob job = make_plan();
  EXPECT_THAT(store_.dump_pool(kScratchPool), ::testing::Not(::testing::IsEmpty()));
  remove_scratch_objects();
  hooked_.before_read = [](const store::ReadRequest& request) {
    EXPECT_NE(request.object.pool, kScratchPool);
  };
  run_request(job, RequestKind::kRepair);
  run_request(job, RequestKind::kUndo);
  EXPECT_TRUE(is_unchanged());
  EXPECT_THAT(store_.dump_pool(kScratchPool), ::testing::IsEmpty());
}

TEST_F(ScratchPoolTest, LostRunsAreRecomputed) {
  recover_with_loss(8, [&] { remove_scratch_objects(); });
  // The log has no reference to the objects of cancelled attempts, so only a cleanup finds them.
  recovery::clean_up_job(open_job(), /*discards_audit_log=*/true);
  EXPECT_THAT(store_.dump_pool(kScratchPool), ::testing::IsEmpty());
}

TEST_F(ScratchPoolTest, RunsOfADeletedPoolAreRecomputedInTheStatePool) {
  recover_with_loss(8, [&] { error_number_ = ENOENT; });
}

TEST_F(ScratchPoolTest, ForbiddenOrFullPoolIsNotUsed) {
  std::atomic<int> write_count = 0;
  hooked_.before_write = [&](const store::WriteRequest& request) {
    if (request.object.pool == kScratchPool)
      throw store::StoreError("injected error", ++write_count % 2 == 0 ? ENOSPC : EPERM);
  };
  run_request(start_job(), RequestKind::kRecover);
  EXPECT_GT(write_count, 0);
  expect_recovered();
  hooked_.before_write = [](const auto&) {};
}

TEST_F(ScratchPoolTest, PoolOfAnotherApplicationIsNotUsed) {
  cluster_.update_state([](lab::MemoryClusterState& state) { state.pools.back().applications["cephfs"]; });
  make_plan();
  EXPECT_THAT(store_.dump_pool(kScratchPool), ::testing::IsEmpty());
}

TEST_F(ScratchPoolTest, CleanupDeletesOnlyTheJobsObjects) {
  const store::ObjectId other_object{kScratchPool, "fs1.job7", "run.0000000000000001"};
  store_.write_object({.object = other_object});
  recovery::clean_up_job(make_plan(), /*discards_audit_log=*/true);
  EXPECT_THAT(store_.dump_pool(kScratchPool), ::testing::ElementsAre(::testing::Key(other_object)));
}

TEST_F(ScratchPoolTest, StateStoreWritesNoRunToAPoolOfTheFilesystem) {
  store::ObjectStore& store = start_job().get_store();
  EXPECT_TRUE(store.write_object({.object = {kScratchPool, "fs1.job1", "run.1"}}).applied);
  EXPECT_THROW(store.write_object({.object = {parameters_.data_pool, "fs1.job1", "run.1"}}), Error);
  EXPECT_THROW(store.write_object({.object = {kScratchPool, "fs1.job1", "job"}}), Error);
}

// The state pool has 2 hosts.
class ScratchModelTest : public ::testing::Test {
 protected:
  ScratchModelTest() {
    cluster_.update_state([](lab::MemoryClusterState& state) { state.osd_hosts = {"a", "b"}; });
  }

  void add_data_pool(store::PoolInfo pool, int host_count) {
    admin::PoolReport& report = preflight_.pools.emplace_back(admin::PoolReport{.pool = std::move(pool)});
    for (int index = 0; index < 100; ++index)
      report.placements.push_back({.host = std::to_string(index % host_count)});
  }

  // Returns the CRUSH rule of the created pool.
  std::optional<int32_t> create_pool() {
    recovery::create_scratch_pool(cluster_, preflight_, /*state_pool=*/1, "cephfs");
    const std::optional<store::PoolInfo> pool = cluster_.find_pool("nsrebuild.cephfs.scratch");
    return pool ? std::optional(pool->crush_rule) : std::nullopt;
  }

  lab::MemoryCluster cluster_{lab::make_failed_filesystem_state()};
  admin::Preflight preflight_{.state_bytes = 1 << 30};
};

TEST_F(ScratchModelTest, WidestReplicatedDataPoolWithSpaceIsTheModel) {
  add_data_pool({.id = 11, .crush_rule = 1}, 8);
  add_data_pool({.id = 12, .crush_rule = 2}, 20);
  add_data_pool({.id = 13, .crush_rule = 3}, 10);
  add_data_pool({.id = 14, .crush_rule = 4, .erasure_coded = true}, 50);
  add_data_pool({.id = 15, .crush_rule = 5}, 50);
  cluster_.update_state(
      [](lab::MemoryClusterState& state) { state.pool_usage[15].available_bytes = 1 << 29; });
  EXPECT_EQ(create_pool(), 2);
}

TEST_F(ScratchModelTest, NoPoolIsCreatedForSimilarHostsOrASmallJob) {
  add_data_pool({.id = 11}, 7);
  EXPECT_EQ(create_pool(), std::nullopt);
  add_data_pool({.id = 12}, 50);
  preflight_.state_bytes = 100 << 20;
  EXPECT_EQ(create_pool(), std::nullopt);
}

}  // namespace
}  // namespace nsrebuild::testing
