// The plan is built, written and undone in tasks per host and PG, with the same result as on one host.
#include <fmt/format.h>

#include "job_fixture.h"
#include "plan/moves.h"

namespace nsrebuild::testing {
namespace {

class LocalRepairTest : public JobFixture {
 protected:
  // Enough hosts for phase markers, and enough changes for a task per PG.
  static constexpr uint32_t kHostCount = 20;

  LocalRepairTest() {
    store_ = lab::MemoryStore();
    lab::write_filesystem(store_, large_parameters_, large_damage_);
    damaged_contents_ = dump_filesystem();
  }

  void spread_pools(uint32_t pg_count, uint32_t host_count = kHostCount) {
    cluster_.update_state([&](lab::MemoryClusterState& state) {
      state.osd_hosts.clear();
      for (uint32_t index = 0; index < host_count; ++index)
        state.osd_hosts.push_back(fmt::format("host{}", index));
      state.pools[0].pg_count = state.pools[1].pg_count = pg_count;
    });
  }

  static std::map<std::string, uint64_t> count_tasks(const job::RecoveryJob& job) {
    std::map<std::string, uint64_t> counts;
    for (const auto& stage : job.get_engine_job().get_status().progress.stages)
      counts[stage.name] = stage.task_count;
    return counts;
  }

  const lab::NamespaceParameters large_parameters_{
      .file_count = 6000, .directory_percent = 20, .rank_count = 2};
  const lab::DamageParameters large_damage_{.lost_dirfrag_count = 20,
                                            .corrupt_dirfrag_count = 4,
                                            .rename_count = 1900,
                                            .tied_rename_count = 40,
                                            .collision_count = 40,
                                            .directory_rename_count = 10,
                                            .cycle_count = 2,
                                            .destroyed_journal_count = 1};
};

TEST_F(LocalRepairTest, PlanAndTreeDoNotDependOnThePlacement) {
  const lab::MemoryStore initial_store = store_;
  const lab::MemoryClusterState initial_state = cluster_.get_state();
  const auto repair_filesystem = [&] {
    const job::RecoveryJob job = start_job();
    run_request(job, RequestKind::kRepair);
    return std::pair(serialize(read_dataset<plan::ObjectChange>(job, plan::kObjectChangesDataset)),
                     dump_filesystem());
  };
  const auto expected = repair_filesystem();
  const auto expect_same_repair = [&](uint32_t host_count) {
    store_ = initial_store;
    cluster_.update_state([&](lab::MemoryClusterState& state) { state = initial_state; });
    spread_pools(kHostCount, host_count);
    EXPECT_TRUE(repair_filesystem() == expected) << host_count;
  };
  expect_same_repair(3);
  EXPECT_EQ(count_tasks(open_job()).at("read_dentry_sources"), 3);
  expect_same_repair(kHostCount);
  EXPECT_THAT(lab::check_filesystem(store_, large_parameters_, large_damage_).examples, ::testing::IsEmpty());
  EXPECT_EQ(count_tasks(open_job()).at("build_objects"), kHostCount);
  EXPECT_EQ(count_tasks(open_job()).at("write_objects"), 2 * kHostCount);
}

TEST_F(LocalRepairTest, UndoAndRollbackRestoreEveryPgAfterASplit) {
  for (const bool is_rollback : {false, true}) {
    spread_pools(kHostCount);
    const job::RecoveryJob job = make_plan();
    spread_pools(32);
    run_partly(job, RequestKind::kRecover, 300);
    ASSERT_FALSE(is_unchanged());
    if (is_rollback) {
      start_job({.restart = true});
    } else {
      run_request(job, RequestKind::kUndo);
    }
    EXPECT_TRUE(is_unchanged());
    EXPECT_EQ(count_tasks(job).at(is_rollback ? "roll_back.plan_objects" : "undo.plan_objects"),
              2 * kHostCount);
  }
}

// The reference joins every removed and inserted dentry of the plan.
TEST_F(LocalRepairTest, MovesAreThoseOfAFullListing) {
  const job::RecoveryJob job = make_plan();
  std::vector<plan::DentryChange> dentries;
  for (const auto& change : read_dataset<plan::ObjectChange>(job, plan::kObjectChangesDataset))
    std::ranges::move(plan::list_dentry_changes(change, {}), std::back_inserter(dentries));
  std::ranges::sort(dentries, {}, [](const plan::DentryChange& dentry) { return serialize(dentry); });
  plan::MoveCollector collector;
  for (plan::DentryChange& dentry : dentries) collector.add_change(std::move(dentry));

  // A dentry that is at its target from the start is never in transit.
  const auto list_transits = [&](const std::vector<plan::IdentifiedMove>& moves) {
    std::set<std::string> transits;
    for (const plan::IdentifiedMove& entry : moves) {
      const auto is_target = [&](const auto& source) {
        return source.tie_fields() == entry.move.target.tie_fields();
      };
      if (std::ranges::none_of(entry.move.tied_sources, is_target)) transits.insert(serialize(entry));
    }
    return transits;
  };
  const std::set<std::string> expected = list_transits(collector.take_moves());
  EXPECT_GT(expected.size(), 100);
  EXPECT_TRUE(list_transits(read_dataset<plan::IdentifiedMove>(job, plan::kMovesDataset)) == expected);
}

}  // namespace
}  // namespace nsrebuild::testing
