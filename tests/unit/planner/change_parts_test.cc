#include "plan/change_parts.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

namespace nsrebuild::plan {
namespace {

// A dataset returns the records of one key in the order of their bytes.
TEST(ChangePartsTest, SerializedPartsSortInTheirOrder) {
  constexpr size_t kPartCount = 20'000;
  std::vector<std::string> payloads;
  PartSplitter splitter({.omap_header = ValueChange{.prior = "header"}}, 1,
                        [&](ObjectChange&& part) { payloads.push_back(serialize(part)); });
  for (size_t index = 0; index < kPartCount; ++index)
    splitter.add_entry(fmt::format("{:08}", index), {.prior = "value"});
  splitter.finish_change();
  std::ranges::sort(payloads);

  ASSERT_EQ(payloads.size(), kPartCount);
  for (size_t index = 0; index < kPartCount; ++index) {
    const auto part = deserialize<ObjectChange>(payloads[index]);
    ASSERT_EQ(part.omap.size(), 1);
    ASSERT_EQ(part.omap.begin()->first, fmt::format("{:08}", index));
    ASSERT_EQ(part.part_index == 0, index == 0);
    ASSERT_EQ(part.omap_header.has_value(), index == kPartCount - 1);
  }
}

}  // namespace
}  // namespace nsrebuild::plan
