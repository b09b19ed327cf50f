// Commands whose job, MDS map or blocklist has changed since they last looked.
#include <future>

#include "cephfs/journal.h"
#include "job_fixture.h"
#include "publish/mount_lease.h"
#include "recovery/cleanup.h"
#include "recovery/publishable_job.h"

namespace nsrebuild::testing {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;

class PreconditionTest : public JobFixture {
 protected:
  void update_mds_map(const std::function<void(store::FilesystemInfo&)>& update) {
    cluster_.update_state([&](lab::MemoryClusterState& state) { update(state.filesystems[0]); });
  }

  // `ceph fs rm` and `ceph fs new --force --recover`.
  void recreate_mds_map() {
    update_mds_map([](store::FilesystemInfo& filesystem) {
      ++filesystem.id;
      filesystem.in_ranks = filesystem.failed_ranks = {0};
      filesystem.max_mds = 1;
    });
  }

  job::RecoveryJob publish_partly(const job::JobSelector& selector) {
    job::RecoveryJob job = recovery::start_job(backend_, selector, {});
    run_partly(job, RequestKind::kRecover, 20);
    return job;
  }

  const job::JobSelector spare_selector_{"cephfs", "spare"};
  const job::JobSelector default_selector_{"cephfs", "nsrebuild.cephfs"};
};

TEST_F(PreconditionTest, RecoverResumesTheUnfinishedJobOfAnotherStatePool) {
  const job::RecoveryJob first = publish_partly(spare_selector_);
  const job::RecoveryJob resumed = start_job();
  EXPECT_EQ(resumed.get_location().pool, first.get_location().pool);
  EXPECT_EQ(resumed.get_number(), 1);
  run_request(resumed, RequestKind::kRecover);
  expect_recovered();
  EXPECT_FALSE(cluster_.find_pool("nsrebuild.cephfs"));
}

TEST_F(PreconditionTest, CommandThatFoundNoStatePoolJoinsTheJobThatHasBegunToWrite) {
  std::atomic<int> read_count = 0;
  hooked_.before_read = [&](const store::ReadRequest& request) {
    // The first read is that of the search for jobs.
    if (request.object.name == "state_pointer" && ++read_count == 2) publish_partly(selector_);
  };
  const job::RecoveryJob job = start_job();
  EXPECT_TRUE(job.get_control_object().read_control().has_started_publication);
}

TEST_F(PreconditionTest, AnotherStatePoolIsRefusedUntilTheJobHasEnded) {
  const job::RecoveryJob first = publish_partly(spare_selector_);
  expect_error(ExitCode::kRefused, "`nsrebuild recover --state-pool spare`",
               [&] { recovery::start_job(backend_, default_selector_, {.restart = true}); });
  EXPECT_FALSE(cluster_.find_pool("nsrebuild.cephfs"));
  run_request(first, RequestKind::kRecover);
  stop_mds();
  const job::RecoveryJob second = recovery::start_job(backend_, default_selector_, {});
  run_request(second, RequestKind::kRecover);
  EXPECT_EQ(open_job().get_location().pool, second.get_location().pool);
  expect_recovered();
}

TEST_F(PreconditionTest, LaterIncidentNeedsNoAccessToTheStatePoolOfAFinishedJob) {
  const job::RecoveryJob first = recovery::start_job(backend_, spare_selector_, {});
  run_request(first, RequestKind::kRecover);
  stop_mds();
  hooked_.before_read = [&](const store::ReadRequest& request) {
    if (request.object.pool == first.get_location().pool) throw store::StoreError("not permitted", EPERM);
  };
  EXPECT_FALSE(job::RecoveryJob::find(backend_, selector_));
  run_request(start_job(), RequestKind::kRecover);
  EXPECT_EQ(open_job().get_location().pool, cluster_.find_pool("nsrebuild.cephfs").value().id);
}

TEST_F(PreconditionTest, NewJobDoesNotFollowAFinishedOneIntoItsStatePool) {
  run_request(recovery::start_job(backend_, spare_selector_, {}), RequestKind::kRecover);
  stop_mds();
  const job::RecoveryJob second = start_job();
  EXPECT_EQ(cluster_.get_pool(second.get_location().pool).name, "nsrebuild.cephfs");
}

TEST_F(PreconditionTest, OfTwoPlansInDifferentStatePoolsOnlyOneIsPublished) {
  const job::RecoveryJob hidden = make_plan();
  const job::RecoveryJob spare = recovery::start_job(backend_, spare_selector_, {});
  run_partly(spare, RequestKind::kRecover, 0);
  expect_error(ExitCode::kRefused, "--state-pool spare", [&] { run_request(hidden, RequestKind::kRecover); });
  EXPECT_THAT(run_request(hidden, RequestKind::kUndo), HasSubstr("Start no MDS"));
  run_request(start_job(), RequestKind::kRecover);
  expect_recovered();
}

TEST_F(PreconditionTest, UndoInAnotherStatePoolLeavesNoObject) {
  publish_partly(spare_selector_);
  run_request(open_job(), RequestKind::kUndo);
  EXPECT_TRUE(is_unchanged());
}

TEST_F(PreconditionTest, DeletedStatePoolBlocksNothing) {
  publish_partly(spare_selector_);
  cluster_.create_pool_like("nsrebuild.cephfs", {}, 8);
  cluster_.update_state([](lab::MemoryClusterState& state) {
    std::erase_if(state.pools, [](const store::PoolInfo& pool) { return pool.name == "spare"; });
  });
  run_request(start_job(), RequestKind::kRecover);
  EXPECT_EQ(read_phase(), Phase::kFinished);
}

TEST_F(PreconditionTest, RecreatedMdsMapKeepsTheJobsUntilTheirCleanup) {
  const job::RecoveryJob first = publish_partly(selector_);
  recreate_mds_map();
  expect_error(ExitCode::kRefused, "MDS map was recreated",
               [&] { recovery::open_job_for_publication(backend_, selector_, {}); });
  const job::RecoveryJob second = start_job();
  ASSERT_EQ(second.get_number(), 2);
  run_request(second, RequestKind::kRecover);
  expect_recovered();

  recovery::clean_up_job(open_job(), true);
  EXPECT_EQ(open_job().get_number(), 1);
  recovery::clean_up_job(open_job(), true);
  for (const auto& [object, contents] : dump_filesystem()) EXPECT_EQ(object.rados_namespace, "");
}

TEST_F(PreconditionTest, JobOfTheFilesystemThatHadThisIdIsRefused) {
  publish_partly(spare_selector_);
  const store::PoolId other_pool = cluster_.create_pool_like("other_metadata", {}, 8).id;
  cluster_.update_state([&](lab::MemoryClusterState& state) {
    store::FilesystemInfo other = state.filesystems[0];
    other.name = "other";
    other.metadata_pool = other_pool;
    ++state.filesystems[0].id;
    state.filesystems.push_back(other);
  });
  expect_error(ExitCode::kRefused, "that of filesystem 'cephfs'", [&] {
    recovery::start_job(backend_, {"other", "spare"}, {});
  });
}

TEST_F(PreconditionTest, CleanlyStoppedFilesystemIsRecovered) {
  update_mds_map([](store::FilesystemInfo& filesystem) {
    filesystem.stopped_ranks = std::exchange(filesystem.in_ranks, {});
    filesystem.failed_ranks = {};
    filesystem.max_mds = 0;
  });
  EXPECT_THAT(run_request(make_plan(), RequestKind::kUndo), HasSubstr("down false"));
  run_request(start_job(), RequestKind::kRecover);
  EXPECT_TRUE(cluster_.list_blocklisted_addresses().contains("127.0.0.1:6800/1"));
  EXPECT_TRUE(cluster_.get_filesystem("cephfs").are_all_ranks_active());
}

TEST_F(PreconditionTest, MdsThatTheInterlockStopsLeavesTheJobValid) {
  const auto fail_mds_start = [&] {
    cluster_.set_joinable("cephfs", true);
    stop_mds();
    update_mds_map(
        [](store::FilesystemInfo& filesystem) { filesystem.damaged_ranks.merge(filesystem.failed_ranks); });
  };
  const job::RecoveryJob first = publish_partly(selector_);
  fail_mds_start();
  EXPECT_THAT(run_request(first, RequestKind::kUndo), HasSubstr("ceph mds repaired cephfs:1"));
  EXPECT_TRUE(is_unchanged());

  // A plan alone sets no interlock.
  const job::RecoveryJob second = make_plan();
  update_mds_map(
      [](store::FilesystemInfo& filesystem) { filesystem.failed_ranks.merge(filesystem.damaged_ranks); });
  fail_mds_start();
  EXPECT_TRUE(second.query_stale_reason());

  publish_partly(selector_);
  update_mds_map(
      [](store::FilesystemInfo& filesystem) { filesystem.failed_ranks.merge(filesystem.damaged_ranks); });
  fail_mds_start();
  const job::RecoveryJob third = start_job();
  EXPECT_EQ(third.get_number(), 3);
  run_request(third, RequestKind::kRecover);
  expect_recovered();
}

TEST_F(PreconditionTest, MdsThatPassesTheInterlockOfOneRankMakesTheJobStale) {
  const job::RecoveryJob job = publish_partly(selector_);
  lab::remove_interlock_keys(store_, 1);
  cluster_.set_joinable("cephfs", true);
  stop_mds();
  expect_error(ExitCode::kRefused, "an MDS has run", [&] { run_request(job, RequestKind::kRecover); });
}

TEST_F(PreconditionTest, InterlockThatIsStoredAfterAnMdsHasStartedLeavesTheJobStale) {
  const job::RecoveryJob job = make_plan();
  hooked_.before_write = [&](const store::WriteRequest& request) {
    if (request.object.name.ends_with("_sessionmap")) cluster_.set_joinable("cephfs", true);
  };
  expect_error(ExitCode::kRefused, "is stale", [&] { run_request(job, RequestKind::kRecover); });
  stop_mds();
  EXPECT_TRUE(lab::has_corrupt_session_map(store_));
  EXPECT_TRUE(job.query_stale_reason());
}

TEST_F(PreconditionTest, InterruptedActivationIsResumedOnlyUntilAnMdsHasFailed) {
  const job::RecoveryJob job = make_plan();
  hooked_.before_write = [&](const store::WriteRequest& request) {
    if (request.object.name == "recovery_control" && cluster_.get_filesystem("cephfs").joinable)
      throw Error("injected failure");
  };
  expect_error(ExitCode::kFailure, "injected failure", [&] { run_request(job, RequestKind::kRecover); });
  hooked_.before_write = [](const auto&) {};
  EXPECT_EQ(start_job().get_number(), 1);
  EXPECT_EQ(read_phase(), Phase::kActivating);
  expect_error(ExitCode::kRefused, "already reopened", [&] { run_request(job, RequestKind::kRepair); });

  stop_mds();
  start_mds();
  expect_error(ExitCode::kRefused, "ceph fs fail cephfs", [&] { start_job(); });
}

TEST_F(PreconditionTest, UndoDoesNotOfferAnMdsMapThatLacksARank) {
  const auto plan_and_undo = [&] { return run_request(make_plan(), RequestKind::kUndo); };
  EXPECT_THAT(plan_and_undo(), HasSubstr("joinable true"));
  recreate_mds_map();
  const auto is_refusal =
      AllOf(HasSubstr("Start no MDS: the MDS map lacks rank 1"), Not(HasSubstr("joinable")));
  EXPECT_THAT(plan_and_undo(), is_refusal);
  EXPECT_THAT(run_request(start_job(), RequestKind::kUndo), is_refusal);
}

class RegisteringCluster : public lab::MemoryCluster {
 public:
  using MemoryCluster::MemoryCluster;

  void set_max_mds(const std::string& filesystem_name, int32_t max_mds) override {
    before_max_mds();
    MemoryCluster::set_max_mds(filesystem_name, max_mds);
  }

  std::function<void()> before_max_mds;
};

TEST_F(PreconditionTest, RankZeroIsReadOnlyOnlyUntilTheMissingRanksAreRegistered) {
  const auto has_valid_purge_queue = [&] {
    const store::ObjectId header{parameters_.metadata_pool, "", "500.00000000"};
    try {
      cephfs::decode_journal_header(store_.read_object({header, store::ByteRange{}}).data);
      return true;
    } catch (const cephfs::DecodeError&) {
      return false;
    }
  };
  run_request(start_job(), RequestKind::kRepair);
  EXPECT_TRUE(has_valid_purge_queue());
  run_request(open_job(), RequestKind::kUndo);

  recreate_mds_map();
  run_request(start_job(), RequestKind::kRepair);
  EXPECT_FALSE(has_valid_purge_queue());
  run_request(open_job(), RequestKind::kUndo);
  EXPECT_TRUE(is_unchanged());

  RegisteringCluster cluster(cluster_.get_state(), &store_);
  uint64_t read_only_daemon_id = 0;
  cluster.before_max_mds = [&] {
    EXPECT_FALSE(has_valid_purge_queue());
    read_only_daemon_id = cluster.get_filesystem("cephfs").up_ranks.at(0).global_id;
  };
  run_request(recovery::start_job({hooked_, cluster}, selector_, {}), RequestKind::kRecover);
  EXPECT_TRUE(has_valid_purge_queue());
  EXPECT_NE(read_only_daemon_id, 0);
  EXPECT_NE(cluster.get_filesystem("cephfs").up_ranks.at(0).global_id, read_only_daemon_id);
}

TEST_F(PreconditionTest, ReadOnlyHeaderIsNoDamageToTheNextJob) {
  recreate_mds_map();
  run_request(start_job(), RequestKind::kRepair);
  start_mds();
  stop_mds();
  const plan::PlanSummary summary = make_plan().read_plan_summary().value();
  EXPECT_FALSE(summary.journals.empty());
  for (const evidence::JournalReport& report : summary.journals) EXPECT_FALSE(report.is_header_lost);
}

TEST_F(PreconditionTest, EvictedMountIsBlocklistedAgain) {
  const job::RecoveryJob job = make_plan();
  const publish::MountLease lease(job, "mount-host");
  run_request(job, RequestKind::kRepair);
  const std::set<std::string> expected = cluster_.get_state().blocklist;
  ASSERT_FALSE(expected.empty());
  cluster_.update_state([](lab::MemoryClusterState& state) { state.blocklist.clear(); });
  run_request(job, RequestKind::kRecover);
  EXPECT_EQ(cluster_.get_state().blocklist, expected);
}

// Its only client is connected until `is_connected` is cleared.
class OneClientCluster : public lab::MemoryCluster {
 public:
  using MemoryCluster::MemoryCluster;

  std::vector<store::MonitorSession> list_possible_clients(
      const store::FilesystemInfo& /*filesystem*/) override {
    if (!is_connected) return {};
    return {{.client = {7, "old client"}, .is_confined = true}};
  }

  bool is_connected = true;
};

TEST_F(PreconditionTest, ClearedBlocklistIsRestoredForTheJobAndItsReplacementOnly) {
  OneClientCluster cluster(lab::make_failed_filesystem_state(2), &store_);
  const auto run_command = [&](RequestKind kind, bool restarts) {
    cluster.update_state([](lab::MemoryClusterState& state) { state.blocklist.clear(); });
    run_request(recovery::start_job({hooked_, cluster}, selector_, {.restart = restarts}), kind);
    return cluster.get_state().blocklist.contains("old client");
  };
  ASSERT_TRUE(run_command(RequestKind::kPlan, false));
  cluster.is_connected = false;
  EXPECT_TRUE(run_command(RequestKind::kRepair, false));
  EXPECT_TRUE(run_command(RequestKind::kRepair, true));
  EXPECT_TRUE(run_command(RequestKind::kRecover, false));
  cluster.fail_filesystem("cephfs");
  EXPECT_FALSE(run_command(RequestKind::kRecover, false));
}

TEST_F(PreconditionTest, ClearedBlocklistIsRestoredFromACompleteRepairInAnotherStatePool) {
  OneClientCluster cluster(lab::make_failed_filesystem_state(2), &store_);
  const job::Backend backend{hooked_, cluster};
  const job::RecoveryJob first = recovery::start_job(backend, {"cephfs", "spare"}, {});
  run_request(first, RequestKind::kRepair);
  // As when a stale job is replaced after its repair, and the replacement is deleted.
  first.get_control_object().advance_phase(Phase::kRepaired, Phase::kFinished);
  cluster.is_connected = false;
  cluster.update_state([](lab::MemoryClusterState& state) { state.blocklist.clear(); });
  run_request(recovery::start_job(backend, {"cephfs", "nsrebuild.cephfs"}, {}), RequestKind::kRecover);
  EXPECT_TRUE(cluster.get_state().blocklist.contains("old client"));
}

TEST_F(PreconditionTest, CleanupRefusesAJobThatScans) {
  const job::RecoveryJob job = start_job();
  std::atomic<bool> is_scanning = false;
  std::atomic<bool> may_continue = false;
  hooked_.before_read = [&](const store::ReadRequest& request) {
    if (request.object.pool != parameters_.data_pool) return;
    is_scanning = true;
    is_scanning.notify_all();
    may_continue.wait(false);
  };
  auto request = std::async(std::launch::async, [&] { run_request(job, RequestKind::kRecover); });
  is_scanning.wait(false);
  expect_error(ExitCode::kRefused, "another command is running", [&] { recovery::clean_up_job(job, true); });
  may_continue = true;
  may_continue.notify_all();
  request.get();
  expect_recovered();
}

TEST_F(PreconditionTest, CommandThatJoinsAJobWithOtherOptionsIsRefused) {
  for (const bool is_first_inferring : {false, true}) {
    const auto start_other_job = [&](const admin::Preflight& /*preflight*/) {
      run_request(start_job({.infer_owners = is_first_inferring, .restart = true}), RequestKind::kPlan);
    };
    expect_error(ExitCode::kRefused, "other options", [&] {
      start_job({.infer_owners = !is_first_inferring, .restart = true, .on_preflight = start_other_job});
    });
  }
}

TEST_F(PreconditionTest, ReplacedJobThatWaitsForAnMdsLeavesTheFilesystemNotJoinable) {
  cluster_.update_state([](lab::MemoryClusterState& state) { state.has_standby_daemons = false; });
  const job::RecoveryJob first = start_job();
  auto request = std::async(std::launch::async, [&] { run_request(first, RequestKind::kRecover); });
  while (first.get_engine_job().get_status().progress.wait_reasons.empty() ||
         !cluster_.get_filesystem("cephfs").joinable) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  start_job({.restart = true});
  stop_mds();
  // A request that has made the filesystem joinable again ends once there are daemons.
  const bool has_ended = request.wait_for(std::chrono::seconds(20)) == std::future_status::ready;
  EXPECT_FALSE(cluster_.get_filesystem("cephfs").joinable);
  cluster_.update_state([](lab::MemoryClusterState& state) { state.has_standby_daemons = true; });
  if (!has_ended) start_mds();
  expect_error(ExitCode::kRefused, "phase 'abandoned'", [&] { request.get(); });
}

}  // namespace
}  // namespace nsrebuild::testing
