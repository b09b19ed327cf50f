#include "planner/lost_found_layout.h"

#include <gtest/gtest.h>

namespace nsrebuild::planner {
namespace {

constexpr audit::Finding kReason = audit::Finding::kNoBacktrace;

TEST(LostFoundLayoutTest, BucketsShareConsecutiveInodesEvenly) {
  const LostReason reason{.reason = kReason, .bucket_count = 7};
  std::map<uint64_t, uint64_t> counts;
  for (uint64_t offset = 0; offset < 7 * 8000; ++offset) {
    const uint64_t key = get_lost_inode_key(kReason, cephfs::kFirstRegularInode + offset);
    for (uint64_t index = 0; index < reason.bucket_count; ++index) {
      const engine::KeyRange keys = reason.get_bucket_keys(index);
      if (key >= keys.first && key <= keys.last) ++counts[index];
    }
  }
  uint64_t total = 0;
  for (const auto& [index, count] : counts) {
    EXPECT_NEAR(count, 8000, 500);
    total += count;
  }
  EXPECT_EQ(total, 7 * 8000);
}

TEST(LostFoundLayoutTest, ManyBucketsAreGrouped) {
  LostReason reason{kReason, {.inode = 0xf, .path = "/reason"}, 0x1000, 1000};
  EXPECT_EQ(reason.get_bucket(999).path, "/reason/13e7");
  reason.bucket_count = 0x800;
  EXPECT_EQ(reason.count_groups(), 3);
  EXPECT_EQ(reason.get_bucket(999).path, "/reason/1800/13e7");
  EXPECT_EQ(reason.get_bucket(0x7ff).path, "/reason/1802/17ff");
  EXPECT_EQ(reason.get_bucket(0x7ff).parent, 0x1802);
}

}  // namespace
}  // namespace nsrebuild::planner
