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

TEST(CapabilitiesTest, KeyWithAnyOtherUseIsNotConfined) {
  const FilesystemInfo filesystem{.name = "fs", .data_pools = {1, 2}};
  const std::vector<PoolInfo> pools = {
      {.id = 1, .name = "data", .applications = {{"cephfs", {{"data", "fs"}}}}},
      {.id = 2, .name = "shared", .applications = {{"cephfs", {{"data", "fs"}}}, {"rbd", {}}}},
      {.id = 3, .name = "images", .applications = {{"rbd", {}}}},
      {.id = 4, .name = "data2", .applications = {{"cephfs", {{"data", "fs2"}}}}}};
  const std::map<std::string, KeyScope> expected_scopes = {
      {"allow rw tag cephfs data=fs", KeyScope::kConfined},
      {"allow r pool=data, allow rwx pool=data namespace=a", KeyScope::kConfined},
      {"allow *", KeyScope::kAmbiguous},
      {"allow rw tag cephfs data=*", KeyScope::kAmbiguous},
      {"allow rw pool=data, profile rbd pool=images", KeyScope::kAmbiguous},
      {"profile rbd pool=data", KeyScope::kAmbiguous},
      {"allow rwx pool=shared", KeyScope::kAmbiguous},
      {"", KeyScope::kUnrelated},
      {"allow rw tag cephfs", KeyScope::kUnrelated},
      {"allow rw tag cephfs data=fs2", KeyScope::kUnrelated}};
  for (const auto& [text, expected] : expected_scopes) {
    EXPECT_EQ(classify_key({"allow rw", text}, filesystem, pools), expected) << text;
    EXPECT_EQ(classify_key({"", text}, filesystem, pools), KeyScope::kUnrelated) << text;
    EXPECT_EQ(classify_key({"allow rw fsname=fs2", text}, filesystem, pools), KeyScope::kUnrelated) << text;
  }
  EXPECT_EQ(classify_key({"allow rw", "allow rw tag cephfs *=*"}, filesystem, std::span(pools).first(3)),
            KeyScope::kConfined);
}

TEST(CapabilitiesTest, KeyThatAlsoManagesTheFilesystemIsNotConfined) {
  const FilesystemInfo filesystem{.name = "fs", .metadata_pool = 1, .data_pools = {2}};
  const std::vector<PoolInfo> pools = {
      {.id = 1, .name = "metadata", .applications = {{"cephfs", {{"metadata", "fs"}}}}},
      {.id = 2, .name = "data", .applications = {{"cephfs", {{"data", "fs"}}}}}};
  const std::string data = "allow rw tag cephfs data=fs";
  const std::vector<std::pair<KeyCapabilities, KeyScope>> expected_scopes = {
      {{"allow rw fsname=fs", data, "allow r fsname=fs"}, KeyScope::kConfined},
      {{"allow rw fsname=fs", data, "allow r fsname=fs, profile rbd"}, KeyScope::kAmbiguous},
      {{"allow rw", data, "allow rw"}, KeyScope::kAmbiguous},
      {{"allow rw", data, "allow r", "allow rw"}, KeyScope::kAmbiguous},
      {{"allow rw", "allow rw tag cephfs *=*", "allow r"}, KeyScope::kAmbiguous},
      {{"allow *", "allow rw tag cephfs metadata=*", "allow r", "allow rw"}, KeyScope::kUnrelated}};
  for (const auto& [key, expected] : expected_scopes)
    EXPECT_EQ(classify_key(key, filesystem, pools), expected) << key.osd << "; " << key.monitor;
}

TEST(CapabilitiesTest, MonitorCapabilitiesNeverConfineAKey) {
  for (const char* text : {"", "allow r", "allow r fsname=fs", "allow r fsname=fs, allow r fsname=fs2",
                           "allow r fsname=fs, profile rbd"}) {
    EXPECT_EQ(classify_monitor_capabilities(text, "fs"), KeyScope::kAmbiguous) << text;
  }
  for (const char* text : {"profile rbd", "allow r fsname=fs2"})
    EXPECT_EQ(classify_monitor_capabilities(text, "fs"), KeyScope::kUnrelated) << text;
}

}  // namespace
}  // namespace nsrebuild::store
