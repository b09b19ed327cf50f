// The writers of tasks share a registration, and check the phase through its markers.
#include <gmock/gmock.h>

#include "tests/unit/publish/empty_job.h"
#include "tests/unit/publish/hooked_store.h"

namespace nsrebuild::job {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

struct Crash {};

class TaskWriterTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kMarkerCount = 3;

  TaskWriterTest() { control_.advance_phase(Phase::kPlanning, Phase::kPublishing); }

  PhaseMarkers provide_markers(uint64_t id = 1) {
    return control_.provide_markers(Phase::kPublishing, {id, kMarkerCount});
  }

  void write_object(const PhaseMarkers& markers, uint32_t marker_index = 0) {
    const FilesystemWriter writer(registration_, Phase::kPublishing,
                                  {control_.get_marker_object(markers, marker_index)}, [] {});
    writer.update_objects({{object_}}, [](size_t, const store::ReadResult&) {
      return store::WriteRequest{.replace_data = "new"};
    });
  }

  void expect_refusal(const PhaseMarkers& markers) {
    registration_->hold_entry([&] {
      // As for a writer that has registered within the phase, only the markers can refuse.
      registration_->add_entry();
      registration_->confirm_entry([] {});
      for (uint32_t index = 0; index < kMarkerCount; ++index)
        EXPECT_THAT([&] { write_object(markers, index); }, ThrowsMessage<Error>(HasSubstr("requires phase")));
    });
  }

  size_t count_registry_entries() const {
    size_t count = 0;
    for (const auto& [id, object] : store_.dump_pool(kTestStatePool))
      count += id.name.find(".writers") != std::string::npos ? object.omap.size() : 0;
    return count;
  }

  lab::MemoryStore store_;
  testing::HookedStore hooked_{store_};
  lab::MemoryCluster cluster_;
  const RecoveryJob job_ = create_empty_job(hooked_, cluster_);
  const ControlObject control_ = job_.get_control_object();
  const std::shared_ptr<WriterRegistration> registration_ = std::make_shared<WriterRegistration>(job_);
  const store::ObjectId object_{1, "", "10000000000.00000000"};
};

TEST_F(TaskWriterTest, OnlyTheFirstBatchRegistersAndReadsTheControl) {
  const PhaseMarkers markers = provide_markers();
  int state_write_count = 0;
  int control_read_count = 0;
  hooked_.before_read = [&](const store::ReadRequest& request) {
    control_read_count += request.object == control_.get_object_id() ? 1 : 0;
  };
  hooked_.before_write = [&](const store::WriteRequest& request) {
    state_write_count += request.object.pool == kTestStatePool ? 1 : 0;
    if (request.object == object_) {
      EXPECT_EQ(count_registry_entries(), 1);
    }
  };
  registration_->hold_entry([&] {
    for (int index = 0; index < 10; ++index) write_object(markers);
  });
  EXPECT_EQ(state_write_count, 2);
  EXPECT_EQ(control_read_count, 1);
  EXPECT_EQ(count_registry_entries(), 0);
}

TEST_F(TaskWriterTest, AWriteWithoutAResultKeepsTheEntryAfterLaterBatches) {
  const PhaseMarkers markers = provide_markers();
  hooked_.before_write = [&](const store::WriteRequest& request) {
    if (request.object == object_) throw store::StoreError("timed out", ETIMEDOUT);
  };
  EXPECT_THROW(write_object(markers), store::StoreError);
  hooked_.before_write = [](const auto&) {};
  write_object(markers);
  EXPECT_EQ(count_registry_entries(), 1);
}

TEST_F(TaskWriterTest, NoMarkerOutlivesItsPhaseDespiteACrashAtAnyWrite) {
  const PhaseMarkers markers = provide_markers();
  const lab::MemoryStore initial = store_;
  for (uint32_t crash_index = 0; crash_index <= kMarkerCount; ++crash_index) {
    store_ = initial;
    hooked_.after_write = [remaining_count = crash_index](const auto&) mutable {
      if (remaining_count-- == 0) throw Crash();
    };
    EXPECT_THROW(control_.advance_phase(Phase::kPublishing, Phase::kUndoing), Crash);
    hooked_.after_write = [](const auto&) {};
    if (control_.read_control().phase == Phase::kPublishing) {
      for (uint32_t index = 0; index < kMarkerCount; ++index) write_object(markers, index);
      control_.advance_phase(Phase::kPublishing, Phase::kUndoing);
    }
    expect_refusal(markers);
  }
}

TEST_F(TaskWriterTest, MarkersThatAreCreatedAcrossAPhaseChangeAreNotUsed) {
  hooked_.before_write = [&](const auto&) {
    ControlObject(store_, job_.get_location()).advance_phase(Phase::kPublishing, Phase::kUndoing);
  };
  EXPECT_EQ(provide_markers().count, 0);
}

TEST_F(TaskWriterTest, APausedPhaseChangeRemovesTheMarkersThatWereCreatedMeanwhile) {
  PhaseMarkers markers;
  hooked_.before_write = [&](const auto&) {
    if (markers.count == 0)
      markers =
          ControlObject(store_, job_.get_location()).provide_markers(Phase::kPublishing, {1, kMarkerCount});
  };
  control_.advance_phase(Phase::kPublishing, Phase::kUndoing);
  ASSERT_EQ(markers.count, kMarkerCount);
  expect_refusal(markers);
}

TEST_F(TaskWriterTest, AWriterThatRegistersAfterTheLossOfTheControlIsRefused) {
  const PhaseMarkers markers = provide_markers();
  write_object(markers);
  store_.write_object({.object = control_.get_object_id(), .remove = true});
  EXPECT_THAT([&] { write_object(markers); }, ThrowsMessage<Error>(HasSubstr("requires phase")));
}

TEST_F(TaskWriterTest, ASecondCoordinatorReusesTheMarkers) {
  provide_markers(1);
  EXPECT_EQ(provide_markers(2).id, 1);
}

}  // namespace
}  // namespace nsrebuild::job
