// A deleted job is told from one that has lost its job and control objects without a search for its evidence.
#include "recovery/lost_job_objects.h"
#include "replacement_fixture.h"

namespace nsrebuild::testing {
namespace {

class DeletedJobTest : public ReplacementTest {
 protected:
  std::string get_counter_name() const {
    return fmt::format("fs{}", cluster_.get_state().filesystems.front().id);
  }
  std::string get_namespace(uint64_t number) const {
    return fmt::format("{}.job{}", get_counter_name(), number);
  }

  // Returns how many reads `action` sends to the objects of job `number`.
  size_t count_job_reads(uint64_t number, const std::function<void()>& action) {
    std::atomic<size_t> read_count = 0;
    const std::string rados_namespace = get_namespace(number);
    hooked_.before_read = [&](const store::ReadRequest& request) {
      if (request.object.rados_namespace == rados_namespace) ++read_count;
    };
    action();
    hooked_.before_read = [](const auto&) {};
    return read_count;
  }

  // Leaves a half-published job `number` without its job and control objects, and replaces it.
  void check_recovery_after_object_loss(uint64_t number) {
    interrupt_moves();
    for (const char* name : {"job", "recovery_control"}) {
      const store::ObjectId object{kStatePool, get_namespace(number), name};
      ASSERT_TRUE(store_.write_object({.object = object, .require_exists = true, .remove = true}).applied);
    }
    restart_and_compare();
  }
};

// A search for a move log and for orphan directories takes 4,224 reads.
constexpr size_t kMaxReadCount = 32;

TEST_F(DeletedJobTest, CleanupAndRestartReadFewObjectsOfADeletedJob) {
  make_plan();
  make_plan({.restart = true});
  clean_up_job(1);

  const auto check_before_cleanup = [&](const job::Backend& backend) {
    recovery::require_control_object(job::RecoveryJob::open(backend, selector_));
  };
  EXPECT_LE(count_job_reads(1, [&] { run_command(check_before_cleanup); }), kMaxReadCount);
  EXPECT_LE(count_job_reads(1, [&] { start_job({.restart = true}); }), kMaxReadCount);
}

TEST_F(DeletedJobTest, EvidenceOfALostJobIsFoundAfterADeletedJob) {
  make_plan();
  clean_up_job(1);
  check_recovery_after_object_loss(2);
}

TEST_F(DeletedJobTest, EvidenceOfALostJobIsFoundIfADamagedCounterHasReusedItsNumber) {
  make_plan();
  clean_up_job(1);
  store_.write_object({.object = {kStatePool, "", get_counter_name()}, .replace_data = "\x81"});
  check_recovery_after_object_loss(1);
}

}  // namespace
}  // namespace nsrebuild::testing
