// A command freezes before a monitor call, another recovers the filesystem, and then the first one continues.
#include "job_fixture.h"

namespace nsrebuild::testing {
namespace {

// Shares the state of `cluster`, and runs `while_frozen` before the call with index `frozen_index`.
class FreezingCluster : public lab::MemoryCluster {
 public:
  FreezingCluster(lab::MemoryCluster& cluster, int frozen_index, std::function<void()> while_frozen)
      : cluster_(cluster), frozen_index_(frozen_index), while_frozen_(std::move(while_frozen)) {}

  bool has_frozen() const { return call_count_ > frozen_index_; }

  std::vector<store::FilesystemInfo> list_filesystems() override { return begin_call().list_filesystems(); }
  std::vector<store::PoolInfo> list_pools() override { return begin_call().list_pools(); }
  void set_joinable(const std::string& name, bool joinable) override {
    begin_call().set_joinable(name, joinable);
  }
  store::PoolInfo create_pool_like(const std::string& name, const store::PoolInfo& model,
                                   uint32_t pg_count) override {
    return begin_call().create_pool_like(name, model, pg_count);
  }
  void blocklist_addresses(std::span<const std::string> addresses, std::chrono::seconds duration) override {
    cluster_.blocklist_addresses(addresses, duration);
  }
  std::vector<store::MonitorSession> list_possible_clients(const store::FilesystemInfo& filesystem) override {
    const bool is_stopped = begin_call().get_filesystem(filesystem.name).up_ranks.empty();
    return {{.client = {.address = is_stopped ? "old client" : "new client"}, .is_confined = true}};
  }

 private:
  lab::MemoryCluster& begin_call() {
    const std::lock_guard lock(mutex_);
    if (call_count_++ == frozen_index_) while_frozen_();
    return cluster_;
  }

  lab::MemoryCluster& cluster_;
  const int frozen_index_;
  const std::function<void()> while_frozen_;
  std::mutex mutex_;
  int call_count_ = 0;
};

class FrozenCommandTest : public JobFixture {
 protected:
  // Runs `command` from the current state, frozen at each of its calls in turn.
  void expect_service_continues(const std::function<void(const job::Backend&)>& command,
                                const std::function<void()>& while_frozen) {
    const lab::MemoryStore initial_store = store_;
    const lab::MemoryClusterState initial_state = cluster_.get_state();
    for (int index = 0;; ++index) {
      SCOPED_TRACE(index);
      store_ = initial_store;
      cluster_.update_state([&](lab::MemoryClusterState& state) { state = initial_state; });
      PoolContents expected;
      FreezingCluster frozen(cluster_, index, [&] {
        while_frozen();
        expected = dump_filesystem();
      });
      try {
        command({store_, frozen});
      } catch (const Error& error) {
        EXPECT_EQ(error.get_exit_code(), ExitCode::kRefused) << error.what();
      }
      if (!frozen.has_frozen()) {
        EXPECT_GT(index, 3);
        return;
      }
      EXPECT_TRUE(cluster_.get_filesystem("cephfs").joinable);
      EXPECT_FALSE(cluster_.get_state().blocklist.contains("new client"));
      EXPECT_TRUE(dump_filesystem() == expected);
    }
  }
};

TEST_F(FrozenCommandTest, RestartLeavesAFinishedJobAlone) {
  run_partly(make_plan(), RequestKind::kRecover, 20);
  const job::RecoveryJob first = open_job();
  expect_service_continues(
      [&](const job::Backend& backend) { recovery::start_job(backend, selector_, {.restart = true}); },
      [&] {
        if (read_phase() < Phase::kAbandoned) run_request(first, RequestKind::kRecover);
        start_mds();
      });
}

TEST_F(FrozenCommandTest, FenceLeavesAServingFilesystemAlone) {
  cluster_.update_state([](lab::MemoryClusterState& state) { state.filesystems[0].joinable = true; });
  expect_service_continues(
      [&](const job::Backend& backend) {
        run_request(recovery::start_job(backend, selector_, {}), RequestKind::kPlan);
      },
      [&] { start_mds(); });
}

}  // namespace
}  // namespace nsrebuild::testing
