#include "store/library_version.h"

#include <gmock/gmock.h>
#include <rados/librados.h>

#include <cstdlib>

#include "base/error.h"

namespace nsrebuild::store {
namespace {

TEST(LibraryVersionTest, LoadedLibraryReportsItsRelease) {
  rados_version(nullptr, nullptr, nullptr);  // Otherwise the linker omits librados from this program.
  EXPECT_THAT(std::string(get_library_version()), ::testing::ContainsRegex("^[0-9]{2}\\.[0-9]+\\.[0-9]+"));
}

TEST(LibraryVersionTest, ReleasesThatIgnoreTheMtimeAreRefused) {
  for (const char* version : {"15.2.17", "16.2.9", "16.2.13-5-gabcdef", "17.2.6"})
    EXPECT_THROW(require_supported_library(version), Error) << version;
  for (const char* version : {"16.2.14", "17.2.7", "18.2.0", "18.2.1-229.el9cp"})
    EXPECT_NO_THROW(require_supported_library(version)) << version;
}

TEST(LibraryVersionTest, UntestedReleasesNeedTheOverride) {
  constexpr char kVariable[] = "NSREBUILD_ALLOW_UNTESTED_LIBRADOS";
  for (const char* version : {"19.2.0", "20.2.4", "Development", ""}) {
    setenv(kVariable, "0", 1);
    EXPECT_THROW(require_supported_library(version), Error) << version;
    setenv(kVariable, "1", 1);
    EXPECT_NO_THROW(require_supported_library(version)) << version;
    EXPECT_THROW(require_supported_library("17.2.6"), Error);
    unsetenv(kVariable);
    EXPECT_THROW(require_supported_library(version), Error) << version;
  }
}

}  // namespace
}  // namespace nsrebuild::store
