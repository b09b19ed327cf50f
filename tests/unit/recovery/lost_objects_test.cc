// RADOS loses a data object that a replaced job has listed. No PG shows another loss.
#include "replacement_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::ElementsAre;

constexpr uint64_t kObjectSize = 4 << 20;

class LostObjectTest : public ReplacementTest {
 protected:
  // /healthy/large has the objects 0, 1 and 3, and a hole at index 2.
  LostObjectTest() {
    set_size(3 * kObjectSize + 4);
    write_data_object(1);
    write_data_object(3);
  }

  void set_size(uint64_t size) {
    filesystem_.edit_dentry(healthy_, "large",
                            [&](cephfs::Dentry& dentry) { dentry.store.inode.size = size; });
  }
  void write_data_object(uint64_t index) {
    store_.write_object({.object = get_data_object(large_, index), .replace_data = "data"});
  }
  void remove_data_object(uint64_t index) {
    store_.write_object({.object = get_data_object(large_, index), .remove = true});
  }
  void open_for_writing() {
    filesystem_.edit_dentry(healthy_, "large",
                            [](cephfs::Dentry& dentry) { dentry.store.inode.client_ranges[4100] = {}; });
  }

  // Replaces the job. Returns the details of the successor's `data-uncertain` findings for /healthy/large.
  std::vector<std::string> plan_successor() {
    make_plan({.restart = true});
    std::vector<std::string> details;
    run_command([&](const job::Backend& backend) {
      const auto datasets = job::RecoveryJob::open(backend, selector_).get_engine_job().open_datasets();
      for (auto cursor = datasets->open_cursor(rules::kAuditDataset, {}); cursor->is_valid();
           cursor->advance()) {
        const auto record = cursor->get_record();
        if (record.inode != large_) continue;
        EXPECT_NE(record.finding, audit::Finding::kDataMissing);
        if (record.finding != audit::Finding::kDataUncertain) continue;
        EXPECT_EQ(record.path, "/healthy/large");
        details.push_back(record.detail);
      }
    });
    return details;
  }

  void resize_through_mount(const std::vector<uint64_t>& sizes) {
    mount::Filesystem mount = start_mount();
    mount.lookup_entry(kRootInode, "healthy");
    mount.lookup_entry(healthy_, "large");
    for (const uint64_t size : sizes) mount.set_attributes(large_, {.size = size});
  }

  const InodeNumber large_ = filesystem_.add_file(healthy_, "large");
};

TEST_F(LostObjectTest, SuccessorReportsTheLostObjectAndNoHole) {
  make_plan();
  EXPECT_THAT(plan_successor(), IsEmpty());
  remove_data_object(1);
  EXPECT_THAT(plan_successor(), ElementsAre("4194304 bytes in object 1"));
}

TEST_F(LostObjectTest, JobWithoutAPlanProvesTheObject) {
  start_job();
  bool is_removed = false;
  hooked_.after_write = [&](const store::WriteRequest& request) {
    for (const auto& [key, value] : request.set_omap) {
      if (key.ends_with(job::kScanTotalsValue) && !std::exchange(is_removed, true)) remove_data_object(1);
    }
  };
  expect_error(ExitCode::kRefused, "has removed object", [&] { run_request(RequestKind::kPlan); });
  EXPECT_THAT(plan_successor(), ElementsAre("4194304 bytes in object 1"));
}

TEST_F(LostObjectTest, ChainOfSuccessorsKeepsTheFinding) {
  make_plan();
  remove_data_object(1);
  start_job({.restart = true});
  EXPECT_THAT(plan_successor(), ElementsAre("4194304 bytes in object 1"));
  clean_up_job(1);
  remove_data_object(3);
  EXPECT_THAT(plan_successor(), ElementsAre("4194308 bytes in object 1, 3"));
  write_data_object(3);
  EXPECT_THAT(plan_successor(), ElementsAre("4194304 bytes in object 1"));
  run_request(RequestKind::kRecover);
  cluster_.fail_filesystem("cephfs");
  EXPECT_THAT(plan_successor(), ElementsAre("4194304 bytes in object 1"));
}

TEST_F(LostObjectTest, ClientOfAnMdsMayHaveRemovedTheObject) {
  make_plan();
  start_and_stop_mds();
  remove_data_object(1);
  EXPECT_THAT(plan_successor(), IsEmpty());
  EXPECT_THAT(plan_successor(), IsEmpty());
}

TEST_F(LostObjectTest, TruncationThroughAMountExplainsOnlyItsObjects) {
  make_plan();
  resize_through_mount({2 * kObjectSize, 4 * kObjectSize});
  ASSERT_FALSE(store_.read_object({get_data_object(large_, 3)}).exists);
  remove_data_object(1);
  EXPECT_THAT(plan_successor(), ElementsAre("4194304 bytes in object 1"));
  EXPECT_THAT(plan_successor(), ElementsAre("4194304 bytes in object 1"));
}

TEST_F(LostObjectTest, ObjectOfAMountIsKnownAfterAnOfflineRepair) {
  make_plan();
  {
    mount::Filesystem mount = start_mount();
    mount.lookup_entry(kRootInode, "healthy");
    const auto handle = mount.make_file_handle(mount.lookup_entry(healthy_, "large"));
    mount.write_file(*handle, 2 * kObjectSize, "data");
    handle->file->flush_writes();
  }
  run_request(RequestKind::kRepair);
  remove_data_object(2);
  EXPECT_THAT(plan_successor(), ElementsAre("4194304 bytes in object 2"));
}

TEST_F(LostObjectTest, ObjectBeyondAnOutdatedSizeIsReported) {
  set_size(kObjectSize + 4);
  open_for_writing();
  make_plan();
  remove_data_object(3);
  EXPECT_THAT(plan_successor(), ElementsAre(HasSubstr("object 3")));
  write_data_object(3);
  EXPECT_THAT(plan_successor(), IsEmpty());
}

TEST_F(LostObjectTest, LastObjectOfAFileWithoutADentryIsReported) {
  filesystem_.remove_dentry(healthy_, "large");
  make_plan();
  remove_data_object(3);
  EXPECT_THAT(plan_successor(), ElementsAre(HasSubstr("object 3")));
}

TEST_F(LostObjectTest, ObjectBeyondAFinalSizeWasNoPartOfTheFile) {
  set_size(kObjectSize + 4);
  make_plan();
  remove_data_object(3);
  EXPECT_THAT(plan_successor(), IsEmpty());
}

}  // namespace
}  // namespace nsrebuild::testing
