// /a/file has a backtrace that names /c/former at a higher version than its dentry's.
#include "snapshot_fixture.h"

namespace nsrebuild::testing {
namespace {

class SnapshotBacktraceTest : public SnapshotFixture {
 protected:
  static constexpr uint64_t kBacktraceVersion = 5000;

  // Snapshot 2 has the file as /c/`snapshot_name`.
  void write_history(const std::string& snapshot_name, cephfs::SnapId head_first,
                     uint64_t snapshot_version = kBacktraceVersion) {
    create_snapshot("c");
    cephfs::Dentry copy = fs.read_dentry(directory_a, "file");
    copy.store.inode.version = snapshot_version;
    fs.write_object(
        {.object = get_dirfrag(directory_c),
         .set_omap = {{cephfs::format_dentry_key(snapshot_name, 2), cephfs::encode_dentry(copy)}}});
    fs.edit_dentry(directory_a, "file", [&](cephfs::Dentry& dentry) { dentry.first = head_first; });
    const cephfs::Backtrace backtrace{
        file, {{directory_c, "former", kBacktraceVersion}, {kRoot, "c", 1}}, kDataPool};
    fs.write_object({.object = get_data_object(file),
                     .set_xattrs = {{cephfs::kBacktraceXattr, cephfs::encode_backtrace(backtrace)}}});
  }

  InodeNumber recover_and_find(const std::string& path) {
    outcome = fs.recover();
    tree = fs.read_tree();
    return find_inode(path);
  }
};

TEST_F(SnapshotBacktraceTest, NameOfAnEarlierSnapshotDoesNotMoveAFile) {
  write_history("former", 3);
  EXPECT_EQ(recover_and_find("/a/file"), file);
  // Without the rewritten backtrace, the former name would now win.
  fs.write_journal({});
  EXPECT_EQ(recover_and_find("/a/file"), file);
}

TEST_F(SnapshotBacktraceTest, DentryThatPrecedesTheSnapshotLosesAsAfterARollback) {
  write_history("former", 2);
  EXPECT_EQ(recover_and_find("/c/former"), file);
}

TEST_F(SnapshotBacktraceTest, NameThatNoSnapshotHasMovesAFile) {
  write_history("other", 3);
  EXPECT_EQ(recover_and_find("/c/former"), file);
}

TEST_F(SnapshotBacktraceTest, VersionOfTheSnapshotInodeDoesNotMoveAFileAfterAJournalLoss) {
  write_history("former", 3);
  fs.write_journal({});
  EXPECT_EQ(recover_and_find("/a/file"), file);
}

TEST_F(SnapshotBacktraceTest, LostJournalMayHaveMovedTheFileBack) {
  write_history("former", 3, kBacktraceVersion - 2);
  fs.write_journal({});
  EXPECT_EQ(recover_and_find("/c/former"), file);
}

}  // namespace
}  // namespace nsrebuild::testing
