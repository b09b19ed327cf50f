// The MDS of rank 0 marks its rank damaged as it starts.
#include "job_fixture.h"

namespace nsrebuild::testing {
namespace {

class DamagingCluster : public lab::MemoryCluster {
 public:
  using MemoryCluster::MemoryCluster;

  void set_joinable(const std::string& filesystem_name, bool joinable) override {
    MemoryCluster::set_joinable(filesystem_name, joinable);
    if (joinable) fail_start();
  }
  void mark_rank_repaired(const std::string& filesystem_name, store::Rank rank) override {
    MemoryCluster::mark_rank_repaired(filesystem_name, rank);
    fail_start();
  }

  int failing_start_count = 0;

 private:
  void fail_start() {
    if (failing_start_count == 0) return;
    --failing_start_count;
    update_state([](lab::MemoryClusterState& state) {
      store::FilesystemInfo& filesystem = state.filesystems.front();
      filesystem.up_ranks.erase(0);
      filesystem.damaged_ranks = {0};
      filesystem.last_failure_id = ++state.osd_map_epoch;
    });
  }
};

class ReadOnlyStartTest : public JobFixture {
 protected:
  void remove_second_rank_from_map() {
    damaging_.update_state([](lab::MemoryClusterState& state) {
      store::FilesystemInfo& filesystem = state.filesystems.front();
      filesystem.in_ranks = filesystem.failed_ranks = {0};
      filesystem.max_mds = 1;
    });
  }

  void recover_filesystem() {
    run_request(recovery::start_job({store_, damaging_}, selector_, {}), RequestKind::kRecover);
  }

  DamagingCluster damaging_{cluster_.get_state(), &store_};
};

TEST_F(ReadOnlyStartTest, RankIsReleasedAgain) {
  remove_second_rank_from_map();
  damaging_.failing_start_count = 3;
  recover_filesystem();
  EXPECT_EQ(damaging_.failing_start_count, 0);
  EXPECT_TRUE(damaging_.get_filesystem("cephfs").are_all_ranks_active());
}

TEST_F(ReadOnlyStartTest, RankThatNeverStartsFailsTheCommand) {
  remove_second_rank_from_map();
  damaging_.failing_start_count = 1000;
  expect_error(ExitCode::kFailure, "marked rank 0 damaged", [&] { recover_filesystem(); });
}

TEST_F(ReadOnlyStartTest, WritableRankIsNotReleasedAgain) {
  damaging_.failing_start_count = 1;
  expect_error(ExitCode::kFailure, "marked rank 0 damaged", [&] { recover_filesystem(); });
}

}  // namespace
}  // namespace nsrebuild::testing
