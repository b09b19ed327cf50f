// A filesystem with 256 PGs on 4 hosts, whose PGs are surveyed by tasks.
#include "admin/former_clients.h"
#include "base/shortcuts.h"
#include "job_fixture.h"
#include "scan/pool_state.h"
#include "store/placement.h"

namespace nsrebuild::testing {
namespace {

constexpr uint32_t kHostCount = 4;

// Counts the calls that ask every PG of a pool. Only the primary of PG 1.3 knows its scrub error.
class SurveyedCluster : public lab::MemoryCluster {
 public:
  using MemoryCluster::MemoryCluster;

  std::vector<uint64_t> read_pg_versions(const store::PgVersionQuery& query) override {
    if (query.pg_indices.size() == query.pg_count) ++whole_pool_query_count;
    return MemoryCluster::read_pg_versions(query);
  }
  std::set<std::string> list_inconsistent_pgs(store::PoolId /*pool*/,
                                              const std::set<std::string>& /*earlier_pg_ids*/) override {
    ++whole_pool_query_count;
    return {};
  }
  store::PrimaryReport query_primaries(const store::PrimaryQuery& query) override {
    const bool is_asked =
        query.reads_scrub_results && query.pool == 1 && std::ranges::count(query.pg_indexes, 3) > 0;
    if (is_asked && has_scrub_error) return {.inconsistent_pg_ids = {"1.3"}};
    return {};
  }

  store::MissingObjects query_missing_objects(store::PoolId pool) override {
    if (pool == 1 && remaining_unfound_count-- > 0) return {.unfound_pgs = {3}};
    return {};
  }

  void set_pg_count(uint32_t pg_count) {
    update_state([&](lab::MemoryClusterState& state) {
      state.osd_hosts = {"host0", "host1", "host2", "host3"};
      for (const size_t index : {0, 1}) state.pools[index].pg_count = pg_count;
    });
  }

  std::atomic<int> whole_pool_query_count = 0;
  std::atomic<int> remaining_unfound_count = 0;  // Queries that still report an unfound object.
  std::atomic<bool> has_scrub_error = false;
};

class PgSurveyTest : public JobFixture {
 protected:
  PgSurveyTest() { surveyed_cluster_.set_pg_count(128); }
  void SetUp() override {
    if (!are_shortcuts_enabled()) GTEST_SKIP() << "one process surveys all PGs";
  }

  job::RecoveryJob start_surveyed_job() { return recovery::start_job(surveyed_backend_, selector_, {}); }

  static std::vector<uint64_t> list_task_counts(const job::RecoveryJob& job, std::string_view prefix) {
    std::vector<uint64_t> task_counts;
    for (const engine::StageStatus& stage : job.get_engine_job().get_status().progress.stages) {
      if (stage.name.starts_with(prefix)) task_counts.push_back(stage.task_count);
    }
    return task_counts;
  }

  static uint32_t compute_pg_index(const store::ObjectId& object, uint32_t pg_count) {
    return store::compute_pg_index(store::compute_position(object.rados_namespace, object.name), pg_count);
  }

  // Raises the versions of the data PGs from `first_index` to `last_index`, of 256.
  void write_foreign_objects(uint32_t first_index, uint32_t last_index) {
    for (int number = 0; number < 4096; ++number) {
      const store::ObjectId object{parameters_.data_pool, "", "rbd_data." + std::to_string(number)};
      const uint32_t index = compute_pg_index(object, 256);
      if (index >= first_index && index <= last_index) store_.write_object({.object = object});
    }
  }

  SurveyedCluster surveyed_cluster_{cluster_.get_state(), &store_};
  const job::Backend surveyed_backend_{hooked_, surveyed_cluster_};
};

TEST_F(PgSurveyTest, NoProcessAsksAllPgsOfAPool) {
  const job::RecoveryJob job = start_surveyed_job();
  run_request(job, RequestKind::kRepair);
  run_request(job, RequestKind::kRecover);
  EXPECT_THAT(lab::check_filesystem(store_, parameters_, damage_).examples, ::testing::IsEmpty());
  EXPECT_EQ(surveyed_cluster_.whole_pool_query_count, 0);
  EXPECT_THAT(list_task_counts(job, "survey_pgs"), ::testing::Each(kHostCount));
  EXPECT_THAT(list_task_counts(job, "compare_objects"), ::testing::IsEmpty());
}

TEST_F(PgSurveyTest, ScrubErrorIsRefusedBeforeAClientIsBlocklisted) {
  surveyed_cluster_.has_scrub_error = true;
  const job::RecoveryJob job = start_surveyed_job();
  expect_error(ExitCode::kRefused, "inconsistent PGs (1.3)",
               [&] { run_request(job, RequestKind::kRecover); });
  EXPECT_FALSE(admin::read_former_clients(job).is_enforced);
  EXPECT_THAT(list_task_counts(job, "scan"), ::testing::IsEmpty());
}

TEST_F(PgSurveyTest, LaterScrubErrorIsRefusedBeforeTheFirstWrite) {
  const job::RecoveryJob job = start_surveyed_job();
  run_request(job, RequestKind::kPlan);
  surveyed_cluster_.has_scrub_error = true;
  expect_error(ExitCode::kRefused, "inconsistent PGs (1.3)",
               [&] { run_request(job, RequestKind::kRecover); });
  EXPECT_TRUE(is_unchanged());
}

TEST_F(PgSurveyTest, WaitForUnfoundObjectsAddsOnlyOneSurvey) {
  const job::RecoveryJob job = start_surveyed_job();
  surveyed_cluster_.remaining_unfound_count = 3;
  run_request(job, RequestKind::kPlan);
  // For scrub errors, with the unfound object, before the scan, for the count of objects and before the seal.
  EXPECT_THAT(list_task_counts(job, "survey_pgs"), ::testing::SizeIs(::testing::Le(5)));
  const size_t planned_count = list_task_counts(job, "survey_pgs").size();
  surveyed_cluster_.remaining_unfound_count = 3;
  run_request(job, RequestKind::kCheck);
  EXPECT_EQ(list_task_counts(job, "survey_pgs").size(), planned_count + 2);
}

// The manifests of the lower half of a PG that has split have a key in its upper half.
TEST_F(PgSurveyTest, SelectedManifestsShowExactlyTheRemovedObjectAfterASplit) {
  const job::RecoveryJob job = start_surveyed_job();
  run_request(job, RequestKind::kPlan);
  surveyed_cluster_.set_pg_count(256);
  run_request(job, RequestKind::kCheck);
  const size_t selection_count = list_task_counts(job, "select_manifests").size();
  write_foreign_objects(16, 47);
  run_request(job, RequestKind::kCheck);
  EXPECT_EQ(list_task_counts(job, "compare_objects").back(), 32);
  EXPECT_EQ(list_task_counts(job, "select_manifests").size(), selection_count + 1);

  const auto removed = std::ranges::find_if(damaged_contents_, [&](const auto& entry) {
    return entry.first.pool == parameters_.data_pool && compute_pg_index(entry.first, 256) < 128;
  });
  store_.write_object({.object = removed->first, .remove = true});
  expect_error(ExitCode::kRefused, "removed object " + removed->first.name,
               [&] { run_request(job, RequestKind::kCheck); });
  EXPECT_EQ(list_task_counts(job, "compare_objects").back(), 1);
}

TEST(PeeringEpochTest, OnlyAPgWhoseIntervalIsKnownToBeAsOldAsItsRecordIsUnchanged) {
  if (!are_shortcuts_enabled()) GTEST_SKIP() << "every PG of a primary that has peered is compared";
  const scan::PoolState recorded{10, std::vector<scan::PgState>(4, {7, 0, 9})};
  scan::PoolState current{20, std::vector<scan::PgState>(4, {7, 0, 15})};
  current.pgs[3].version = 8;
  scan::keep_peering_epochs(recorded, {{0, 10}, {1, 11}, {3, 5}}, current);
  EXPECT_THAT(scan::list_changed_pgs({{1, recorded}}, {{1, current}}),
              ::testing::ElementsAre("1.1", "1.2", "1.3"));
}

}  // namespace
}  // namespace nsrebuild::testing
