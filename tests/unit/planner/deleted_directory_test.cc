// What a deleted directory shows about its own entries, and about other directories.
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;

class DeletedDirectoryTest : public FindingTest {
 protected:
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

  // Returns the removal of /a.
  cephfs::MetaBlob make_removal() {
    cephfs::MetaBlob metablob;
    cephfs::FullBit stray = make_full_bit(kRoot, "a", cephfs::format_stray_dentry_name(directory_a), 500);
    stray.store.inode.nlink = 0;
    metablob.add_lump({kStray}).full_bits.push_back(stray);
    return metablob;
  }
};

TEST_F(DeletedDirectoryTest, PurgedDirectoryHidesNoRename) {
  const InodeNumber leaked = leak_file();
  purge_directory_b();
  cephfs::MetaBlob metablob;
  metablob.add_lump({directory_a}).null_bits.push_back({.name = "b", .version = 500});
  write_complete_journal(metablob);
  recover_and_verify();
  EXPECT_EQ(find_inode("/c/leaked"), 0);
  EXPECT_EQ(find_inode(format_lost_path("leaked", leaked, "leaked")), leaked);
}

// It may have been renamed in a journal that was reset since.
TEST_F(DeletedDirectoryTest, LeakedFileCountsAsInaccessible) {
  leak_file();
  write_complete_journal();
  recover_and_verify();
  ASSERT_EQ(outcome.summary.finding_counts[Finding::kLeaked], 1);
  EXPECT_EQ(outcome.summary.losses[plan::LossKind::kInaccessible].total.count, 1);
}

TEST_F(DeletedDirectoryTest, PurgedDirectoryBelowADeletedOneHidesNoRename) {
  const InodeNumber leaked = leak_file();
  purge_directory_b();
  write_complete_journal(make_removal());
  recover_and_verify();
  EXPECT_EQ(find_inode("/c/leaked"), 0);
  EXPECT_EQ(find_inode(format_lost_path("leaked", leaked, "leaked")), leaked);
}

TEST_F(DeletedDirectoryTest, LostDirfragOfARenamedDirectoryMayHideARename) {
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

TEST_F(DeletedDirectoryTest, JournaledHardLinkBelowItIsNotRestored) {
  cephfs::MetaBlob metablob = make_removal();
  const InodeNumber target = fs.add_file(directory_c, "target");
  metablob.add_lump({directory_b}).remote_bits = {
      {.name = "link", .version = 500, .inode = target, .dentry_type = DT_REG}};
  purge_directory_b();
  write_complete_journal(metablob);
  recover_and_verify();
  EXPECT_EQ(get_inode("/c/target").nlink, 1);
}

TEST_F(DeletedDirectoryTest, EntryWithObjectsMayHaveBeenMovedOutInALostJournal) {
  purge_directory_b();
  fs.write_journal(make_removal());
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("unlinked", file, "file")), file);
  EXPECT_EQ(find_inode(format_lost_path("deleted", directory_a, "a") + "/b"), directory_b);
}

TEST_F(DeletedDirectoryTest, EntryStaysInItIfNoJournalIsLost) {
  write_complete_journal(make_removal());
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("deleted", directory_a, "a") + "/file"), file);
}

// The MDS does not store the dirfrag of a removed directory again.
TEST_F(DeletedDirectoryTest, PurgedEntriesDoNotReturn) {
  purge_directory_b();
  fs.write_object({.object = get_data_object(file), .remove = true});
  write_complete_journal(make_removal());
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(file), Codes{"dentry-removed"});
  EXPECT_EQ(outcome.list_codes(directory_b), Codes{"dentry-removed"});
}

TEST_F(DeletedDirectoryTest, DirectoryKnownFromDescendantsIsDeletedIfNoOtherDirfragIsLost) {
  const InodeNumber directory = fs.allocate_inode();
  const InodeNumber child = fs.allocate_inode();
  fs.write_backtrace(kDataPool, child, {{directory, "child", 1}, {directory_a, "run", 1}, {kRoot, "a", 1}});
  write_complete_journal(make_removal());
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("deleted", directory, "run") + "/child"), child);
}

TEST_F(DeletedDirectoryTest, DirectoryKnownFromDescendantsMayHaveMovedToALostDirfrag) {
  const InodeNumber directory = fs.allocate_inode();
  const InodeNumber child = fs.allocate_inode();
  fs.write_backtrace(kDataPool, child, {{directory, "child", 1}, {directory_a, "run", 1}, {kRoot, "a", 1}});
  fs.write_object({.object = get_dirfrag(directory_c), .remove = true});
  write_complete_journal(make_removal());
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("unlinked", directory, "run") + "/child"), child);
  EXPECT_EQ(find_inode(format_lost_path("deleted", directory_a, "a") + "/file"), file);
}

TEST_F(DeletedDirectoryTest, EntryWithoutObjectsStaysForAChildWithObjects) {
  fs.write_object({.object = get_dirfrag(directory_b), .remove = true});
  write_complete_journal(make_removal());
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("deleted", directory_b, "b") + "/nested"), nested);
}

}  // namespace
}  // namespace nsrebuild::testing
