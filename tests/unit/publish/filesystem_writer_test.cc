// FilesystemWriter is the only way to write to a filesystem's pools, and a delayed one changes nothing.
#include "job/filesystem_writer.h"

#include "tests/unit/publish/empty_job.h"
#include "tests/unit/recovery/job_fixture.h"
#include "tests/unit/store/timed_store.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

template <class Store>
concept WritableStore = requires(Store store) {
  store.write_object({});
};
static_assert(WritableStore<store::ObjectStore&> && !WritableStore<decltype(job::Backend::store)>);
static_assert(!std::is_constructible_v<job::GuardedWrite, store::WriteRequest>);

constexpr char kWriterAddress[] = "127.0.0.1:0/11";
constexpr char kSuccessorAddress[] = "127.0.0.1:0/12";

class FilesystemWriterTest : public JobFixture {
 protected:
  static job::FilesystemWriter make_writer(const job::RecoveryJob& job) {
    return {job, [](const job::Control& /*control*/) {}};
  }
  static void abandon_job(const job::RecoveryJob& job) {
    job.get_control_object().advance_phase(Phase::kPlanning, Phase::kAbandoned);
  }
  void set_client_address(const std::string& address) {
    cluster_.update_state([&](lab::MemoryClusterState& state) { state.client_address = address; });
  }
  std::optional<std::string> read_data() {
    const store::ReadResult result = store_.read_object({.object = object_, .data = store::ByteRange{}});
    return result.exists ? std::optional(result.data) : std::nullopt;
  }

  const store::ObjectId object_{parameters_.data_pool, "", "20000000000.00000001"};
  const store::WriteRequest change_{.object = object_, .replace_data = "new"};
};

TEST_F(FilesystemWriterTest, NoOtherStoreWritesToTheFilesystem) {
  const job::RecoveryJob job = job::create_empty_job(store_, cluster_);
  const auto expect_refusal = [&](store::ObjectStore& store) {
    expect_error(ExitCode::kFailure, "unguarded write", [&] { store.write_object(change_); });
  };
  expect_refusal(job.get_store());
  engine::Program program;
  program.functions["write"] = [&](engine::TaskContext& context) {
    expect_refusal(context.get_store());
    context.add_counter("tasks", 1);
  };
  program.driver = [&](engine::Coordinator& coordinator, std::string_view /*request*/) {
    expect_refusal(coordinator.get_store());
    engine::StageSpec stage{.name = "write", .function = "write"};
    stage.tasks.push_back({.range = {0, 0}});
    return std::to_string(coordinator.run_stage(stage).counters["tasks"]);
  };
  EXPECT_EQ(job.get_engine_job().run_request(program, "write", {}), "1");
  expect_error(ExitCode::kRefused, "belongs to filesystem", [&] { backend_.open_state_store(object_.pool); });
  EXPECT_TRUE(is_unchanged());
}

TEST_F(FilesystemWriterTest, RecoveryAndUndoSendOnlyVersionedWritesAndPlaceholders) {
  std::atomic<int> placeholder_count = 0;
  hooked_.before_write = [&](const store::WriteRequest& request) {
    if (!is_in_filesystem(request.object) || request.require_version) return;
    ++placeholder_count;
    EXPECT_TRUE(request.require_absent && !request.replace_data && !request.omap_header &&
                request.set_omap.empty() && request.set_xattrs.empty())
        << request.object.name;
  };
  const job::RecoveryJob job = start_job();
  run_request(job, RequestKind::kRepair);
  run_request(job, RequestKind::kUndo);
  EXPECT_GT(placeholder_count, 0);
  EXPECT_TRUE(is_unchanged());
}

TEST_F(FilesystemWriterTest, AnUpdateRepeatsThePreconditionAfterAConcurrentWrite) {
  store_.write_object({.object = object_, .replace_data = "old"});
  int check_count = 0;
  const job::FilesystemWriter writer(job::create_empty_job(store_, cluster_),
                                     [&](const job::Control& /*control*/) {
                                       if (check_count++ > 0)
                                         throw Error("the precondition has ended", ExitCode::kRefused);
                                       store_.write_object({.object = object_, .replace_data = "client"});
                                     });
  expect_error(ExitCode::kRefused, "has ended", [&] {
    writer.update_objects({{object_}},
                          [&](size_t /*index*/, const store::ReadResult& /*object*/) { return change_; });
  });
  EXPECT_EQ(read_data(), "client");
}

TEST_F(FilesystemWriterTest, ALongBatchStopsAndRemovesItsPlaceholdersOnceThePreconditionEnds) {
  constexpr size_t kWriteCount = 5000;
  TimedStore store;
  store.get_latency = [](const auto&) { return std::chrono::seconds(1); };
  size_t placeholder_count = 0;
  const job::FilesystemWriter writer(job::create_empty_job(store, cluster_), [&](const job::Control&) {
    placeholder_count = store.objects.dump_pool(object_.pool).size();
    if (placeholder_count > 0) throw Error("the precondition has ended", ExitCode::kRefused);
  });
  std::vector<job::GuardedWrite> writes;
  for (size_t index = 0; index < kWriteCount; ++index) {
    writes.emplace_back(std::nullopt, store::WriteRequest{.object = {object_.pool, "", std::to_string(index)},
                                                          .replace_data = "new"});
  }
  expect_error(ExitCode::kRefused, "has ended", [&] { writer.write_objects(std::move(writes)); });
  EXPECT_THAT(placeholder_count, ::testing::AllOf(::testing::Gt(0), ::testing::Lt(kWriteCount / 2)));
  EXPECT_THAT(store.objects.dump_pool(object_.pool), IsEmpty());
  EXPECT_FALSE(writer.has_unconfirmed_writes());
}

TEST_F(FilesystemWriterTest, AnAbandonedJobWritesOnlyUntilItIsReplacedOrDeleted) {
  const job::RecoveryJob first = job::create_empty_job(store_, cluster_);
  abandon_job(first);
  EXPECT_TRUE(make_writer(first).write_object({std::nullopt, change_}));
  const job::GuardedWrite removal(store_.read_object({object_}).version, {.object = object_, .remove = true});

  const job::RecoveryJob second = job::create_empty_job(store_, cluster_, 1);
  expect_error(ExitCode::kRefused, "replaced", [&] { make_writer(first).write_object(removal); });
  second.delete_state();
  expect_error(ExitCode::kRefused, "deleted", [&] { make_writer(second).write_object(removal); });
  EXPECT_EQ(read_data(), "new");
}

TEST_F(FilesystemWriterTest, TheNextJobBlocklistsAWriterWhoseWriteIsUnconfirmed) {
  const job::RecoveryJob job = make_plan();
  set_client_address(kWriterAddress);
  run_partly(job, RequestKind::kRecover, 0);
  set_client_address(kSuccessorAddress);
  run_request(start_job({.restart = true}), RequestKind::kPlan);
  EXPECT_THAT(cluster_.get_state().blocklist, Contains(kWriterAddress));
  EXPECT_THAT(cluster_.get_state().blocklist, ::testing::Not(Contains(kSuccessorAddress)));
}

TEST_F(FilesystemWriterTest, DeletionBlocklistsOnlyAWriterThatIsPausedAfterItsCheck) {
  set_client_address(kWriterAddress);
  const job::RecoveryJob first = job::create_empty_job(hooked_, cluster_);
  make_writer(first).write_object({std::nullopt, change_});
  set_client_address(kSuccessorAddress);
  first.delete_state();
  EXPECT_THAT(cluster_.get_state().blocklist, IsEmpty());

  set_client_address(kWriterAddress);
  const job::RecoveryJob second = job::create_empty_job(hooked_, cluster_, 1);
  hooked_.before_write = [&](const store::WriteRequest& request) {
    if (request.object != object_) return;
    set_client_address(kSuccessorAddress);
    second.delete_state();
  };
  make_writer(second).write_object({store_.read_object({object_}).version, change_});
  EXPECT_THAT(cluster_.get_state().blocklist, ElementsAre(kWriterAddress));
}

}  // namespace
}  // namespace nsrebuild::testing
