// Histories that resemble those of a damage rule, and in which that rule must not apply.
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::Not;

class InferenceLimitTest : public FindingTest {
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

  // Stores the dirfrag of /c as an MDS does after it has unlinked a file, whose purge then does not happen.
  InodeNumber leak_file() {
    const InodeNumber inode = fs.allocate_inode();
    fs.write_backtrace(kDataPool, inode, {{directory_c, "leaked", 1}, {kRoot, "c", 1}});
    return inode;
  }

  // Removes the objects of /a/b and its file, and keeps the dentry in /a.
  void purge_directory_b() {
    fs.write_object({.object = get_dirfrag(directory_b), .remove = true});
    fs.write_object({.object = get_data_object(nested), .remove = true});
  }

  // Journals the rename of /a to /renamed as a peer whose leader's journal is not complete.
  void write_peer_rename(cephfs::Time stamp) {
    cephfs::PeerUpdateEvent update{.stamp = stamp};
    update.metablob.add_lump({kRoot}).full_bits.push_back(make_full_bit(kRoot, "a", "renamed", 5));
    update.rollback = cephfs::encode_rename_rollback(
        {.source = {.dirfrag = {kRoot}, .primary_inode = directory_a, .name = "a"},
         .destination = {.dirfrag = {kRoot}, .name = "renamed"}});
    const cephfs::PeerUpdateEvent commit{.stamp = stamp, .operation = cephfs::PeerOperation::kCommit};
    fs.write_log(cephfs::get_journal_inode(0),
                 {cephfs::encode_journal_event({cephfs::ResetJournalEvent{}}),
                  cephfs::encode_journal_event({update}), cephfs::encode_journal_event({commit})});
  }
};

TEST_F(InferenceLimitTest, InjectedDentryOfAFileIsNoSecondInode) {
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
TEST_F(InferenceLimitTest, InjectedAttributesAreReportedAsLostAndKept) {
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

TEST_F(InferenceLimitTest, InodeWithoutBtimeThatAnMdsHasWrittenHasItsAttributes) {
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

TEST_F(InferenceLimitTest, InjectedDentryOfASymlinkIsNoSecondInode) {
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

TEST_F(InferenceLimitTest, InjectedDentryDoesNotHideTwoInodes) {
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

TEST_F(InferenceLimitTest, RenameAfterAnEarlierBtimeWasSetIsOneInode) {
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

TEST_F(InferenceLimitTest, EarlierBtimeIsASecondInodeIfNoRenameIsLost) {
  write_complete_journal();
  store_later_copy("b", [](cephfs::Inode& inode) { inode.btime = {500, 0}; });
  recover_and_verify();
  EXPECT_NE(find_inode("/a/b"), 0);
  EXPECT_NE(find_inode("/c/b"), 0);
}

TEST_F(InferenceLimitTest, DirectoriesOfTwoOwnersAreNotMerged) {
  fs.write_journal({});
  store_later_copy("b", [](cephfs::Inode& inode) {
    inode.btime = {500, 0};
    inode.uid = 4321;
  });
  recover_and_verify();
  EXPECT_NE(find_inode("/a/b/nested"), 0);
  EXPECT_NE(find_inode("/c/b"), 0);
}

TEST_F(InferenceLimitTest, PeerRenameAfterTheDentryApplies) {
  write_peer_rename({2000, 0});
  recover_and_verify();
  EXPECT_EQ(find_inode("/renamed"), directory_a);
}

TEST_F(InferenceLimitTest, PeerRenameIsNotDatedByTheDirfragOfItsDestination) {
  cephfs::Fnode fnode = cephfs::decode_fnode(fs.read_object(get_dirfrag(kRoot)).omap_header);
  fnode.version = 1000;
  fs.write_object({.object = get_dirfrag(kRoot), .omap_header = cephfs::encode_fnode(fnode)});
  write_peer_rename({2000, 0});
  recover_and_verify();
  EXPECT_EQ(find_inode("/renamed"), directory_a);
  EXPECT_THAT(outcome.list_codes(directory_a), Not(Contains("possibly-deleted")));
}

TEST_F(InferenceLimitTest, PeerRenameBeforeTheDentryIsOnlyReported) {
  fs.edit_dentry(kRoot, "a", [](cephfs::Dentry& dentry) { dentry.store.inode.ctime = {3000, 0}; });
  write_peer_rename({2000, 0});
  recover_and_verify();
  EXPECT_EQ(find_inode("/a"), directory_a);
  EXPECT_THAT(outcome.list_codes(directory_a), Contains("descendant-override"));
}

TEST_F(InferenceLimitTest, PurgedDirectoryHidesNoRename) {
  const InodeNumber leaked = leak_file();
  purge_directory_b();
  cephfs::MetaBlob metablob;
  metablob.add_lump({directory_a}).null_bits.push_back({.name = "b", .version = 500});
  write_complete_journal(metablob);
  recover_and_verify();
  EXPECT_EQ(find_inode("/c/leaked"), 0);
  EXPECT_EQ(find_inode(format_lost_path("leaked", leaked, "leaked")), leaked);
}

TEST_F(InferenceLimitTest, PurgedDirectoryBelowADeletedOneHidesNoRename) {
  const InodeNumber leaked = leak_file();
  purge_directory_b();
  cephfs::MetaBlob metablob;
  cephfs::FullBit stray = make_full_bit(kRoot, "a", cephfs::format_stray_dentry_name(directory_a), 500);
  stray.store.inode.nlink = 0;
  metablob.add_lump({kStray}).full_bits.push_back(stray);
  write_complete_journal(metablob);
  recover_and_verify();
  EXPECT_EQ(find_inode("/c/leaked"), 0);
  EXPECT_EQ(find_inode(format_lost_path("leaked", leaked, "leaked")), leaked);
}

TEST_F(InferenceLimitTest, LostDirfragOfARenamedDirectoryMayHideARename) {
  const InodeNumber inode = leak_file();
  cephfs::MetaBlob metablob;
  metablob.add_lump({kRoot}).full_bits.push_back(make_full_bit(directory_a, "b", "b", 500));
  metablob.add_lump({directory_a}).null_bits.push_back({.name = "b", .version = 500});
  purge_directory_b();
  write_complete_journal(metablob);
  recover_and_verify();
  EXPECT_EQ(find_inode("/c/leaked"), inode);
  EXPECT_THAT(outcome.list_codes(inode), Contains("possibly-deleted"));
}

TEST_F(InferenceLimitTest, HardLinkThatItsFnodeCountsOutlastsAnOlderUnlink) {
  fs.add_link(directory_c, "link", file);
  fs.recover();
  cephfs::MetaBlob metablob;
  metablob.add_lump({directory_c}).null_bits.push_back({.name = "link", .version = 1});
  write_complete_journal(metablob);
  recover_and_verify();
  EXPECT_EQ(find_inode("/c/link"), file);
}

}  // namespace
}  // namespace nsrebuild::testing
