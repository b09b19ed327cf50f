#include <gtest/gtest.h>

#include "planner/ancestry.h"

namespace nsrebuild::testing {
namespace {

// The bytes of the earlier location remain, so a read of the empty optional would return them.
TEST(DirectoryRowTest, DirectoryWithoutALocationHasNoLink) {
  const auto resolution = std::make_unique<rules::Resolution>(rules::Resolution{
      .presence = rules::Presence::kExists, .file_type = DT_DIR, .location = evidence::Claim{7, "name"}});
  ASSERT_EQ(planner::make_directory_row(*resolution).link.parent, 7);
  resolution->location.reset();
  EXPECT_EQ(planner::make_directory_row(*resolution).link.parent, 0);
}

}  // namespace
}  // namespace nsrebuild::testing
