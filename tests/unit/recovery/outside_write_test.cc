// Other programs write to the filesystem's pools during a job.
#include "job_fixture.h"

namespace nsrebuild::testing {
namespace {

class OutsideWriteTest : public JobFixture {
 protected:
  // Applies `request` after the scan, while the plan is made.
  void write_after_scan(const job::RecoveryJob& job, const store::WriteRequest& request) {
    has_written_ = false;
    hooked_.after_write = [=, this](const store::WriteRequest& /*written*/) {
      if (job.get_engine_job().get_value(job::kScanTotalsValue) && !has_written_.exchange(true))
        store_.write_object(request);
    };
  }

  // Another application creates, overwrites and removes objects in both pools.
  void write_foreign_objects() {
    for (const store::PoolId pool : {parameters_.metadata_pool, parameters_.data_pool}) {
      const int number = foreign_write_count_++;
      store_.write_object(
          {.object = {pool, "", "rbd_data." + std::to_string(number % 41)}, .remove = number % 3 == 0});
    }
  }

  store::ObjectId find_object(store::PoolId pool, std::string_view prefix, std::string_view suffix) const {
    for (const auto& [id, object] : damaged_contents_) {
      if (id.pool == pool && id.name.starts_with(prefix) && id.name.ends_with(suffix)) return id;
    }
    throw Error("no object matches");
  }

  static int64_t count_comparison_stages(const job::RecoveryJob& job) {
    return std::ranges::count_if(job.get_engine_job().get_status().progress.stages,
                                 [](const auto& stage) { return stage.name.starts_with("compare_objects"); });
  }

  std::atomic<bool> has_written_ = false;
  std::atomic<int> timeout_count_ = 0;
  std::atomic<int> foreign_write_count_ = 0;
};

TEST_F(OutsideWriteTest, ChangeOfAnyKindOfObjectPreventsSealingAndIsNamed) {
  const store::PoolId metadata = parameters_.metadata_pool;
  const store::PoolId data = parameters_.data_pool;
  const store::ObjectId namespaced{data, "volume", "10000fffffe.00000001"};
  store_.write_object({.object = namespaced, .replace_data = "data"});
  std::vector<store::WriteRequest> requests = {{.object = {data, "", "10000ffffff.00000000"}},
                                               {.object = {metadata, "", "10000ffffff.00000000"}}};
  for (const store::ObjectId& object :
       {find_object(metadata, "100000", ""), find_object(metadata, "", ".inode"),
        find_object(metadata, "mds", ""), find_object(metadata, "500.", ""),
        find_object(data, "", ".00000000"), find_object(data, "", ".00000001"), namespaced}) {
    requests.push_back({.object = object, .set_xattrs = {{"tag", "value"}}});
    requests.push_back({.object = object, .remove = true});
  }
  const lab::MemoryStore initial_store = store_;
  for (const store::WriteRequest& request : requests) {
    store_ = initial_store;
    const job::RecoveryJob job = start_job();
    write_after_scan(job, request);
    PoolContents expected = dump_filesystem();
    expect_error(ExitCode::kRefused,
                 (request.remove ? "removed object " : "written object ") + request.object.name,
                 [&] { run_request(job, RequestKind::kRecover); });
    EXPECT_FALSE(job.read_plan_summary());
    PoolContents actual = dump_filesystem();
    expected.erase(request.object);
    actual.erase(request.object);
    EXPECT_TRUE(actual == expected);
    EXPECT_EQ(start_job().get_number(), 2);
  }
}

TEST_F(OutsideWriteTest, ChangeAfterTheJobsOwnWritesIsNamed) {
  const job::RecoveryJob job = make_plan();
  run_partly(job, RequestKind::kRecover, 20);
  const lab::MemoryStore partly_published = store_;
  PoolContents unchanged = dump_filesystem();
  std::erase_if(unchanged, [&](const auto& entry) {
    return !damaged_contents_.contains(entry.first) || damaged_contents_.at(entry.first) != entry.second;
  });
  for (const store::PoolId pool : {parameters_.metadata_pool, parameters_.data_pool}) {
    const auto found = std::ranges::find_if(unchanged, [&](const auto& entry) {
      return entry.first.pool == pool && entry.first.name.starts_with("100000") &&
             entry.first.name.ends_with(".00000000");
    });
    for (const bool is_removal : {false, true}) {
      store_ = partly_published;
      store_.write_object({.object = found->first, .remove = is_removal});
      expect_error(ExitCode::kRefused, "object " + found->first.name + " in pool",
                   [&] { run_request(job, RequestKind::kRecover); });
    }
  }
  store_ = partly_published;
  run_request(job, RequestKind::kRecover);
  expect_recovered();
}

TEST_F(OutsideWriteTest, UnchangedPgsAreNotReadAgain) {
  const job::RecoveryJob job = make_plan();
  run_request(start_job(), RequestKind::kRecover);
  EXPECT_EQ(count_comparison_stages(job), 0);
}

TEST_F(OutsideWriteTest, DriverThatRestartsDuringPublicationListsNoPool) {
  const job::RecoveryJob job = start_job();
  hooked_.before_read = [&](const store::ReadRequest& request) {
    // Only the driver reads a value of the job object, and then the pools have the job's own writes.
    const bool is_value = !request.omap_keys.empty() && request.omap_keys.front().starts_with("value.");
    if (is_value && has_written_ && timeout_count_++ == 0) throw store::StoreError("injected", ETIMEDOUT);
  };
  hooked_.after_write = [&](const store::WriteRequest& request) {
    if (request.object.pool == parameters_.data_pool) has_written_ = true;
  };
  run_request(job, RequestKind::kRecover);
  expect_recovered();
  EXPECT_GT(timeout_count_, 0);
  EXPECT_EQ(count_comparison_stages(job), 0);
}

TEST_F(OutsideWriteTest, OtherApplicationsPreventNoStep) {
  hooked_.after_write = [&](const store::WriteRequest& /*written*/) { write_foreign_objects(); };
  const job::RecoveryJob job = make_plan();
  run_request(start_job(), RequestKind::kRepair);
  run_request(start_job(), RequestKind::kRecover);
  expect_recovered();
  EXPECT_EQ(open_job().get_number(), 1);
  EXPECT_GE(count_comparison_stages(job), 3);
}

TEST_F(OutsideWriteTest, RemovalOfAnObjectThatTheRepairCreatedIsNamed) {
  const job::RecoveryJob job = start_job();
  run_request(job, RequestKind::kRepair);
  PoolContents created = dump_filesystem();
  std::erase_if(created, [&](const auto& entry) { return damaged_contents_.contains(entry.first); });
  ASSERT_FALSE(created.empty());
  store_.write_object({.object = created.begin()->first, .remove = true});
  expect_error(ExitCode::kRefused, "removed object " + created.begin()->first.name,
               [&] { run_request(job, RequestKind::kRecover); });
  EXPECT_FALSE(cluster_.get_filesystem("cephfs").joinable);
}

}  // namespace
}  // namespace nsrebuild::testing
