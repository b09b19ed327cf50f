// Whether several dentries with one inode number are copies of one inode.
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::Not;

class InodeIdentityTest : public FindingTest {
 protected:
  // Stores the dentry that `cephfs-data-scan scan_inodes` builds from a file's objects.
  void inject_dentry(InodeNumber parent, const std::string& name, InodeNumber number, uint64_t size) {
    cephfs::Inode inode =
        cephfs::make_inode(number, S_IFREG | 0500, {3000, 0}, cephfs::make_default_layout(kDataPool));
    inode.btime = {};
    inode.backtrace_version = 1;
    inode.size = size;
    cephfs::Dentry dentry = cephfs::make_primary_dentry({inode}, cephfs::kHeadSnapId);
    dentry.has_legacy_marker = true;
    fs.write_dentry(parent, name, dentry);
  }

  // Stores a later copy of the inode /a/`name` as /c/`name`. Its ctime is 2000.
  void store_later_copy(const std::string& name, const std::function<void(cephfs::Inode&)>& edit) {
    cephfs::Dentry dentry = cephfs::make_dentry(make_full_bit(directory_a, name, name, 500));
    dentry.store.inode.ctime = {2000, 0};
    edit(dentry.store.inode);
    fs.write_dentry(directory_c, name, dentry);
  }
};

TEST_F(InodeIdentityTest, InjectedDentryOfAFileIsNoSecondInode) {
  fs.write_journal({});
  fs.write_object({.object = get_data_object(file), .replace_data = "content and more"});
  inject_dentry(directory_c, "former", file, 16);
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(file), Not(Contains("inode-reused")));
  EXPECT_EQ(find_inode("/c/former"), 0);
  ASSERT_EQ(find_inode("/a/file"), file);
  EXPECT_EQ(get_inode("/a/file").size, 16);
  EXPECT_EQ(get_inode("/a/file").uid, 1001);
  EXPECT_THAT(outcome.list_codes(file), Not(Contains("attributes-lost")));
}

// The filesystem may have been in service with those attributes, so they stay.
TEST_F(InodeIdentityTest, InjectedAttributesAreReportedAsLostAndKept) {
  inject_dentry(directory_a, "file", file, 7);
  fs.edit_dentry(kRoot, "a", [](cephfs::Dentry& dentry) {
    cephfs::Inode& inode = dentry.store.inode;
    inode.mode = S_IFDIR | 0755;
    inode.uid = inode.gid = 0;
    inode.btime = {};
    inode.backtrace_version = 1;
  });
  fs.recover();
  outcome = fs.recover({.infer_owners = true});
  tree = fs.read_tree();
  EXPECT_EQ(outcome.summary.object_change_count, 0);
  EXPECT_EQ(outcome.get_record(file, Finding::kAttributesLost).path, "/a/file");
  EXPECT_EQ(outcome.get_record(directory_a, Finding::kAttributesLost).path, "/a");
  EXPECT_EQ(get_inode("/a").mode, S_IFDIR | 0755);
}

TEST_F(InodeIdentityTest, InodeWithoutBtimeThatAnMdsHasWrittenHasItsAttributes) {
  inject_dentry(directory_a, "file", file, 7);
  fs.edit_dentry(directory_a, "file", [](cephfs::Dentry& dentry) { dentry.store.inode.change_attr = 1; });
  inject_dentry(directory_b, "nested", nested, 7);
  // An MDS created it before the inode had btime and change_attr.
  fs.edit_dentry(directory_b, "nested",
                 [](cephfs::Dentry& dentry) { dentry.store.inode.backtrace_version = 2; });
  recover_and_verify();
  for (const InodeNumber inode : {file, nested})
    EXPECT_THAT(outcome.list_codes(inode), Not(Contains("attributes-lost")));
}

TEST_F(InodeIdentityTest, InjectedDentryOfASymlinkIsNoSecondInode) {
  fs.write_journal({});
  const InodeNumber inode = fs.add_file(directory_a, "symlink", "");
  fs.edit_dentry(directory_a, "symlink", [](cephfs::Dentry& dentry) {
    dentry.store.inode.mode = S_IFLNK | 0777;
    dentry.store.symlink_target = "target";
  });
  inject_dentry(directory_c, "former", inode, 0);
  recover_and_verify();
  EXPECT_EQ(find_inode("/c/former"), 0);
  EXPECT_EQ(find_inode("/a/symlink"), inode);
}

TEST_F(InodeIdentityTest, InjectedDentryDoesNotHideTwoInodes) {
  store_later_copy("file", [](cephfs::Inode& inode) {
    inode.btime = inode.ctime;
    inode.size = 0;
  });
  inject_dentry(kRoot, "former", file, 100);
  recover_and_verify();
  EXPECT_EQ(find_inode("/former"), 0);
  EXPECT_EQ(find_inode("/a/file"), file);
  EXPECT_THAT(outcome.list_codes(find_inode("/c/file")), Contains("inode-reused"));
}

TEST_F(InodeIdentityTest, RenameAfterAnEarlierBtimeWasSetIsOneInode) {
  fs.write_journal({});
  for (const char* name : {"file", "b"})
    store_later_copy(name, [](cephfs::Inode& inode) { inode.btime = {500, 0}; });
  recover_and_verify();
  EXPECT_EQ(find_inode("/c/file"), file);
  EXPECT_EQ(find_inode("/c/b/nested"), nested);
  EXPECT_EQ(find_inode("/a/file"), 0);
  EXPECT_EQ(find_inode("/a/b"), 0);
  for (const InodeNumber inode : {file, directory_b})
    EXPECT_THAT(outcome.list_codes(inode), Contains("inode-reused"));
}

TEST_F(InodeIdentityTest, EarlierBtimeIsASecondInodeIfNoRenameIsLost) {
  write_complete_journal();
  store_later_copy("b", [](cephfs::Inode& inode) { inode.btime = {500, 0}; });
  recover_and_verify();
  EXPECT_NE(find_inode("/a/b"), 0);
  EXPECT_NE(find_inode("/c/b"), 0);
}

TEST_F(InodeIdentityTest, DirectoriesOfTwoOwnersAreNotMerged) {
  fs.write_journal({});
  store_later_copy("b", [](cephfs::Inode& inode) {
    inode.btime = {500, 0};
    inode.uid = 4321;
  });
  recover_and_verify();
  EXPECT_NE(find_inode("/a/b/nested"), 0);
  EXPECT_NE(find_inode("/c/b"), 0);
}

}  // namespace
}  // namespace nsrebuild::testing
