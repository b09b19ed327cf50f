// Whose report may show the path of a finding.
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

using evidence::Ownership;

constexpr uint32_t kAlice = 1001;
constexpr uint32_t kBob = 1002;
constexpr uint32_t kTeam = 2001;
constexpr uint32_t kOtherTeam = 2002;

struct ReaderCase {
  std::string name;
  Ownership outer;  // Of /a.
  Ownership inner;  // Of /a/b.
  uint32_t file_uid = 0;
  rules::PathReaders expected;  // Of /a/b/nested.
};

class PathReadersTest : public FindingTest, public ::testing::WithParamInterface<ReaderCase> {
 protected:
  void set_ownership(InodeNumber parent, const std::string& name, const Ownership& ownership) {
    fs.edit_dentry(parent, name, [&](cephfs::Dentry& dentry) {
      cephfs::Inode& inode = dentry.store.inode;
      inode.uid = ownership.uid;
      inode.gid = ownership.gid;
      inode.mode = (inode.mode & S_IFMT) | ownership.permissions;
    });
  }

  // Gives /a/b/nested a finding, and leaves its attributes.
  rules::PathReaders recover_file_readers() {
    fs.write_backtrace(kDataPool, nested, {{directory_c, "former", 1}, {kRoot, "c", 1}});
    outcome = fs.recover();
    return outcome.get_record(nested, Finding::kBacktraceStale).readers;
  }
};

TEST_P(PathReadersTest, FollowTheOwnersAndModes) {
  const store::ObjectId root_object{kMetadataPool, "", cephfs::format_base_inode_object_name(kRoot)};
  cephfs::InodeStore root = cephfs::decode_base_inode(fs.read_object(root_object).data);
  root.inode.mode = S_IFDIR | 0755;
  fs.write_object({.object = root_object, .replace_data = cephfs::encode_base_inode(root)});
  set_ownership(kRoot, "a", GetParam().outer);
  set_ownership(directory_a, "b", GetParam().inner);
  set_ownership(directory_b, "nested", {GetParam().file_uid, kTeam, 0644});
  EXPECT_EQ(recover_file_readers(), GetParam().expected);
}

INSTANTIATE_TEST_SUITE_P(
    Cases, PathReadersTest,
    ::testing::Values(
        ReaderCase{"PublicPath", {0, 0, 0755}, {0, kTeam, 0777}, kAlice, {kAlice, kTeam, true}},
        ReaderCase{"PrivateHome", {kAlice, kTeam, 0700}, {kAlice, kTeam, 0775}, kAlice, {kAlice}},
        ReaderCase{"FileInAnotherUsersHome", {kBob, kTeam, 0700}, {kBob, kTeam, 0755}, kAlice, {kBob}},
        ReaderCase{"DirectoryInAnotherUsersHome", {kBob, kTeam, 0700}, {kAlice, kTeam, 0755}, kAlice, {}},
        ReaderCase{"Project", {0, kTeam, 02770}, {kAlice, kTeam, 02775}, kBob, {kAlice, kTeam}},
        ReaderCase{"PrivateDirectoryInProject", {0, kTeam, 02770}, {kAlice, kTeam, 0700}, kAlice, {kAlice}},
        ReaderCase{"ProjectOfAnotherGroup", {0, kOtherTeam, 0770}, {kAlice, kTeam, 0770}, kAlice, {kAlice}},
        ReaderCase{"DirectoryHandedToAnotherGroup", {0, kOtherTeam, 0770}, {kAlice, kTeam, 0770}, kBob, {}},
        ReaderCase{"DirectoryInAnArchiveOfRoot", {0, 0, 0750}, {kAlice, kTeam, 0770}, kAlice, {}},
        ReaderCase{"UnlistableDirectory", {0, 0, 0755}, {0, 0, 0733}, kAlice, {}}),
    [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace nsrebuild::testing
