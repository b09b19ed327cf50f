// A coordinator that has lost its lease may still complete a change of phase, which its successor then meets.
#include "replacement_fixture.h"

namespace nsrebuild::testing {
namespace {

using LatePhaseChangeTest = ReplacementTest;

TEST_F(LatePhaseChangeTest, SuccessorContinuesInTheNewPhase) {
  make_plan();
  job::ControlObject control(store_, {});
  run_command([&](const job::Backend& backend) {
    control = job::ControlObject(store_, job::RecoveryJob::open(backend, selector_).get_location());
  });
  std::optional<State> last_publishing_state;
  hooked_.after_write = [&](const store::WriteRequest&) {
    if (control.read_control().phase == job::Phase::kPublishing) last_publishing_state = save_state();
  };
  run_request(RequestKind::kRecover);
  restore_state(last_publishing_state.value());

  // The successor stores this value after it has read the phase.
  bool has_advanced = false;
  hooked_.after_write = [&](const store::WriteRequest& request) {
    if (request.set_omap.contains("value.publication_attempt_count") && !std::exchange(has_advanced, true))
      control.advance_phase(job::Phase::kPublishing, job::Phase::kReopening);
  };
  EXPECT_THAT(run_request(RequestKind::kRecover), HasSubstr("all of its ranks are active"));
  EXPECT_TRUE(has_advanced);
  EXPECT_EQ(read_tree(), expected_);
}

}  // namespace
}  // namespace nsrebuild::testing
