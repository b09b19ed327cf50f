#include "store/library_version.h"

#include <gmock/gmock.h>
#include <rados/librados.h>

#include "base/error.h"

namespace nsrebuild::store {
namespace {

TEST(LibraryVersionTest, LoadedLibraryReportsItsRelease) {
  rados_version(nullptr, nullptr, nullptr);  // Otherwise the linker omits librados from this program.
  EXPECT_THAT(std::string(get_library_version()), ::testing::ContainsRegex("^[0-9]{2}\\.[0-9]+\\.[0-9]+"));
}

TEST(LibraryVersionTest, OnlyReleasesThatIgnoreTheMtimeAreRefused) {
  for (const char* version : {"15.2.17", "16.2.9", "16.2.13-5-gabcdef", "17.2.6"})
    EXPECT_THROW(require_supported_library(version), Error) << version;
  for (const char* version : {"16.2.14", "17.2.7", "18.2.0", "20.2.4", "Development", ""})
    EXPECT_NO_THROW(require_supported_library(version)) << version;
}

}  // namespace
}  // namespace nsrebuild::store
