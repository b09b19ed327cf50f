// A job of a build with the same format and another planner revision is not continued.
#include "engine/envelope.h"
#include "replacement_fixture.h"

namespace nsrebuild::testing {
namespace {

class PlannerRevisionTest : public ReplacementTest, public ::testing::WithParamInterface<uint32_t> {
 protected:
  job::RecoveryJob open_job() { return job::RecoveryJob::open({store_, cluster_}, selector_); }
  PoolContents dump_filesystem() const {
    PoolContents contents = dump_contents(store_, {kMetadataPool, kDataPool});
    contents.erase({kMetadataPool, "nsrebuild", "state_pointer"});  // It is state of the job.
    return contents;
  }

  void change_stored_revision() {
    const job::RecoveryJob job = open_job();
    job::JobParameters parameters = job.get_parameters();
    parameters.planner_revision = GetParam();
    store_.write_object({.object = {kStatePool, job.get_location().rados_namespace, "job"},
                         .set_omap = {{"parameters", engine::encode_record(serialize(parameters))}}});
  }
};

INSTANTIATE_TEST_SUITE_P(Revisions, PlannerRevisionTest,
                         ::testing::Values(job::kPlannerRevision - 1, job::kPlannerRevision + 1));

TEST_P(PlannerRevisionTest, JobWithoutAPlanIsReplacedWithoutItsOptions) {
  start_job({.prefer_dentries = true});
  change_stored_revision();
  expect_error(ExitCode::kRefused, "began its scan", [&] { run_request(RequestKind::kPlan); });
  recover_filesystem();
  EXPECT_EQ(open_job().get_number(), 2);
  EXPECT_FALSE(open_job().get_parameters().settings.prefer_dentries);
}

TEST_P(PlannerRevisionTest, RefusalRunsNoRequest) {
  make_plan();
  change_stored_revision();
  expect_error(ExitCode::kRefused, "--restart", [&] { recover_filesystem(); });
  EXPECT_EQ(open_job().get_engine_job().get_status().request, "plan");
}

TEST_P(PlannerRevisionTest, RepairIsUndone) {
  const PoolContents contents = dump_filesystem();
  start_job();
  run_request(RequestKind::kRepair);
  change_stored_revision();
  expect_error(ExitCode::kRefused, "--restart", [&] { clean_up_job(1); });
  run_request(RequestKind::kUndo);
  EXPECT_TRUE(dump_filesystem() == contents);
}

TEST_P(PlannerRevisionTest, MountWritesAreRefusedAndEarlierOnesSurvive) {
  make_plan();
  write_through_mount();
  change_stored_revision();
  expect_error(ExitCode::kRefused, "--restart", [&] { start_mount(); });
  restart_and_compare();
}

TEST_P(PlannerRevisionTest, PlanIsRefusedAndReplacedAfterEachWrite) {
  make_plan();
  check_each_crash([&] { run_request(RequestKind::kRepair); },
                   [&] {
                     change_stored_revision();
                     const PoolContents contents = dump_filesystem();
                     expect_error(ExitCode::kRefused, "--restart", [&] { recover_filesystem(); });
                     EXPECT_TRUE(dump_filesystem() == contents);
                     restart_and_compare();
                   });
}

TEST_P(PlannerRevisionTest, RestartKeepsARepairThatAnotherProgramHasChanged) {
  start_job();
  run_request(RequestKind::kRepair);
  change_stored_revision();
  const job::RecoveryJob first_job = open_job();
  filesystem_.add_file(target_, "injected");
  expect_error(ExitCode::kRefused, "--restart", [&] { recover_filesystem(); });
  recover_filesystem({.restart = true});
  EXPECT_EQ(first_job.get_control_object().read_control().phase, Phase::kFinished);
  EXPECT_TRUE(has_dentry(target_, "injected"));
}

}  // namespace
}  // namespace nsrebuild::testing
