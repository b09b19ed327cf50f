// Which earlier job a command continues, and with which options, after damage to the jobs' state.
#include "job/interlock_keys.h"
#include "job/job_owner.h"
#include "job_fixture.h"

namespace nsrebuild::testing {
namespace {

class JobIdentityTest : public JobFixture {
 protected:
  void update_mds_map(const std::function<void(store::FilesystemInfo&)>& update) {
    cluster_.update_state([&](lab::MemoryClusterState& state) { update(state.filesystems[0]); });
  }

  store::PoolId add_untagged_pool(const std::string& name) {
    store::PoolId id = 0;
    cluster_.update_state([&](lab::MemoryClusterState& state) {
      id = state.pools.back().id + 1;
      state.pools.push_back({.id = id, .name = name, .pg_count = 1});
    });
    return id;
  }

  job::RecoveryJob publish_partly_and_lose_pointer(const job::JobSelector& selector) {
    job::RecoveryJob job = recovery::start_job(backend_, selector, {});
    run_partly(job, RequestKind::kRecover, 20);
    store_.write_object(
        {.object = {parameters_.metadata_pool, "nsrebuild", "state_pointer"}, .remove = true});
    return job;
  }

  void expect_successor_keeps_option() {
    const job::RecoveryJob successor = start_job();
    EXPECT_EQ(successor.get_number(), 2);
    EXPECT_TRUE(successor.get_parameters().settings.prefer_dentries);
  }
};

TEST_F(JobIdentityTest, RepairInAnUntaggedPoolIsFoundWithoutThePointer) {
  add_untagged_pool("operator");
  const job::RecoveryJob first = publish_partly_and_lose_pointer({"cephfs", "operator"});
  const job::RecoveryJob resumed = start_job();
  EXPECT_EQ(resumed.get_location().pool, first.get_location().pool);
  run_request(resumed, RequestKind::kRecover);
  expect_recovered();
}

TEST_F(JobIdentityTest, RepairOfAnEarlierFilesystemIdIsFoundWithoutThePointer) {
  publish_partly_and_lose_pointer(selector_);
  update_mds_map([](store::FilesystemInfo& filesystem) {
    filesystem.id = 7;
    filesystem.last_failure_id = store::kMdsEpochFailureIdBase + 1;
  });
  const job::RecoveryJob successor = start_job();
  EXPECT_EQ(successor.get_number(), 2);
  run_request(successor, RequestKind::kRecover);
  expect_recovered();
}

TEST_F(JobIdentityTest, RepairOfAnotherMetadataPoolDoesNotExplainTheInterlock) {
  const store::PoolId state_pool = add_untagged_pool("operator");
  publish_partly_and_lose_pointer({"cephfs", "operator"});
  const store::PoolId metadata_pool = add_untagged_pool("other_metadata");
  store_.write_object(
      {.object = {metadata_pool, "", "mds0_sessionmap"}, .set_omap = {{job::kInterlockKey, ""}}});
  update_mds_map([&](store::FilesystemInfo& filesystem) { filesystem.metadata_pool = metadata_pool; });
  EXPECT_NE(start_job().get_location().pool, state_pool);
}

TEST_F(JobIdentityTest, JobThatSharesNoPoolWithTheFilesystemIsRefused) {
  make_plan();
  const store::PoolId metadata_pool = add_untagged_pool("other_metadata");
  const store::PoolId data_pool = add_untagged_pool("other_data");
  update_mds_map([&](store::FilesystemInfo& filesystem) {
    filesystem.metadata_pool = metadata_pool;
    filesystem.data_pools = {data_pool};
  });
  expect_error(ExitCode::kRefused, "other pools", [&] { job::open_own_job(backend_, selector_); });
  expect_error(ExitCode::kRefused, "--state-pool", [&] { start_job(); });
  EXPECT_EQ(recovery::start_job(backend_, {"cephfs", "spare"}, {}).get_number(), 1);
}

TEST_F(JobIdentityTest, OptionsOutliveAnInterruptionAfterACorruptControlRecord) {
  const job::RecoveryJob first = start_job({.prefer_dentries = true});
  run_request(first, RequestKind::kPlan);
  store_.write_object({.object = first.get_control_object().get_object_id(),
                       .set_omap = {{"control", std::string(32, '\xff')}}});
  expect_error(ExitCode::kFailure, "injected failure", [&] {
    start_job({.on_preflight = [](const admin::Preflight&) { throw Error("injected failure"); }});
  });
  expect_successor_keeps_option();
}

TEST_F(JobIdentityTest, OptionsOutliveAnInterruptionAfterAStaleJobIsAbandoned) {
  run_request(start_job({.prefer_dentries = true}), RequestKind::kPlan);
  store_.write_object(
      {.object = {parameters_.data_pool, "", "20000100000.00000001"}, .replace_data = "data"});
  hooked_.before_write = [](const store::WriteRequest& request) {
    if (request.object.rados_namespace == "fs1.job2") throw Error("injected failure");
  };
  expect_error(ExitCode::kFailure, "injected failure", [&] { start_job(); });
  hooked_.before_write = [](const auto&) {};
  expect_successor_keeps_option();
}

TEST_F(JobIdentityTest, UndoOfAStaleJobDropsItsOptions) {
  const job::RecoveryJob first = start_job({.infer_owners = true});
  run_request(first, RequestKind::kPlan);
  const store::PoolId pool = add_untagged_pool("further");
  update_mds_map([&](store::FilesystemInfo& filesystem) { filesystem.data_pools.push_back(pool); });
  run_request(first, RequestKind::kUndo);
  EXPECT_FALSE(start_job().get_parameters().settings.infer_owners);
}

}  // namespace
}  // namespace nsrebuild::testing
