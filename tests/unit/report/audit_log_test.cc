#include "report/audit_log.h"

#include <gtest/gtest.h>

namespace nsrebuild::report {
namespace {

TEST(ParseInodeTest, AcceptsTheSpellingsOfCephLsAndLostFound) {
  for (const char* text : {"0x10000000123", "0X10000000123", "1099511628067", "10000000123"}) {
    EXPECT_EQ(parse_inode(text), 0x10000000123) << text;
  }
  EXPECT_EQ(parse_inode("200000003ab"), 0x200000003ab);
  EXPECT_EQ(parse_inode("256"), 256);
  for (const char* text : {"", "0x", "-1", "abc", "projects"})
    EXPECT_EQ(parse_inode(text), std::nullopt) << text;
}

}  // namespace
}  // namespace nsrebuild::report
