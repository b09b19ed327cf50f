#include "store/key_type.h"

#include <gmock/gmock.h>

namespace nsrebuild::store {
namespace {

// The type, a creation time of 0, the length and that many zero bytes.
const std::string kAesKey = "AQAAAAAAAAAAABAA" + std::string(22, 'A') + "==";
const std::string kAes256kKey = "AgAAAAAAAAAAACAA" + std::string(43, 'A') + "=";

TEST(KeyTypeTest, OnlyALibraryWithoutTheTypeIsBlamed) {
  for (const char* version : {"16.2.15", "18.2.7", "19.2.5", "20.2.3"}) {
    EXPECT_THAT(find_unsupported_key({.key = kAes256kKey}, version).value_or(""),
                ::testing::HasSubstr(std::string("aes256k, which librados ") + version));
    EXPECT_EQ(find_unsupported_key({.key = kAesKey}, version), std::nullopt);
  }
  for (const char* version : {"19.2.6", "20.2.4", "21.2.0", "Development", ""})
    EXPECT_EQ(find_unsupported_key({.key = kAes256kKey}, version), std::nullopt) << version;
}

TEST(KeyTypeTest, MalformedKeyHasNoType) {
  for (const char* key : {"", "A", "Ag==", "not base64"})
    EXPECT_EQ(find_unsupported_key({.key = key}, "16.2.15"), std::nullopt) << key;
}

}  // namespace
}  // namespace nsrebuild::store
