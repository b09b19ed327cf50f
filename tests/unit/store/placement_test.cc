#include "store/placement.h"

#include <gtest/gtest.h>

#include "base/jenkins_hash.h"

namespace nsrebuild::store {
namespace {

TEST(PlacementTest, HashMatchesCeph) {
  EXPECT_EQ(hash_rjenkins("f1"), 0x67b909e9);
  EXPECT_EQ(hash_rjenkins("hello.txt"), 0xd92fd82b);
}

TEST(PlacementTest, PgRangesTileTheHashSpace) {
  for (const uint32_t pg_count : {1, 2, 3, 7, 12, 32, 33, 1000, 30'000}) {
    const std::vector<uint32_t> pg_indices = list_pg_indices_by_position(pg_count);
    ASSERT_EQ(pg_indices.size(), pg_count);
    uint64_t next_position = 0;
    for (const uint32_t pg_index : pg_indices) {
      const HashRange range = compute_pg_range(pg_index, pg_count);
      ASSERT_EQ(range.first, next_position);
      ASSERT_EQ(compute_pg_index(range.last, pg_count), pg_index);
      next_position = uint64_t{range.last} + 1;
    }
    EXPECT_EQ(next_position, uint64_t{1} << 32);
  }
}

}  // namespace
}  // namespace nsrebuild::store
