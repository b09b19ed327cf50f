#include "restore/acl.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

namespace nsrebuild::restore {
namespace {

Attributes make_directory(const std::string& entries) {
  const AclPair acls = parse_acl_entries(absl::StrSplit(entries, ','));
  return {1, 10, acls.permissions, acls.access_acl};
}

void expect_wider(const Attributes& wider, const Attributes& narrower) {
  EXPECT_TRUE(can_more_users_search(wider, narrower));
  EXPECT_FALSE(can_more_users_search(narrower, wider));
}

TEST(AclTest, SearchRightsOfModes) {
  expect_wider({1, 10, 0750}, {1, 10, 0700});
  expect_wider({1, 10, 0711}, {1, 10, 0701});
  expect_wider({1, 10, 0700}, {0, 10, 0700});
  EXPECT_TRUE(can_more_users_search({1, 10, 0750}, {1, 11, 0750}));
  EXPECT_TRUE(can_more_users_search({1, 10, 0700}, {2, 10, 0700}));
  EXPECT_FALSE(can_more_users_search({1, 10, 0700}, {1, 11, 0700}));
  EXPECT_FALSE(can_more_users_search({1, 10, 0777}, {2, 11, 0711}));
}

TEST(AclTest, SearchRightsOfAcls) {
  const Attributes shared = make_directory("u::rwx,u:2:r-x,g::---,m::r-x,o::---");
  expect_wider(shared, {1, 10, 0700});
  expect_wider(shared, make_directory("u::rwx,u:2:r-x,g::---,m::r--,o::---"));
  expect_wider(make_directory("u::rwx,u:2:r-x,g::---,g:11:--x,m::r-x,o::---"), shared);
  expect_wider({1, 10, 0755}, make_directory("u::rwx,u:2:r-x,g::---,m::r-x,o::r-x"));
  expect_wider({1, 10, 0750}, make_directory("u::rwx,u:2:---,g::r-x,m::r-x,o::---"));
  EXPECT_TRUE(can_more_users_search(shared, make_directory("u::rwx,u:3:r-x,g::---,m::r-x,o::---")));
  // Only a member of both groups gains.
  expect_wider(make_directory("u::rwx,g::---,g:11:r-x,m::r-x,o::r-x"), {1, 10, 0705});
}

}  // namespace
}  // namespace nsrebuild::restore
