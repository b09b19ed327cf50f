// Stored dentries of inodes that a rank has purged after it exported their dirfrag. Only the importer's
// journal remains.
#include "journal_history_fixture.h"

namespace nsrebuild::testing {
namespace {

class PurgedInodeTest : public JournalHistoryTest {
 protected:
  void purge_directory_b() {
    fs.write_object({.object = get_dirfrag(directory_b), .remove = true});
    journal_change(directory_a, 500).null_bits = {{.name = "b", .version = 500}};
    write_journals();
  }
};

TEST_F(PurgedInodeTest, ReplacedFileWithoutObjectsIsDeleted) {
  fs.write_object({.object = get_data_object(file), .remove = true});
  const InodeNumber replacement = journal_creation(directory_a, "file", 500);
  write_journals();
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), replacement);
  EXPECT_EQ(outcome.list_codes(file), Codes{"dentry-removed"});
  EXPECT_EQ(find_inode("/lost+found"), 0);
}

TEST_F(PurgedInodeTest, ReplacedFileWithObjectsIsKept) {
  journal_creation(directory_a, "file", 500);
  write_journals();
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("name-collision", file, "file")), file);
}

TEST_F(PurgedInodeTest, ReplacedFileMayHaveBeenRenamedInALostJournal) {
  fs.write_object({.object = get_data_object(file), .remove = true});
  journals[0] = {{cephfs::ResetJournalEvent{}}};
  journal_creation(directory_a, "file", 500);
  recover_ranks();
  EXPECT_EQ(find_inode(format_lost_path("deleted", file, "file")), file);
}

TEST_F(PurgedInodeTest, UnlinkedDirectoryWithoutObjectsIsDeleted) {
  fs.write_object({.object = get_data_object(nested), .remove = true});
  purge_directory_b();
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(directory_b), Codes{"dentry-removed"});
  EXPECT_EQ(find_inode("/lost+found"), 0);
}

TEST_F(PurgedInodeTest, UnlinkedDirectoryIsKeptForAChildWithObjects) {
  purge_directory_b();
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("unlinked", directory_b, "b") + "/nested"), nested);
}

TEST_F(PurgedInodeTest, UnlinkedDirectoryIsKeptForAGrandchildWithObjects) {
  const InodeNumber child = fs.allocate_inode();
  fs.write_backtrace(
      kDataPool, nested,
      {{child, "nested", 200}, {directory_b, "child", 200}, {directory_a, "b", 1}, {kRoot, "a", 1}});
  purge_directory_b();
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("unlinked", directory_b, "b") + "/child/nested"), nested);
}

}  // namespace
}  // namespace nsrebuild::testing
