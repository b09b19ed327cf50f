// The monitors refuse `fs set max_mds` while the MDS map lacks a rank.
#include <cerrno>

#include "job_fixture.h"

namespace nsrebuild::testing {
namespace {

class RefusingCluster : public lab::MemoryCluster {
 public:
  using MemoryCluster::MemoryCluster;

  void probe_max_mds_command(const std::string& /*filesystem_name*/) override {
    if (accepted_count <= 0) throw store::StoreError("health warnings are present", ECANCELED);
  }
  void set_max_mds(const std::string& filesystem_name, int32_t max_mds) override {
    probe_max_mds_command(filesystem_name);
    --accepted_count;
    MemoryCluster::set_max_mds(filesystem_name, max_mds);
  }

  int accepted_count = 0;  // Of the further calls of set_max_mds.
};

class RefusedRegistrationTest : public JobFixture {
 protected:
  RefusedRegistrationTest() {
    refusing_.update_state([](lab::MemoryClusterState& state) {
      store::FilesystemInfo& filesystem = state.filesystems.front();
      filesystem.in_ranks = filesystem.failed_ranks = {0};
      filesystem.max_mds = 1;
    });
  }

  void recover_filesystem() {
    run_request(recovery::start_job({store_, refusing_}, selector_, {}), RequestKind::kRecover);
  }

  void expect_stopped() {
    EXPECT_FALSE(refusing_.get_filesystem("cephfs").joinable);
    EXPECT_THAT(refusing_.get_filesystem("cephfs").up_ranks, ::testing::IsEmpty());
  }

  RefusingCluster refusing_{cluster_.get_state(), &store_};
};

TEST_F(RefusedRegistrationTest, NoMdsStartsUntilTheCommandIsAccepted) {
  expect_error(ExitCode::kRefused, "health warnings", [&] { recover_filesystem(); });
  expect_stopped();
  EXPECT_EQ(refusing_.get_filesystem("cephfs").last_failure_id, 0);
  refusing_.accepted_count = 10;
  recover_filesystem();
  EXPECT_THAT(refusing_.get_filesystem("cephfs").stopped_ranks, ::testing::ElementsAre(1));
}

TEST_F(RefusedRegistrationTest, RefusalWhileTheNewRankIsActiveFailsTheFilesystem) {
  refusing_.accepted_count = 1;
  expect_error(ExitCode::kFailure, "health warnings", [&] { recover_filesystem(); });
  expect_stopped();
}

}  // namespace
}  // namespace nsrebuild::testing
