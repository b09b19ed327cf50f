#include "store/capabilities.h"

#include <gtest/gtest.h>

namespace nsrebuild::store {
namespace {

TEST(CapabilitiesTest, FindsAccessToAWholePool) {
  for (const char* text :
       {"allow *", "allow all", "allow rwx", "allow rw pool=a, allow rw pool=state",
        "allow r; allow w pool state", "allow pool=\"state\" rw", "allow rw pool=state namespace=*",
        "allow class-read object_prefix x, allow rw tag nsrebuild *=*"}) {
    EXPECT_TRUE(allows_pool_access(text, "state", "nsrebuild")) << text;
  }
  for (const char* text : {"", "allow", "allow r", "allow rw pool=state2", "allow r, allow * pool=a",
                           "profile rbd", "allow rw pool=state namespace=a", "allow rw object_prefix a",
                           "allow class-write", "allow rw tag cephfs data=*"}) {
    EXPECT_FALSE(allows_pool_access(text, "state", "nsrebuild")) << text;
  }
}

TEST(CapabilitiesTest, KeyWithAnyOtherGrantIsNotConfined) {
  for (const char* text :
       {"allow rw tag cephfs data=fs", "allow r pool=data, allow rw pool=data namespace=a"}) {
    EXPECT_TRUE(is_confined_to_pools(text, "fs", {"data"})) << text;
  }
  for (const char* text : {"", "allow *", "allow rw tag cephfs data=*", "allow rw tag cephfs data=fs2",
                           "allow rw tag cephfs", "allow rw pool=data, profile rbd pool=images"}) {
    EXPECT_FALSE(is_confined_to_pools(text, "fs", {"data"})) << text;
  }
  EXPECT_TRUE(is_confined_to_filesystem("allow r fsname=fs", "fs"));
  for (const char* text :
       {"", "allow r", "allow r fsname=fs, allow r fsname=fs2", "allow r fsname=fs, profile rbd"}) {
    EXPECT_FALSE(is_confined_to_filesystem(text, "fs")) << text;
  }
}

}  // namespace
}  // namespace nsrebuild::store
