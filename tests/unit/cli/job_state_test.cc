// The state that `status` shows for a job that ends between two of its reads.
#include "../recovery/job_fixture.h"
#include "cli/job_json.h"

namespace nsrebuild::testing {
namespace {

using JobStateTest = JobFixture;

TEST_F(JobStateTest, EndedRequestHasItsLastPhase) {
  make_plan();
  HookedStore status_store(store_);
  const job::Backend status_backend{status_store, cluster_};
  const job::RecoveryJob job = job::RecoveryJob::open(status_backend, selector_);
  std::optional<store::ObjectId> first_object;
  status_store.before_read = [&](const store::ReadRequest& request) {
    if (!first_object) first_object = request.object;
    if (request.object != first_object && read_phase() == Phase::kPlanning)
      run_request(open_job(), RequestKind::kRepair);
  };

  const cli::JobState state = cli::read_job_state(job);

  ASSERT_EQ(read_phase(), Phase::kRepaired);
  EXPECT_TRUE(state.status.request == "plan" || state.control.phase == Phase::kRepaired);
}

}  // namespace
}  // namespace nsrebuild::testing
