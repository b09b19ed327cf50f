// How the records of the filesystem and the monitors' sessions decide which clients are blocklisted.
#include <netinet/in.h>

#include "admin/ambiguous_clients.h"
#include "admin/former_clients.h"
#include "cephfs/journal.h"
#include "job_fixture.h"
#include "recovery/cleanup.h"

namespace nsrebuild::testing {
namespace {

class ClusterWithSessions : public lab::MemoryCluster {
 public:
  using MemoryCluster::MemoryCluster;
  std::vector<store::MonitorSession> list_possible_clients(
      const store::FilesystemInfo& /*filesystem*/) override {
    return sessions;
  }
  store::IdWatermarks query_id_watermarks(const store::FilesystemInfo& /*filesystem*/) override {
    return {{"a", 100}};
  }

  std::vector<store::MonitorSession> sessions{{{7, "127.0.0.1:0/2"}}, {{8, "127.0.0.1:0/3"}}};
};

using FenceTest = JobFixture;

TEST_F(FenceTest, GlobalIdIdentifiesAClientUnlessItIsOnRecordWithAnotherAddress) {
  const sockaddr_in socket{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const cephfs::EntityAddress address{
      .nonce = 1, .socket_address = {reinterpret_cast<const char*>(&socket), sizeof(socket)}};
  cephfs::UpdateEvent update;
  update.metablob.client_requests.push_back({{{cephfs::kClientEntity, 8}}, 0});
  const std::vector payloads{
      cephfs::encode_journal_event({cephfs::SessionEvent{.client = {{cephfs::kClientEntity, 7}, address}}}),
      cephfs::encode_journal_event({update})};
  const store::PoolId pool = parameters_.metadata_pool;
  for (const auto& [name, data] :
       cephfs::make_journal_objects(cephfs::get_backup_journal_inode(1), pool, payloads))
    store_.write_object({.object = {pool, "", name}, .replace_data = data});

  ClusterWithSessions cluster(cluster_.get_state(), &store_);
  const job::RecoveryJob job = recovery::start_job({store_, cluster}, selector_, {});
  run_request(job, RequestKind::kPlan);
  EXPECT_THAT(cluster.get_state().blocklist, ::testing::ElementsAre("127.0.0.1:0/1", "127.0.0.1:0/3"));
  EXPECT_THAT(admin::list_ambiguous_clients(job),
              ::testing::ElementsAre(::testing::Field(&store::ClientInstance::address, "127.0.0.1:0/2")));
}

// The fixture's damage destroys a journal.
class AmbiguousClientTest : public JobFixture {
 protected:
  job::RecoveryJob start_own_job(const recovery::JobOptions& options = {}) {
    return recovery::start_job({store_, monitors_}, selector_, options);
  }

  // Gives no answer, unlike that of JobFixture.
  static void run_request(const job::RecoveryJob& job, RequestKind kind) {
    recovery::run_request(job, {kind}, {.thread_count = 2});
  }

  // Leaves a failed filesystem with complete records.
  void repair_and_fail_filesystem() {
    monitors_.sessions.clear();
    run_answered_request(start_own_job(), {});
    monitors_.fail_filesystem("cephfs");
  }

  void expect_pause(const job::RecoveryJob& job) {
    expect_error(ExitCode::kPaused, "--ambiguous-clients", [&] { run_request(job, RequestKind::kRecover); });
    EXPECT_FALSE(monitors_.get_filesystem("cephfs").joinable);
  }

  ClusterWithSessions monitors_{cluster_.get_state(), &store_};
};

TEST_F(AmbiguousClientTest, WatermarkAppliesOnlyToTheIdsOfItsMonitor) {
  monitors_.sessions = {{{99, "earlier"}, false, "a"},
                        {{101, "later"}, true, "a"},
                        {{102, "other monitor"}, false, "b"},
                        {{103, "reconnected"}, false, ""}};
  const job::RecoveryJob job = start_own_job();
  expect_pause(job);
  admin::store_client_answer(job, admin::ClientAnswer::kBlocklist);
  run_request(job, RequestKind::kRecover);
  EXPECT_THAT(monitors_.get_state().blocklist,
              ::testing::UnorderedElementsAre("earlier", "other monitor", "reconnected"));
}

TEST_F(AmbiguousClientTest, CompleteRecordsWithoutAnySessionNeedAnAnswer) {
  repair_and_fail_filesystem();
  const job::RecoveryJob job = start_own_job();
  EXPECT_TRUE(admin::needs_client_answer(job));
  expect_pause(job);
  admin::store_client_answer(job, admin::ClientAnswer::kIgnore);
  EXPECT_FALSE(admin::needs_client_answer(job));
  run_request(job, RequestKind::kRecover);
  EXPECT_TRUE(monitors_.get_filesystem("cephfs").are_all_ranks_active());
}

TEST_F(AmbiguousClientTest, CorruptAnswerIsNoAnswer) {
  const job::RecoveryJob job = start_own_job();
  store_.write_object(
      {.object = {job.get_location().pool, job.get_location().rados_namespace, "client_answer"},
       .replace_data = "\x07"});
  expect_pause(job);
}

TEST_F(AmbiguousClientTest, AnswerOfAReplacedJobDoesNotApply) {
  const job::RecoveryJob first = start_own_job();
  admin::store_client_answer(first, admin::ClientAnswer::kIgnore);
  run_request(first, RequestKind::kRepair);
  expect_pause(start_own_job({.restart = true}));
}

TEST_F(AmbiguousClientTest, UndoneJobNeedsNoAnswer) {
  const job::RecoveryJob job = start_own_job();
  expect_pause(job);
  run_request(job, RequestKind::kUndo);
  EXPECT_FALSE(admin::needs_client_answer(job));
  EXPECT_FALSE(monitors_.get_filesystem("cephfs").joinable);
}

TEST_F(AmbiguousClientTest, ClientThatIsCutOffStaysAmbiguousUntilItIsBlocklisted) {
  repair_and_fail_filesystem();
  monitors_.sessions = {{{7, "cut off"}}};
  const job::RecoveryJob job = start_own_job();
  run_request(job, RequestKind::kPlan);
  monitors_.sessions.clear();
  expect_pause(job);
  EXPECT_THAT(admin::list_ambiguous_clients(job), ::testing::SizeIs(1));
  monitors_.update_state([](lab::MemoryClusterState& state) { state.blocklist.insert("cut off"); });
  EXPECT_THAT(admin::list_ambiguous_clients(job), ::testing::IsEmpty());
}

TEST_F(AmbiguousClientTest, ClientThatReconnectsAfterTheRepairIsListed) {
  monitors_.sessions.clear();
  const job::RecoveryJob job = start_own_job();
  run_request(job, RequestKind::kRepair);
  monitors_.sessions = {{{7, "reconnected"}}};
  expect_pause(job);
  EXPECT_THAT(admin::list_ambiguous_clients(job), ::testing::SizeIs(1));
}

TEST_F(AmbiguousClientTest, ListOutlivesAJobThatHasResetTheJournals) {
  expect_pause(start_own_job());
  monitors_.sessions.clear();
  // After an outside write, the next job keeps the repair.
  store_.write_object(
      {.object = {parameters_.data_pool, "", "20000100000.00000001"}, .replace_data = "data"});
  const job::RecoveryJob job = start_own_job();
  EXPECT_EQ(job.get_number(), 2);
  expect_pause(job);
  EXPECT_THAT(admin::list_ambiguous_clients(job), ::testing::SizeIs(2));
}

TEST_F(AmbiguousClientTest, ListOutlivesADeletedJobAlthoughTheRecordsLookComplete) {
  repair_and_fail_filesystem();
  monitors_.sessions = {{{7, "cut off"}}};
  const job::RecoveryJob deleted = start_own_job();
  run_request(deleted, RequestKind::kPlan);
  recovery::clean_up_job(deleted, true, {});
  monitors_.sessions.clear();
  const job::RecoveryJob job = start_own_job();
  admin::store_client_answer(job, admin::ClientAnswer::kBlocklist);
  run_request(job, RequestKind::kRecover);
  EXPECT_THAT(monitors_.get_state().blocklist, ::testing::ElementsAre("cut off"));
}

TEST_F(AmbiguousClientTest, ListOfAnEarlierIncidentIsNotInherited) {
  run_answered_request(start_own_job(), {});
  monitors_.fail_filesystem("cephfs");
  monitors_.sessions.clear();
  const job::RecoveryJob job = start_own_job();
  run_request(job, RequestKind::kPlan);
  EXPECT_THAT(admin::list_ambiguous_clients(job), ::testing::IsEmpty());
}

TEST_F(AmbiguousClientTest, KeyOfTheFilesystemCountsAlthoughTheRecordsLookComplete) {
  repair_and_fail_filesystem();
  monitors_.sessions = {{.client = {7, "mount"}, .is_confined = true}, {.client = {8, "admin"}}};
  run_answered_request(start_own_job(), {});
  EXPECT_THAT(monitors_.get_state().blocklist, ::testing::ElementsAre("mount"));
}

}  // namespace
}  // namespace nsrebuild::testing
