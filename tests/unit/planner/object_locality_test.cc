// Object keys follow PGs, and the tasks over them follow the PGs' primary hosts.
#include "plan/object_locality.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/memory/memory_cluster.h"
#include "scan/object_key.h"
#include "store/placement.h"

namespace nsrebuild::plan {
namespace {

class UnscaledReader : public engine::DatasetReader {
  std::unique_ptr<engine::Cursor> open_cursor(std::string_view, engine::KeyRange) override { return nullptr; }
  std::unique_ptr<engine::Table> open_table(std::string_view) override { return nullptr; }
};

// The parameter is the PG count of each pool.
class ObjectLocalityTest : public ::testing::TestWithParam<uint32_t> {
 protected:
  static constexpr uint64_t kManyRecords = 1'000'000;

  PrimaryHosts find_hosts(const std::vector<std::string>& osd_hosts) {
    lab::MemoryClusterState state = lab::make_failed_filesystem_state(1, 3);
    state.osd_hosts = osd_hosts;
    for (store::PoolInfo& pool : state.pools) pool.pg_count = GetParam();
    lab::MemoryCluster cluster(state);
    return find_primary_hosts(settings_, store::query_osd_placement(cluster, {1, 2, 3, 4}));
  }

  std::vector<engine::TaskSpec> make_host_tasks(const HostOrder& order, uint64_t record_count) const {
    engine::StageSpec stage;
    order.assign_host_tasks(reader_, record_count, stage);
    return stage.tasks;
  }

  std::vector<engine::TaskSpec> make_pg_tasks(const HostOrder& order, uint64_t record_count) const {
    engine::StageSpec stage;
    order.assign_pg_tasks(reader_, record_count, stage);
    return stage.tasks;
  }

  // Each object must be in one task, on the host that MemoryCluster gives its PG.
  void expect_tasks_on_primary_hosts(const std::vector<engine::TaskSpec>& tasks,
                                     const std::function<uint64_t(uint64_t)>& get_task_key) {
    ASSERT_FALSE(tasks.empty());
    uint64_t next_key = 0;
    for (const engine::TaskSpec& task : tasks)
      EXPECT_EQ(task.range.first, std::exchange(next_key, task.range.last + 1));
    EXPECT_EQ(next_key, 0);
    for (uint64_t index = 0; index < 4000; ++index) {
      const store::ObjectId object{static_cast<store::PoolId>(1 + index % 4), "",
                                   fmt::format("{:x}.00000000", index)};
      const uint64_t key = get_task_key(scan::get_object_key(settings_, object));
      const auto task =
          std::ranges::find_if(tasks, [&](const auto& other) { return other.range.last >= key; });
      const uint32_t pg_index = store::compute_pg_index(store::compute_position("", object.name), GetParam());
      ASSERT_EQ(task->preferred_host, osd_hosts_[pg_index % osd_hosts_.size()]) << object.name;
    }
  }

  const evidence::Settings settings_{.metadata_pool = 1, .data_pools = {3, 2, 4}};
  const std::vector<std::string> osd_hosts_{"a", "b", "a", "c", "d"};
  UnscaledReader reader_;
};

TEST_P(ObjectLocalityTest, PgTasksPreferThePrimaryHost) {
  const HostOrder order(settings_, find_hosts(osd_hosts_));
  expect_tasks_on_primary_hosts(make_pg_tasks(order, kManyRecords), std::identity());
}

TEST_P(ObjectLocalityTest, OrderedKeysGiveEachHostOneRange) {
  const HostOrder order(settings_, find_hosts(osd_hosts_));
  const std::vector<engine::TaskSpec> tasks = make_host_tasks(order, kManyRecords);
  expect_tasks_on_primary_hosts(tasks, [&](uint64_t key) { return order.get_ordered_key(key); });
  size_t range_count = 1;
  for (size_t index = 1; index < tasks.size(); ++index)
    range_count += tasks[index].preferred_host != tasks[index - 1].preferred_host;
  EXPECT_EQ(range_count, 4);
}

TEST_P(ObjectLocalityTest, OneHostOrFewRecordsLeaveTheTasksToTheEngine) {
  const HostOrder single(settings_, find_hosts({"a", "a"}));
  EXPECT_EQ(single.get_ordered_key(12345), 12345);
  EXPECT_TRUE(make_host_tasks(single, kManyRecords).empty());
  EXPECT_TRUE(make_pg_tasks(single, kManyRecords).empty());
  EXPECT_TRUE(make_pg_tasks(HostOrder(settings_, find_hosts(osd_hosts_)), 10).empty());
}

INSTANTIATE_TEST_SUITE_P(PgCounts, ObjectLocalityTest, ::testing::Values(8, 12, 1000));

}  // namespace
}  // namespace nsrebuild::plan
