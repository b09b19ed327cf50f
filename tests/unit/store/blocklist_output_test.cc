#include "store/blocklist_output.h"

#include <gmock/gmock.h>

namespace nsrebuild::store {
namespace {

TEST(BlocklistOutputTest, EveryFormatGivesTheAddressesWithoutTheRanges) {
  const std::string addresses =
      R"([{"addr":"10.0.0.1:0/7","until":"x"},{"addr":"[::1]:6800/9","until":"x"}])";
  const std::string ranges = R"([{"range":"10.1.0.0:0/16","until":"x"}])";
  const std::vector<std::string> outputs = {
      addresses, addresses + ranges, "[" + addresses + "," + ranges + "]",
      R"({"blocklist":)" + addresses + R"(,"range_blocklist":)" + ranges + "}"};
  for (const std::string& output : outputs)
    EXPECT_THAT(parse_blocklist(output), ::testing::ElementsAre("10.0.0.1:0/7", "[::1]:6800/9")) << output;
}

TEST(BlocklistOutputTest, EmptyListsGiveNoAddress) {
  for (const char* output : {"[]", "[][]", R"({"blocklist":[],"range_blocklist":[]})"})
    EXPECT_THAT(parse_blocklist(output), ::testing::IsEmpty()) << output;
}

}  // namespace
}  // namespace nsrebuild::store
