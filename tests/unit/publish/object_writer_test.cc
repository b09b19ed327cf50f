// Interrupts a writer at each of its steps, for each shape of change, and compares the resulting object.
#include "publish/object_writer.h"

#include <gmock/gmock.h>

#include "empty_job.h"
#include "hooked_store.h"

namespace nsrebuild::publish {
namespace {

using plan::ObjectChange;
using plan::ValueChange;
using testing::PoolContents;

constexpr store::PoolId kPool = 1;
constexpr uint64_t kPriorMtime = 12345;
// More steps than any shape needs: reads, precondition checks, and both sides of writes.
constexpr int kMaxStepCount = 24;

enum class Operation : uint8_t { kModify, kCreate, kRemove };

struct Crash {};

class ObjectWriterTest : public ::testing::TestWithParam<std::tuple<Operation, uint32_t>> {
 protected:
  ObjectWriterTest() {
    cluster_.update_state([](lab::MemoryClusterState& state) {
      state.pools.push_back({.id = job::kTestStatePool, .name = "spare"});
    });
  }

  // Each part changes one key, adds one and removes one, as far as the operation allows.
  void reset_object() {
    const auto [operation, part_count] = GetParam();
    const auto make_value = [operation = operation](const char* prior, const char* planned) {
      ValueChange value;
      if (prior != nullptr && operation != Operation::kCreate) value.prior = prior;
      if (planned != nullptr && operation != Operation::kRemove) value.planned = planned;
      return value;
    };
    changes_.assign(part_count, {.object = object_, .removes_object = operation == Operation::kRemove});
    for (uint32_t index = 0; index < part_count; ++index) {
      ObjectChange& part = changes_[index];
      part.part_index = index;
      const std::string prefix = std::to_string(index);
      part.omap = {{prefix + "changed", make_value("old", "new")},
                   {prefix + "added", make_value(nullptr, "new")},
                   {prefix + "removed", make_value("old", nullptr)}};
      std::erase_if(part.omap, [](const auto& entry) { return entry.second.prior == entry.second.planned; });
    }
    changes_.back().data = make_value("old data", "new");
    changes_.back().omap_header = make_value("old header", "new");
    changes_.back().xattrs["parent"] = make_value("old backtrace", "new");

    write_side(&ValueChange::planned, operation != Operation::kRemove);
    planned_ = dump_contents();
    const uint64_t version = write_side(&ValueChange::prior, operation != Operation::kCreate);
    prior_ = dump_contents();
    for (ObjectChange& part : changes_) {
      if (version != 0) part.prior_version = version;
      part.prior_mtime_ns = kPriorMtime;
    }
    open_mode_ = WriteMode::kApply;
  }

  // Replaces the object with one side of the change, and returns its version.
  uint64_t write_side(std::optional<std::string> ValueChange::*side, bool exists) {
    store_.write_object({.object = object_, .remove = true});
    if (!exists) return 0;
    const ObjectChange& last = changes_.back();
    store::WriteRequest request{.object = object_,
                                .replace_data = (*last.data).*side,
                                .set_xattrs = {{"parent", *(last.xattrs.at("parent").*side)}},
                                .omap_header = (*last.omap_header).*side,
                                .mtime_ns = kPriorMtime};
    for (const ObjectChange& part : changes_) {
      for (const auto& [key, value] : part.omap) {
        if (value.*side) request.set_omap[key] = *(value.*side);
      }
    }
    if (std::get<Operation>(GetParam()) == Operation::kModify) request.set_omap["unlisted"] = "kept";
    return store_.write_object(request).version;
  }

  // Runs a writer whose precondition holds while open_mode_ is `mode`. Calls `interrupt` before step `step`.
  void run_writer(WriteMode mode, int step = -1, const std::function<void()>& interrupt = {}) {
    int step_index = 0;
    const auto count_step = [&] {
      if (step_index++ == step) interrupt();
    };
    testing::HookedStore hooked(store_);
    const auto count_request = [&](const auto& request) {
      if (request.object.pool == kPool) count_step();
    };
    hooked.before_read = count_request;
    hooked.before_write = count_request;
    hooked.after_write = count_request;
    const job::FilesystemWriter writer(job::create_empty_job(hooked, cluster_), [&](const job::Control&) {
      count_step();
      if (open_mode_ != mode) throw Error("the precondition has ended", ExitCode::kRefused);
    });
    write_changes(writer, changes_, mode);
    ASSERT_LT(step_index, kMaxStepCount);
  }

  void run_until_crash(WriteMode mode, int step) {
    open_mode_ = mode;
    try {
      run_writer(mode, step, [] { throw Crash(); });
    } catch (const Crash&) {
      ++crash_count_;
    }
  }

  // Pauses a writer at each step, runs `meanwhile`, and expects that the writer then changes nothing.
  void expect_delayed_writer_changes_nothing(WriteMode mode, const std::function<void()>& meanwhile) {
    int pause_count = 0;
    for (int step = 0; step < kMaxStepCount; ++step) {
      reset_object();
      if (mode == WriteMode::kRevert) run_writer(WriteMode::kApply);
      open_mode_ = mode;
      std::optional<PoolContents> expected;
      try {
        run_writer(mode, step, [&] {
          meanwhile();
          expected = dump_contents();
        });
      } catch (const Error& error) {
        EXPECT_EQ(error.get_exit_code(), ExitCode::kRefused) << error.what();
      }
      if (!expected) continue;
      ++pause_count;
      EXPECT_EQ(dump_contents(), *expected) << "step " << step;
    }
    EXPECT_GE(pause_count, 3);
  }

  void run_to_end(WriteMode mode) {
    open_mode_ = mode;
    run_writer(mode);
    open_mode_.reset();
  }

  PoolContents dump_contents() const { return testing::dump_contents(store_, {kPool}); }

  lab::MemoryStore store_;
  lab::MemoryCluster cluster_;
  const store::ObjectId object_{kPool, "", "10000000001.00000000"};
  std::vector<ObjectChange> changes_;
  PoolContents prior_;
  PoolContents planned_;
  std::optional<WriteMode> open_mode_;
  int crash_count_ = 0;
};

TEST_P(ObjectWriterTest, ResumesAfterACrashOrLostReplyAtEveryStep) {
  for (int step = 0; step < kMaxStepCount; ++step) {
    reset_object();
    run_until_crash(WriteMode::kApply, step);
    run_to_end(WriteMode::kApply);
    EXPECT_EQ(dump_contents(), planned_) << "step " << step;
  }
  EXPECT_GE(crash_count_, 3);
}

TEST_P(ObjectWriterTest, RevertsAnyPartialWriteDespiteACrashAtEveryStep) {
  for (int apply_step = 0; apply_step < kMaxStepCount; ++apply_step) {
    for (int revert_step = 0; revert_step < kMaxStepCount; ++revert_step) {
      reset_object();
      run_until_crash(WriteMode::kApply, apply_step);
      run_to_end(WriteMode::kCheckRevert);
      run_until_crash(WriteMode::kRevert, revert_step);
      run_to_end(WriteMode::kRevert);
      EXPECT_EQ(dump_contents(), prior_) << "steps " << apply_step << " and " << revert_step;
    }
  }
}

class CreatedObjectTest : public ObjectWriterTest {};

INSTANTIATE_TEST_SUITE_P(OnePart, CreatedObjectTest, ::testing::Values(std::tuple(Operation::kCreate, 1U)));
INSTANTIATE_TEST_SUITE_P(ThreeParts, CreatedObjectTest,
                         ::testing::Values(std::tuple(Operation::kCreate, 3U)));

TEST_P(CreatedObjectTest, RevertKeepsWhatAnotherProgramAddedToACreatedObject) {
  for (const store::WriteRequest& addition :
       {store::WriteRequest{.object = object_, .replace_data = "restored"},
        store::WriteRequest{.object = object_, .set_xattrs = {{"layout", "restored"}}},
        store::WriteRequest{.object = object_, .set_omap = {{"other", "restored"}}},
        store::WriteRequest{.object = object_, .set_omap = {{"2added", "restored"}}}}) {
    reset_object();
    changes_.back().data.reset();
    run_to_end(WriteMode::kApply);
    store_.write_object(addition);
    const PoolContents expected = dump_contents();
    EXPECT_THAT(
        [&] { run_to_end(WriteMode::kCheckRevert); },
        ::testing::ThrowsMessage<Error>(::testing::HasSubstr("recover --restart --state-pool spare")));
    run_to_end(WriteMode::kRollBack);
    EXPECT_EQ(dump_contents(), expected);
  }
}

TEST_P(ObjectWriterTest, DuplicateWritersBothSucceed) {
  for (int step = 0; step < kMaxStepCount; ++step) {
    reset_object();
    run_writer(WriteMode::kApply, step, [&] { run_writer(WriteMode::kApply); });
    EXPECT_EQ(dump_contents(), planned_) << "step " << step;
  }
}

TEST_P(ObjectWriterTest, DelayedWriterChangesNothingAfterAnMdsRestoredThePriorContents) {
  expect_delayed_writer_changes_nothing(WriteMode::kApply, [&] {
    run_to_end(WriteMode::kApply);
    write_side(&ValueChange::prior, !prior_.empty());
  });
}

TEST_P(ObjectWriterTest, DelayedWriterChangesNothingAfterAnMdsRemovedTheObject) {
  expect_delayed_writer_changes_nothing(WriteMode::kApply, [&] {
    run_to_end(WriteMode::kApply);
    store_.write_object({.object = object_, .remove = true});
  });
}

TEST_P(ObjectWriterTest, DelayedWriterChangesNothingAfterUndo) {
  expect_delayed_writer_changes_nothing(WriteMode::kApply, [&] { run_to_end(WriteMode::kRevert); });
}

TEST_P(ObjectWriterTest, DelayedWriterChangesNothingAfterInvalidation) {
  expect_delayed_writer_changes_nothing(WriteMode::kApply, [&] { run_to_end(WriteMode::kInvalidate); });
}

TEST_P(ObjectWriterTest, DelayedUndoChangesNothingAfterALaterJobWroteThePlannedContents) {
  expect_delayed_writer_changes_nothing(WriteMode::kRevert, [&] {
    run_to_end(WriteMode::kRevert);
    write_side(&ValueChange::planned, !planned_.empty());
  });
}

TEST_P(ObjectWriterTest, StopsAtAnObjectThatAnotherProgramModified) {
  reset_object();
  store_.write_object({.object = object_, .omap_header = "foreign", .set_omap = {{"foreign", "value"}}});
  const PoolContents expected = dump_contents();
  const auto reports_conflict = ::testing::ThrowsMessage<Error>(::testing::HasSubstr(object_.name));
  EXPECT_THAT([&] { run_to_end(WriteMode::kApply); }, reports_conflict);
  EXPECT_THAT([&] { run_to_end(WriteMode::kCheckRevert); }, reports_conflict);
  EXPECT_EQ(dump_contents(), expected);
  run_to_end(WriteMode::kRollBack);
  EXPECT_EQ(dump_contents().at(object_).omap_header, "foreign");
}

INSTANTIATE_TEST_SUITE_P(Shapes, ObjectWriterTest,
                         ::testing::Combine(::testing::Values(Operation::kModify, Operation::kCreate,
                                                              Operation::kRemove),
                                            ::testing::Values(1, 3)));

}  // namespace
}  // namespace nsrebuild::publish
