// The tasks over HostOrder's keys follow the primary hosts of the objects' PGs.
#include "plan/host_order.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/memory/memory_cluster.h"
#include "store/placement.h"

namespace nsrebuild::plan {
namespace {

class UnscaledReader : public engine::DatasetReader {
  std::unique_ptr<engine::Cursor> open_cursor(std::string_view, engine::KeyRange) override { return nullptr; }
  std::unique_ptr<engine::Table> open_table(std::string_view) override { return nullptr; }
};

// The parameter is the PG count of each pool.
class HostOrderTest : public ::testing::TestWithParam<uint32_t> {
 protected:
  static PrimaryHosts find_hosts(const std::vector<std::string>& osd_hosts) {
    lab::MemoryClusterState state = lab::make_failed_filesystem_state(1, 3);
    state.osd_hosts = osd_hosts;
    for (store::PoolInfo& pool : state.pools) pool.pg_count = GetParam();
    lab::MemoryCluster cluster(state);
    return find_primary_hosts({.metadata_pool = 1, .data_pools = {3, 2, 4}},
                              store::query_osd_placement(cluster, {1, 2, 3, 4}));
  }

  std::vector<engine::TaskSpec> make_tasks(uint64_t record_count) const {
    engine::StageSpec stage;
    order_.assign_tasks(UnscaledReader(), record_count, stage);
    return stage.tasks;
  }

  const std::vector<std::string> osd_hosts_{"a", "b", "a", "c", "d"};
  const PrimaryHosts hosts_ = find_hosts(osd_hosts_);
  const HostOrder order_{hosts_};
};

TEST_P(HostOrderTest, TasksTileTheKeysWithOneRangePerHost) {
  const std::vector<engine::TaskSpec> tasks = make_tasks(1'000'000);
  uint64_t next_key = 0;
  std::vector<std::string> range_hosts;
  for (const engine::TaskSpec& task : tasks) {
    EXPECT_EQ(task.range.first, std::exchange(next_key, task.range.last + 1));
    if (range_hosts.empty() || range_hosts.back() != task.preferred_host)
      range_hosts.push_back(task.preferred_host);
  }
  EXPECT_EQ(next_key, 0);
  EXPECT_THAT(range_hosts, ::testing::UnorderedElementsAre("a", "b", "c", "d"));
}

// MemoryCluster gives PG n the primary n % osd_hosts.size().
TEST_P(HostOrderTest, TaskOfAnObjectPrefersItsPrimaryHost) {
  const std::vector<engine::TaskSpec> tasks = make_tasks(1'000'000);
  for (uint64_t index = 0; index < 4000; ++index) {
    const store::ObjectId object{static_cast<store::PoolId>(1 + index % 4), "",
                                 fmt::format("{:x}.00000000", index)};
    const uint64_t key = order_.get_key(object);
    const auto task = std::ranges::find_if(tasks, [&](const auto& other) { return other.range.last >= key; });
    const uint32_t pg_index = store::compute_pg_index(store::compute_position("", object.name), GetParam());
    ASSERT_EQ(task->preferred_host, osd_hosts_[pg_index % osd_hosts_.size()]) << object.name;
  }
}

TEST_P(HostOrderTest, OneHostOrFewRecordsLeaveTheTasksToTheEngine) {
  EXPECT_TRUE(find_hosts({"a", "a"}).is_empty());
  EXPECT_TRUE(make_tasks(10).empty());
}

INSTANTIATE_TEST_SUITE_P(PgCounts, HostOrderTest, ::testing::Values(8, 12, 1000));

}  // namespace
}  // namespace nsrebuild::plan
