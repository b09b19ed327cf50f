// The retirement of a job must merge the undo images of the system objects before it reads them.
#include "replacement_fixture.h"

namespace nsrebuild::testing {
namespace {

class MergedUndoImagesTest : public ReplacementTest {
 protected:
  MergedUndoImagesTest() {
    for (int index = 0; index < 64; ++index) {
      store_.write_object({.object = {kMetadataPool, "", fmt::format("mds0_openfiles.{:x}", index)},
                           .replace_data = "table"});
    }
    start_job();
    run_command([&](const job::Backend& backend) {
      run_answered_request(job::RecoveryJob::open(backend, selector_), {RequestKind::kPlan},
                           {.thread_count = 8});
    });
    interrupt_moves();
  }

  // With this limit, a stage merges each input that has more than two overlapping runs.
  void retire_job() { start_job({.restart = true, .worker = {.memory_limit_bytes = 96 << 10}}); }
};

TEST_F(MergedUndoImagesTest, LostOutputOfTheMergeIsRecomputedAndTheJobIsRolledBack) {
  const State interrupted = save_state();
  size_t run_count = 1;
  for (size_t lost_index = 0; lost_index < run_count; ++lost_index) {
    SCOPED_TRACE(lost_index);
    restore_state(interrupted);
    run_count = 0;
    hooked_.after_write = [&](const store::WriteRequest& request) {
      if (request.object.name.starts_with("run.") && run_count++ == lost_index)
        store_.write_object({.object = request.object, .remove = true});
    };
    retire_job();
    hooked_.after_write = [](const auto&) {};
    EXPECT_GT(run_count, 1);
    EXPECT_TRUE(has_dentry(source_, "symlink"));
  }
  restart_and_compare();
}

TEST_F(MergedUndoImagesTest, LostInputOfTheMergeKeepsTheWritesAndTheJobIsReplaced) {
  delete_runs();
  retire_job();
  EXPECT_FALSE(has_dentry(source_, "symlink"));
  restart_and_compare();
}

}  // namespace
}  // namespace nsrebuild::testing
