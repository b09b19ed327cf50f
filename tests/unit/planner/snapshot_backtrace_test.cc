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
  EXPECT_FALSE(outcome.list_codes(file).contains("location-uncertain"));
  // Without the rewritten backtrace, the former name would now win.
  fs.write_journal({});
  EXPECT_EQ(recover_and_find("/a/file"), file);
}

TEST_F(SnapshotBacktraceTest, JournaledDentryFromBeforeTheMoveDoesNotConfirmTheBacktrace) {
  write_history("former", 3);
  cephfs::MetaBlob metablob;
  metablob.add_lump({directory_c}).full_bits = {
      make_full_bit(directory_a, "file", "former", kInitialVersion - 2)};
  write_intact_journal(metablob);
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

// No snapshot dentry remains.
class RemovedSnapshotBacktraceTest : public SnapshotBacktraceTest {
 protected:
  void write_backtrace(std::vector<cephfs::Backpointer> ancestors, cephfs::SnapId head_first = 3) {
    table = {.last_snap = 3, .last_created = 2, .last_destroyed = 3};
    write_table();
    fs.edit_dentry(directory_a, "file", [&](cephfs::Dentry& dentry) { dentry.first = head_first; });
    ancestors.push_back({kRoot, "c", 1});
    const cephfs::Backtrace backtrace{file, std::move(ancestors), kDataPool};
    fs.write_object({.object = get_data_object(file),
                     .set_xattrs = {{cephfs::kBacktraceXattr, cephfs::encode_backtrace(backtrace)}}});
  }

  // Changes the fnode of /c.
  void store_fnode(uint64_t version, int64_t lost_file_count = 0) {
    cephfs::Fnode fnode = cephfs::decode_fnode(fs.read_object(get_dirfrag(directory_c)).omap_header);
    fnode.version = version;
    fnode.fragstat.file_count += lost_file_count;
    fs.write_object({.object = get_dirfrag(directory_c), .omap_header = cephfs::encode_fnode(fnode)});
  }

  void write_nested_backtrace(InodeNumber directory) {
    write_backtrace({{directory, "former", kBacktraceVersion}, {directory_c, "d", kDirectoryVersion}});
  }

  void expect_alternative(InodeNumber directory, std::string_view name) const {
    EXPECT_EQ(outcome.get_record(file, Finding::kLocationUncertain).detail,
              fmt::format("it may be '{}' in directory {:#x}", name, directory));
  }

  static constexpr uint64_t kDirectoryVersion = 1000;
  const cephfs::Backpointer former_link{directory_c, "former", kBacktraceVersion};
};

TEST_F(RemovedSnapshotBacktraceTest, LaterDirfragWithoutTheNameKeepsTheDentry) {
  write_backtrace({former_link});
  store_fnode(kBacktraceVersion);
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), file);
}

TEST_F(RemovedSnapshotBacktraceTest, LaterFileKeepsTheFormerName) {
  const InodeNumber later = fs.add_file(directory_c, "former");
  write_backtrace({former_link});
  store_fnode(kBacktraceVersion);
  EXPECT_EQ(recover_and_find("/a/file"), file);
  EXPECT_EQ(find_inode("/c/former"), later);
}

TEST_F(RemovedSnapshotBacktraceTest, PurgedDirectoryKeepsTheDentry) {
  const InodeNumber purged = fs.allocate_inode();
  write_nested_backtrace(purged);
  store_fnode(kDirectoryVersion + 2);
  EXPECT_EQ(recover_and_find("/a/file"), file);
  expect_alternative(purged, "former");
}

TEST_F(RemovedSnapshotBacktraceTest, JournaledRmdirKeepsTheDentry) {
  write_backtrace({former_link});
  cephfs::FullBit stray = make_full_bit(kRoot, "c", fmt::format("{:x}", directory_c), kDirectoryVersion);
  stray.store.inode.nlink = 0;
  cephfs::MetaBlob metablob;
  metablob.add_lump({kStray}).full_bits = {stray};
  write_intact_journal(metablob);
  EXPECT_EQ(recover_and_find("/a/file"), file);
}

TEST_F(RemovedSnapshotBacktraceTest, RolledBackDirfragLosesToTheBacktrace) {
  write_backtrace({former_link});
  store_fnode(kBacktraceVersion - 1);
  EXPECT_EQ(recover_and_find("/c/former"), file);
}

TEST_F(RemovedSnapshotBacktraceTest, DirectoryCreatedAfterABackupGetsTheFile) {
  write_nested_backtrace(fs.allocate_inode());
  store_fnode(kDirectoryVersion - 1);
  EXPECT_EQ(recover_and_find("/c/d/former"), file);
}

TEST_F(RemovedSnapshotBacktraceTest, LostKeyShowsNoRollback) {
  write_backtrace({former_link});
  store_fnode(kBacktraceVersion, 1);
  EXPECT_EQ(recover_and_find("/a/file"), file);
  expect_alternative(directory_c, "former");
}

TEST_F(RemovedSnapshotBacktraceTest, RolledBackDirfragWithALostKeyLosesToTheBacktrace) {
  write_backtrace({former_link});
  store_fnode(kBacktraceVersion - 1, 1);
  EXPECT_EQ(recover_and_find("/c/former"), file);
  expect_alternative(directory_a, "file");
}

TEST_F(RemovedSnapshotBacktraceTest, CorruptFnodeShowsNoRollback) {
  fs.add_file(directory_c, "other");
  write_backtrace({former_link});
  fs.write_object({.object = get_dirfrag(directory_c), .omap_header = "not an fnode"});
  EXPECT_EQ(recover_and_find("/a/file"), file);
  expect_alternative(directory_c, "former");
}

TEST_F(RemovedSnapshotBacktraceTest, LostDirfragShowsNoRollback) {
  write_backtrace({former_link});
  fs.write_object({.object = get_dirfrag(directory_c), .remove = true});
  EXPECT_EQ(recover_and_find("/a/file"), file);
  expect_alternative(directory_c, "former");
}

TEST_F(RemovedSnapshotBacktraceTest, LostDirfragGetsTheFileAfterAJournalLoss) {
  write_backtrace({former_link});
  fs.write_object({.object = get_dirfrag(directory_c), .remove = true});
  fs.write_journal({});
  EXPECT_EQ(recover_and_find("/c/former"), file);
  expect_alternative(directory_a, "file");
}

// The inode has the file type of the parameter, and moves from the private /a to the public /c.
class UncertainMoveTest : public RemovedSnapshotBacktraceTest,
                          public ::testing::WithParamInterface<uint32_t> {};

TEST_P(UncertainMoveTest, DetailNamesAChangeOfModeExceptForASymlink) {
  const bool is_symlink = GetParam() == S_IFLNK;
  fs.write_object({.object = {kMetadataPool, "", cephfs::format_base_inode_object_name(kRoot)},
                   .replace_data = cephfs::encode_base_inode(cephfs::make_root_inode(kDataPool, {}))});
  fs.edit_dentry(kRoot, "a", [](cephfs::Dentry& dentry) { dentry.store.inode.mode = S_IFDIR | 0700; });
  fs.edit_dentry(kRoot, "c", [](cephfs::Dentry& dentry) { dentry.store.inode.mode = S_IFDIR | 0755; });
  fs.edit_dentry(directory_a, "file", [&](cephfs::Dentry& dentry) {
    dentry.store.inode.mode = GetParam() | 0777;
    if (is_symlink) dentry.store.symlink_target = std::string(dentry.store.inode.size, 'x');
  });
  write_backtrace({former_link});
  fs.write_object({.object = get_dirfrag(directory_c), .remove = true});
  fs.write_journal({});
  EXPECT_EQ(recover_and_find("/c/former"), file);
  EXPECT_EQ(get_inode("/c/former").mode & ALLPERMS, is_symlink ? 0777 : 0700);
  EXPECT_EQ(outcome.get_record(file, Finding::kLocationUncertain).detail.ends_with("becomes 0700"),
            !is_symlink);
}

INSTANTIATE_TEST_SUITE_P(FileTypes, UncertainMoveTest, ::testing::Values(S_IFREG, S_IFLNK));

TEST_F(RemovedSnapshotBacktraceTest, BacktraceFromBeforeTheFilesCreationIsNoAlternative) {
  write_backtrace({former_link});
  fs.write_object(
      {.object = get_data_object(file), .replace_data = "content", .mtime_ns = 500 * std::nano::den});
  EXPECT_EQ(recover_and_find("/a/file"), file);
  EXPECT_FALSE(outcome.list_codes(file).contains("location-uncertain"));
}

TEST_F(RemovedSnapshotBacktraceTest, DentryThatPrecedesEverySnapshotLoses) {
  write_backtrace({former_link}, cephfs::kFirstSnapId);
  store_fnode(kBacktraceVersion);
  EXPECT_EQ(recover_and_find("/c/former"), file);
}

TEST_F(RemovedSnapshotBacktraceTest, JournalLossLeavesTheLocationToReview) {
  write_backtrace({former_link});
  store_fnode(kBacktraceVersion);
  fs.write_journal({});
  EXPECT_THAT(fs.recover().list_codes(file), ::testing::Contains("possibly-deleted"));
}

}  // namespace
}  // namespace nsrebuild::testing
