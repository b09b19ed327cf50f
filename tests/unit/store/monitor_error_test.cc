#include "store/monitor_error.h"

#include <gmock/gmock.h>

#include <cerrno>

namespace nsrebuild::store {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

TEST(MonitorErrorTest, RefusalForAnotherReasonBlamesNoCapability) {
  // The start of Ceph 20's answer to `fs set max_mds`.
  const std::string status = "One or more file system health warnings are present.";
  const StoreError error = make_monitor_error("fs set", "client.admin", EPERM, status);
  EXPECT_EQ(error.get_error_number(), ECANCELED);
  EXPECT_THAT(error.what(), HasSubstr(status));
  EXPECT_THAT(error.what(), Not(HasSubstr("capability")));
}

TEST(MonitorErrorTest, DeniedCommandOrFilesystemIsAMissingCapability) {
  for (const StoreError& error :
       {make_monitor_error("fs set", "client.a", EACCES, "access denied"),
        make_monitor_error("fs set", "client.a", EPERM, "Permission denied: 'fs'")}) {
    EXPECT_EQ(error.get_error_number(), EPERM);
    EXPECT_THAT(error.what(), HasSubstr("client.a lacks a monitor capability"));
  }
}

}  // namespace
}  // namespace nsrebuild::store
