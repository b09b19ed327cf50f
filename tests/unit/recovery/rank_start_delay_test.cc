// An MDS can abort if it stops before it has received the root inode from rank 0.
#include "job_fixture.h"

namespace nsrebuild::testing {
namespace {

// Ceph retries a failed connection after ms_initial_backoff, 0.2 s, and doubles that interval each time.
constexpr engine::Duration kThreeConnectionRetries = std::chrono::milliseconds(200 + 400 + 800);

// Records for how long rank 1 has been active when max_mds stops it.
class StopRecordingCluster : public lab::MemoryCluster {
 public:
  using MemoryCluster::MemoryCluster;

  std::vector<store::FilesystemInfo> list_filesystems() override {
    std::vector<store::FilesystemInfo> filesystems = MemoryCluster::list_filesystems();
    const std::lock_guard lock(mutex_);
    const auto holder = filesystems.front().up_ranks.find(1);
    if (holder == filesystems.front().up_ranks.end()) return filesystems;
    if (!active_time_) active_time_ = get_time() + creation_duration;
    if (get_time() < *active_time_) holder->second.state = "up:creating";
    return filesystems;
  }

  void set_max_mds(const std::string& filesystem_name, int32_t max_mds) override {
    if (max_mds == 1 && get_filesystem(filesystem_name).in_ranks.contains(1)) {
      const std::lock_guard lock(mutex_);
      active_durations.push_back(get_time() - active_time_.value());
    }
    MemoryCluster::set_max_mds(filesystem_name, max_mds);
    if (max_mds == 2 && fails_after_raise) throw Error("injected failure");
  }

  engine::Duration creation_duration{0};
  bool fails_after_raise = false;
  std::vector<engine::Duration> active_durations;

 private:
  static engine::Duration get_time() { return engine::get_system_runtime().get_monotonic_time(); }

  std::mutex mutex_;
  std::optional<engine::Duration> active_time_;
};

class RankStartDelayTest : public JobFixture {
 protected:
  RankStartDelayTest() {
    recording_.update_state([](lab::MemoryClusterState& state) {
      store::FilesystemInfo& filesystem = state.filesystems.front();
      filesystem.in_ranks = filesystem.failed_ranks = {0};
      filesystem.max_mds = 1;
    });
  }

  void expect_one_delayed_stop() {
    ASSERT_EQ(recording_.active_durations.size(), 1);
    EXPECT_GT(recording_.active_durations.front().count(), kThreeConnectionRetries.count());
    EXPECT_THAT(recording_.get_filesystem("cephfs").stopped_ranks, ::testing::ElementsAre(1));
    EXPECT_EQ(recording_.get_filesystem("cephfs").max_mds, 1);
  }

  StopRecordingCluster recording_{cluster_.get_state(), &store_};
  const job::Backend recording_backend_{store_, recording_};
};

TEST_F(RankStartDelayTest, DelayStartsWhenTheRankIsActive) {
  recording_.creation_duration = std::chrono::seconds(1);
  run_request(recovery::start_job(recording_backend_, selector_, {}), RequestKind::kRecover);
  expect_one_delayed_stop();
}

TEST_F(RankStartDelayTest, ResumedRegistrationDelaysTheStop) {
  const job::RecoveryJob job = recovery::start_job(recording_backend_, selector_, {});
  recording_.fails_after_raise = true;
  expect_error(ExitCode::kFailure, "injected failure", [&] { run_request(job, RequestKind::kRecover); });
  recording_.fails_after_raise = false;
  run_request(job, RequestKind::kRecover);
  expect_one_delayed_stop();
}

}  // namespace
}  // namespace nsrebuild::testing
