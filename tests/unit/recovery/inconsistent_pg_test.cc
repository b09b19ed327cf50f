// A scrub error that the preflight has seen, and that Ceph forgets without a repair.
#include "job_fixture.h"

namespace nsrebuild::testing {
namespace {

class ScrubbedCluster : public lab::MemoryCluster {
 public:
  using MemoryCluster::MemoryCluster;

  std::set<std::string> list_inconsistent_pgs(store::PoolId pool,
                                              const std::set<std::string>& earlier_pg_ids) override {
    if (pool == 1 && is_error_reported) return {"1.3"};
    return is_repaired ? std::set<std::string>() : earlier_pg_ids;
  }

  bool is_error_reported = false;
  bool is_repaired = false;
};

using InconsistentPgTest = JobFixture;

TEST_F(InconsistentPgTest, RefusalOfThePreflightAppliesToThePlanAndItsSuccessor) {
  ScrubbedCluster cluster(cluster_.get_state(), &store_);
  const job::Backend backend{store_, cluster};
  const auto restart_job = [&] { return recovery::start_job(backend, selector_, {.restart = true}); };
  const job::RecoveryJob first_job = restart_job();
  run_request(first_job, RequestKind::kPlan);

  cluster.is_error_reported = true;
  expect_error(ExitCode::kRefused, "1.3", restart_job);
  cluster.is_error_reported = false;
  expect_error(ExitCode::kRefused, "deep and clean", restart_job);
  cluster.is_repaired = true;
  expect_error(ExitCode::kRefused, "--restart", [&] { run_request(first_job, RequestKind::kRecover); });

  run_request(restart_job(), RequestKind::kPlan);
  cluster.is_repaired = false;  // A later shallow scrub.
  run_request(restart_job(), RequestKind::kRecover);
  EXPECT_THAT(lab::check_filesystem(store_, parameters_, damage_).examples, ::testing::IsEmpty());
}

}  // namespace
}  // namespace nsrebuild::testing
