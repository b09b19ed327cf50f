#include "evidence/name_filter.h"

#include <gtest/gtest.h>

#include <vector>

namespace nsrebuild::evidence {
namespace {

TEST(NameFilterTest, MatchesItsNamesAndFewOthers) {
  size_t false_positive_count = 0;
  for (size_t name_count = 1; name_count <= NameFilter::kMaxNameCount; ++name_count) {
    const auto format_name = [&](size_t index) { return "file" + std::to_string(name_count * 1000 + index); };
    std::vector<uint32_t> hashes(name_count);
    for (size_t index = 0; index < name_count; ++index)
      hashes[index] = NameFilter::hash_name(format_name(index));
    const NameFilter filter = make_name_filter(hashes);
    for (size_t index = 0; index < name_count; ++index) ASSERT_TRUE(filter.may_contain(format_name(index)));
    for (size_t index = 0; index < 100; ++index)
      false_positive_count += filter.may_contain(format_name(name_count + index)) ? 1 : 0;
  }
  EXPECT_LT(false_positive_count, 2 * NameFilter::kMaxNameCount);  // 2%
  EXPECT_TRUE(NameFilter{}.may_contain("any"));
}

}  // namespace
}  // namespace nsrebuild::evidence
