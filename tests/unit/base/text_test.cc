#include "base/text.h"

#include <gtest/gtest.h>

namespace nsrebuild {
namespace {

TEST(TextTest, PrintableUtf8IsUnchanged) {
  EXPECT_EQ(escape_name("a b/\u00e9\u65e5\U0001f9ec"), "a b/\u00e9\u65e5\U0001f9ec");
}

TEST(TextTest, EscapedTextDiffersFromItsLiteralSpelling) {
  EXPECT_EQ(escape_name("\n"), R"(\x0a)");
  EXPECT_EQ(escape_name(R"(\x0a)"), R"(\\x0a)");
}

TEST(TextTest, InvalidAndControlSequencesAreEscapedBytewise) {
  EXPECT_EQ(escape_name(std::string_view("\0\x7f", 2)), R"(\x00\x7f)");
  EXPECT_EQ(escape_name("\xc2\x9b"), R"(\xc2\x9b)");                  // The C1 control CSI.
  EXPECT_EQ(escape_name("\xe2\x81\xa9"), R"(\xe2\x81\xa9)");          // A bidirectional control.
  EXPECT_EQ(escape_name("\xc0\xaf"), R"(\xc0\xaf)");                  // An overlong slash.
  EXPECT_EQ(escape_name("\xed\xa0\x80"), R"(\xed\xa0\x80)");          // A surrogate.
  EXPECT_EQ(escape_name("\xf4\x90\x80\x80"), R"(\xf4\x90\x80\x80)");  // Above U+10FFFF.
  EXPECT_EQ(escape_name("z\xe6\x97"), R"(z\xe6\x97)");                // Truncated.
}

}  // namespace
}  // namespace nsrebuild
