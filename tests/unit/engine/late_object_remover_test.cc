#include "engine/state/late_object_remover.h"

#include <gtest/gtest.h>

#include "tests/unit/store/timed_store.h"

namespace nsrebuild::engine {
namespace {

TEST(LateObjectRemoverTest, RemovesTheObjectOfAQueuedWriteThatEndsAfterTheJobsDeletion) {
  testing::TimedStore store;
  const JobContext context{store, get_system_runtime(), {9, "job"}, /*job_id=*/7};
  const store::ObjectId job_object = context.get_object_id(kJobObjectName);
  const store::ObjectId run_object = context.get_object_id("run", 1);
  store.write_object(
      {.object = job_object, .set_omap = {{kControlKey, encode_record(Control{.job_id = 7})}}});
  {
    LateObjectRemover remover(context);
    const std::unique_ptr<store::OperationQueue> queue = remover.open_queue();
    queue->start_write({.object = run_object, .replace_data = "records"}, [](const auto&) {});
    ASSERT_FALSE(remover.read_control().is_deleted);
    store.write_object({.object = job_object, .remove = true});
    ASSERT_FALSE(store.read_object({.object = run_object}).exists);
    queue->finish_operations();
    ASSERT_TRUE(store.read_object({.object = run_object}).exists);
  }
  EXPECT_FALSE(store.read_object({.object = run_object}).exists);
}

}  // namespace
}  // namespace nsrebuild::engine
