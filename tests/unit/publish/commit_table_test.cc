#include "publish/commit_table.h"

#include <gtest/gtest.h>

#include "base/path.h"

namespace nsrebuild::publish {
namespace {

TEST(CommitBandsTest, DeepChainIsOneBand) {
  std::map<uint32_t, uint64_t> counts;
  for (uint32_t depth = 0; depth <= 1000; ++depth) counts[depth] = 3;
  EXPECT_EQ(serialize(make_commit_bands(counts)), serialize(std::vector<job::CommitBand>{{0, 1000, 1}}));
}

TEST(CommitBandsTest, LargeDepthIsShardedAndSharesNoBand) {
  const std::vector<job::CommitBand> expected = {{8, 9, 1}, {5, 5, 100'000}, {4, 4, 1}, {1, 2, 1}};
  EXPECT_EQ(serialize(make_commit_bands({{1, 5}, {2, 9000}, {4, 9000}, {5, 1'000'000'000}, {8, 1}, {9, 1}})),
            serialize(expected));
}

TEST(CommitBandsTest, ShardRangesTileTheBand) {
  for (const uint32_t shard_count : {1, 2, 7, 1000, 99'991}) {
    const job::CommitBand band{5, 5, shard_count};
    uint64_t next_key = get_commit_key(5, 0);
    for (uint32_t shard = 0; shard < shard_count; ++shard) {
      const engine::KeyRange range = get_commit_key_range(band, shard, shard + 1);
      ASSERT_EQ(range.first, next_key);
      ASSERT_EQ(get_commit_shard(band, range.first), shard);
      ASSERT_EQ(get_commit_shard(band, range.last), shard);
      next_key = range.last + 1;
    }
    EXPECT_EQ(next_key, get_commit_key(6, 0));
  }
}

TEST(SelectionTest, SubtreeMatchesWholeComponents) {
  EXPECT_TRUE(is_within_subtree("/a", "/a"));
  EXPECT_TRUE(is_within_subtree("/a/b", "/a"));
  EXPECT_TRUE(is_within_subtree("/a", "/"));
  EXPECT_TRUE(is_within_subtree("/", "/"));
  EXPECT_FALSE(is_within_subtree("/ab", "/a"));
  EXPECT_FALSE(is_within_subtree("/", "/a"));
  EXPECT_FALSE(is_within_subtree("~mds0/stray0", "/"));
}

}  // namespace
}  // namespace nsrebuild::publish
