// What a job does with the results of a ReplicaComparator.
#include "recovery/replica_comparison.h"

#include <mutex>

#include "admin/pool_conditions.h"
#include "base/shortcuts.h"
#include "cephfs/journal.h"
#include "job_fixture.h"
#include "plan/plan.h"
#include "recovery/job_preconditions.h"
#include "store/replica_comparator.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::Pair;

class ReplicatedCluster : public lab::MemoryCluster, store::ReplicaComparator {
 public:
  using MemoryCluster::MemoryCluster;

  ReplicaComparator* get_replica_comparator() override { return this; }

  // Without ceph-mgr, no scrub clears a PG of `earlier_pg_ids`.
  std::set<std::string> list_inconsistent_pgs(store::PoolId /*pool*/,
                                              const std::set<std::string>& earlier_pg_ids) override {
    return earlier_pg_ids;
  }

  std::map<std::string, store::ReplicaResult>
      results;  // By object name. The other objects' copies are equal.
  std::set<std::pair<store::PoolId, std::string>> requests;
  std::map<std::string, std::set<uint32_t>> digested_copies;  // By object name.
  std::vector<int32_t> acting_osds = {0, 1, 2};               // Of the only PG.
  // By object name, the result for the last copy. The other objects' digests are equal, unless they are in
  // `results`.
  std::map<std::string, std::optional<store::CopyDigest>> last_digests;

 private:
  std::vector<store::PgCopies> list_pg_copies(store::PoolId /*pool*/) override {
    return {{"1.0", {}, acting_osds, std::vector<std::string>(acting_osds.size())}};
  }

  std::vector<std::optional<store::CopyDigest>> digest_copies(
      store::PoolId /*pool*/, std::span<const store::ReplicaRequest> batch, uint32_t copy_index,
      uint64_t /*byte_limit*/, store::OmapPageSizer& /*first_page_sizer*/) override {
    const std::lock_guard lock(mutex_);
    std::vector<std::optional<store::CopyDigest>> digests;
    for (const store::ReplicaRequest& request : batch) {
      digested_copies[request.name].insert(copy_index);
      auto& digest = digests.emplace_back(store::CopyDigest{static_cast<int32_t>(copy_index), 7});
      if (copy_index == 2 && results.contains(request.name)) digest.reset();
      if (copy_index == 2 && last_digests.contains(request.name)) digest = last_digests.at(request.name);
    }
    return digests;
  }

  std::map<int32_t, uint32_t> query_down_osds() override { return {}; }
  void enable_replica_reads(store::PoolId /*pool*/) override {}

  std::vector<store::ReplicaResult> compare_copies(store::PoolId pool,
                                                   std::span<const store::ReplicaRequest> batch,
                                                   bool /*waits_for_recovery*/) override {
    const std::lock_guard lock(mutex_);
    std::vector<store::ReplicaResult> batch_results;
    for (const store::ReplicaRequest& request : batch) {
      requests.emplace(pool, request.name);
      batch_results.push_back(results.contains(request.name) ? results.at(request.name)
                                                             : store::ReplicaResult{});
    }
    return batch_results;
  }

  std::mutex mutex_;
};

class ReplicaComparisonTest : public JobFixture {
 protected:
  ReplicaComparisonTest() {
    replicated_.update_state([](lab::MemoryClusterState& state) {
      for (store::PoolInfo& pool : state.pools) pool.size = 3;
    });
  }

  job::RecoveryJob restart_job() {
    return recovery::start_job(replicated_backend_, selector_, {.restart = true});
  }

  job::RecoveryJob plan_job() {
    job::RecoveryJob job = restart_job();
    run_request(job, RequestKind::kPlan);
    return job;
  }

  static std::vector<std::string> list_unread_details(const job::RecoveryJob& job) {
    std::vector<std::string> details;
    const auto datasets = job.get_engine_job().open_datasets();
    for (auto cursor = datasets->open_cursor(rules::kAuditDataset, {}); cursor->is_valid();
         cursor->advance()) {
      const auto record = cursor->get_record();
      if (record.finding == audit::Finding::kReplicaUnreadable) details.push_back(record.detail);
    }
    return details;
  }

  ReplicatedCluster replicated_{cluster_.get_state(), &store_};
  job::Backend replicated_backend_{store_, replicated_};
};

TEST_F(ReplicaComparisonTest, DigestsEachCopyOfTheMetadataAndComparesEachCreatedObject) {
  run_request(restart_job(), RequestKind::kRecover);
  size_t created_count = 0;
  size_t unchanged_count = 0;
  for (const auto& [object, contents] : dump_filesystem()) {
    if (!is_in_filesystem(object)) continue;
    const auto prior = damaged_contents_.find(object);
    const bool is_created = prior == damaged_contents_.end();
    EXPECT_EQ(replicated_.requests.contains({object.pool, object.name}), is_created) << object.name;
    created_count += is_created ? 1 : 0;
    if (object.pool != parameters_.metadata_pool || is_created) continue;
    EXPECT_THAT(replicated_.digested_copies[object.name], ::testing::ElementsAre(0, 1, 2)) << object.name;
    unchanged_count += prior->second == contents ? 1 : 0;
  }
  EXPECT_GT(created_count, 0);
  EXPECT_GT(unchanged_count, 0);
}

TEST_F(ReplicaComparisonTest, ComparesEachLostObjectOfALog) {
  const store::PoolId pool = parameters_.metadata_pool;
  cephfs::JournalHeader header = cephfs::make_journal_header(pool, 100 * cephfs::kJournalObjectSize);
  store_.write_object(
      {.object = {pool, "", "500.00000000"}, .replace_data = cephfs::encode_journal_header(header)});
  store_.write_object({.object = {pool, "", "500.00000064"}});
  plan_job();
  EXPECT_EQ(replicated_.digested_copies["500.00000000"].size(), 3);
  EXPECT_EQ(replicated_.digested_copies["500.00000064"].size(), 3);
  EXPECT_THAT(replicated_.requests, Contains(Pair(pool, "500.00000065")));

  header.write_position = 200 * cephfs::kJournalObjectSize;
  store_.write_object(
      {.object = {pool, "", "500.00000000"}, .replace_data = cephfs::encode_journal_header(header)});
  plan_job();
  for (uint64_t index = 101; index < 200; ++index)
    EXPECT_THAT(replicated_.requests, Contains(Pair(pool, cephfs::format_object_name(0x500, index))));
}

TEST_F(ReplicaComparisonTest, ComparesOnlyTheStoredObjectsWithoutEqualDigestsFromAllOsds) {
  replicated_.last_digests = {{"mds_snaptable", store::CopyDigest{2, 8}},
                              {"mds0_inotable", store::CopyDigest{1, 7}},
                              {"mds0_sessionmap", std::nullopt}};
  replicated_.results["mds0_sessionmap"] = {.pg_id = "1.0", .unread_osds = {2}};
  const job::RecoveryJob job = plan_job();
  std::vector<std::string> names;
  for (const auto& object : replicated_.requests) {
    if (damaged_contents_.contains({object.first, "", object.second})) names.push_back(object.second);
  }
  EXPECT_THAT(names, ::testing::UnorderedElementsAre("mds_snaptable", "mds0_inotable", "mds0_sessionmap"));

  replicated_.results["mds0_sessionmap"] = {"1.0", "osd.0 has no copy, osd.2 has version 7"};
  expect_error(ExitCode::kRefused, "osd.0 has no copy", [&] { run_request(job, RequestKind::kRecover); });
}

TEST_F(ReplicaComparisonTest, DifferentDigestRefusesAlsoIfItsOsdHasSinceFailed) {
  replicated_.last_digests["mds_snaptable"] = {2, uint64_t{0xbad} << 32};
  replicated_.results["mds_snaptable"] = {.pg_id = "1.0", .is_undersized = true};
  expect_error(ExitCode::kRefused, "osd.2 has digest 00000bad", [&] { plan_job(); });
  replicated_.last_digests.clear();
  EXPECT_TRUE(plan_job().read_plan_summary());
}

TEST_F(ReplicaComparisonTest, DifferenceLeavesNoPlanAndRefusesUntilARestart) {
  replicated_.results["mds_snaptable"] = {"1.5", "osd.0 has no copy, osd.1 has version 7"};
  const job::RecoveryJob job = restart_job();
  const auto recover = [&] { run_request(job, RequestKind::kRecover); };
  expect_error(ExitCode::kRefused, "of mds_snaptable in PG 1.5, osd.0 has no copy", recover);
  replicated_.results.clear();
  expect_error(ExitCode::kRefused, "--restart", recover);
  EXPECT_FALSE(job.read_plan_summary());
  EXPECT_TRUE(dump_filesystem() == damaged_contents_);
  run_request(restart_job(), RequestKind::kRecover);
  EXPECT_THAT(lab::check_filesystem(store_, parameters_, damage_).examples, ::testing::IsEmpty());
}

TEST_F(ReplicaComparisonTest, RefusalIsInheritedUntilAllCopiesAreReadAndEqual) {
  store::ReplicaResult& result = replicated_.results["mds_snaptable"];
  result = {"1.3", "osd.0 has no copy, osd.1 has version 7"};
  expect_error(ExitCode::kRefused, "osd.0 has no copy", [&] { plan_job(); });
  const auto expect_refusal = [&] {
    expect_error(ExitCode::kRefused, "inconsistent PGs (1.3)", [&] { restart_job(); });
  };
  expect_refusal();
  result = {.pg_id = "1.3", .is_undersized = true};
  expect_refusal();
  result = {.pg_id = "1.3", .unread_osds = {1}};
  expect_refusal();
  result = {.pg_id = "1.3"};
  EXPECT_TRUE(plan_job().read_plan_summary());
}

TEST_F(ReplicaComparisonTest, EqualCopiesDoNotEndTheRefusalOfAScrubError) {
  replicated_.results["mds_snaptable"] = {"1.3", "osd.0 has no copy, osd.1 has version 7"};
  const job::RecoveryJob job = restart_job();
  expect_error(ExitCode::kRefused, "osd.0 has no copy", [&] { run_request(job, RequestKind::kPlan); });
  admin::InconsistentPgsError("a scrub error", {"1.3"}).store_refusal(job);
  replicated_.results.clear();
  expect_error(ExitCode::kRefused, "inconsistent PGs (1.3)", [&] { restart_job(); });
}

TEST_F(ReplicaComparisonTest, UnreadCopyHasAFindingAndDoesNotStopTheJob) {
  replicated_.results["mds_snaptable"] = {.pg_id = "1.5", .unread_osds = {4}};
  replicated_.results["mds0_inotable"] = {.pg_id = "1.6", .is_undersized = true};  // Since the job began.
  const job::RecoveryJob job = plan_job();
  EXPECT_THAT(list_unread_details(job),
              ::testing::ElementsAre("PG 1.5: osd.4 returned no copy; 1 objects, such as mds_snaptable"));
  EXPECT_THAT(job.read_plan_summary()->finding_counts, Contains(Pair(audit::Finding::kReplicaUnreadable, 1)));
  EXPECT_THAT(recovery::read_unread_replica_pgs(job), ::testing::UnorderedElementsAre("1.5", "1.6"));
  replicated_.results.erase("mds0_inotable");
  run_request(job, RequestKind::kRecover);
  EXPECT_THAT(recovery::read_unread_replica_pgs(job), ::testing::ElementsAre("1.5"));
  EXPECT_THAT(lab::check_filesystem(store_, parameters_, damage_).examples, ::testing::IsEmpty());
}

TEST_F(ReplicaComparisonTest, UnreadCopyIsComparedAgainBeforeTheFirstWrite) {
  replicated_.results["mds_snaptable"] = {.pg_id = "1.5", .is_undersized = true};
  const job::RecoveryJob job = plan_job();
  replicated_.requests.clear();
  replicated_.results["mds_snaptable"] = {"1.5", "osd.0 has no copy, osd.1 has version 7"};
  expect_error(ExitCode::kRefused, "osd.0 has no copy", [&] { run_request(job, RequestKind::kRecover); });
  EXPECT_EQ(replicated_.requests.size(), 1);
  EXPECT_TRUE(dump_filesystem() == damaged_contents_);
  // The mount has no coordinator.
  expect_error(ExitCode::kRefused, "osd.0 has no copy", [&] { recovery::require_write_preconditions(job); });
}

TEST_F(ReplicaComparisonTest, LaterComparisonsHaveOnlyTheCopiesThatAreStillUnread) {
  replicated_.results["mds_snaptable"] = {.pg_id = "1.5", .unread_osds = {2}};
  replicated_.results["mds0_inotable"] = {.pg_id = "1.6", .unread_osds = {2}};
  const job::RecoveryJob job = plan_job();
  const auto list_compared_names = [&] {
    replicated_.requests.clear();
    engine::Program program = recovery::make_program(job);
    program.driver = [&](engine::Coordinator& coordinator, std::string_view /*request*/) {
      recovery::require_equal_replicas(coordinator, job);
      return std::string();
    };
    job.get_engine_job().run_request(program, "check", {});
    std::set<std::string> names;
    for (const auto& [pool, name] : replicated_.requests) names.insert(name);
    return names;
  };
  replicated_.results.erase("mds0_inotable");
  EXPECT_THAT(list_compared_names(), ::testing::ElementsAre("mds0_inotable", "mds_snaptable"));
  replicated_.acting_osds = {0};
  EXPECT_EQ(list_compared_names().size(), are_shortcuts_enabled() ? 0 : 1);
  replicated_.acting_osds = {0, 1, 2};
  replicated_.results.clear();
  EXPECT_THAT(list_compared_names(), ::testing::ElementsAre("mds_snaptable"));
  EXPECT_THAT(recovery::read_unread_replica_pgs(job), ::testing::IsEmpty());
  EXPECT_THAT(list_compared_names(), ::testing::IsEmpty());
}

}  // namespace
}  // namespace nsrebuild::testing
