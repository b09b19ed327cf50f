#include "lab/memory/memory_store.h"

#include <gmock/gmock.h>

#include "lab/memory/memory_cluster.h"
#include "tests/unit/store/conformance.h"

namespace nsrebuild::store {
namespace {

INSTANTIATE_TEST_SUITE_P(Memory, StoreConformanceTest, testing::Values([] {
                           return StoreUnderTest{std::make_shared<lab::MemoryStore>(), 1};
                         }));

TEST(MemoryStoreTest, CopyIsAnIndependentSnapshot) {
  const ObjectId object{1, "", "object"};
  lab::MemoryStore store;
  store.write_object({.object = object, .replace_data = "old"});
  const lab::MemoryStore snapshot = store;
  store.write_object({.object = object, .replace_data = "new"});
  EXPECT_EQ(snapshot.dump_pool(1).at(object).data, "old");
  store = snapshot;
  EXPECT_EQ(store.dump_pool(1), snapshot.dump_pool(1));
}

TEST(MemoryClusterTest, RanksBecomeActiveOnceRepairedAndJoinable) {
  lab::MemoryCluster cluster(lab::make_failed_filesystem_state(2));
  cluster.update_state([](lab::MemoryClusterState& state) {
    state.filesystems[0].failed_ranks = {0};
    state.filesystems[0].damaged_ranks = {1};
  });
  cluster.set_joinable("cephfs", true);
  EXPECT_FALSE(cluster.get_filesystem("cephfs").are_all_ranks_active());
  cluster.mark_rank_repaired("cephfs", 1);
  EXPECT_TRUE(cluster.get_filesystem("cephfs").are_all_ranks_active());
}

TEST(ClusterTest, UnknownFilesystemErrorNamesTheExistingOnes) {
  EXPECT_THAT([] { lab::MemoryCluster().get_filesystem("typo"); },
              testing::ThrowsMessage<Error>(testing::ContainsRegex("'typo' does not exist.*cephfs")));
}

}  // namespace
}  // namespace nsrebuild::store
