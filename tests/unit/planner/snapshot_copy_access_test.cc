// The snapshot copy of a dentry gives no access to what was written after a move into a private directory.
#include "rules/dentry_builder.h"
#include "snapshot_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::EndsWith;

// /a has snapshot 2. Only a backtrace shows that an entry of /a has become /c/moved.
class SnapshotCopyAccessTest : public SnapshotFixture {
 protected:
  void SetUp() override {
    FindingTest::SetUp();
    create_snapshot("a");
    const store::ObjectId root{kMetadataPool, "", cephfs::format_base_inode_object_name(kRoot)};
    cephfs::InodeStore root_inode = cephfs::decode_base_inode(fs.read_object(root).data);
    root_inode.inode.mode = S_IFDIR | 0755;
    fs.write_object({.object = root, .replace_data = cephfs::encode_base_inode(root_inode)});
    set_permissions(kRoot, "a", 0755);
    set_permissions(kRoot, "c", 0700);
    set_permissions(directory_a, "file", 0644);
    set_permissions(directory_a, "b", 0755);
  }

  void set_permissions(InodeNumber parent, const std::string& name, uint32_t permissions) {
    fs.edit_dentry(parent, name, [&](cephfs::Dentry& dentry) {
      rules::apply_ownership({1001, 2001, permissions}, dentry.store.inode);
    });
  }

  // Returns the permissions that snapshot 2 reads at /a/`name`.
  uint32_t recover_snapshot_permissions(const std::string& name, bool has_lost_journal = true) {
    const cephfs::Inode stored = fs.read_dentry(directory_a, name).store.inode;
    fs.write_backtrace(stored.is_directory() ? kMetadataPool : kDataPool, stored.number,
                       {{directory_c, "moved", stored.version + 1000}, {kRoot, "c", 1}});
    fs.write_object({.object = get_dirfrag(directory_c), .remove = true});
    has_lost_journal ? fs.write_journal({}) : write_complete_journal();
    recover_and_verify();
    const cephfs::InodeStore& head = tree.at("/c/moved").store;
    EXPECT_EQ(head.inode.mode, stored.mode);
    EXPECT_THAT(outcome.list_codes(stored.number), ::testing::Not(::testing::Contains("plan-corrected")));
    const std::string key = cephfs::format_dentry_key(name, 2);
    const cephfs::Dentry copy =
        cephfs::decode_dentry(fs.get_store()
                                  .read_object({.object = get_dirfrag(directory_a), .omap_keys = {key}})
                                  .omap.at(0)
                                  .second);
    const cephfs::Inode& inode = copy.is_primary() ? copy.store.inode : head.old_inodes.at(2).inode;
    EXPECT_EQ(std::tuple(inode.uid, inode.gid, inode.size), std::tuple(1001U, 2001U, stored.size));
    return inode.mode & ALLPERMS;
  }

  // Likewise for /a/file, if the newer primary dentry /c/moved survives too.
  uint32_t recover_losing_dentry_permissions() {
    cephfs::Dentry moved = fs.read_dentry(directory_a, "file");
    moved.first = 3;
    moved.store.inode.version += 1000;
    fs.write_object(
        {.object = get_dirfrag(directory_c), .set_omap = {{"moved_head", cephfs::encode_dentry(moved)}}});
    fs.write_backtrace(kDataPool, file, {{directory_c, "moved", moved.store.inode.version}, {kRoot, "c", 1}});
    recover_and_verify();
    EXPECT_EQ(get_inode("/c/moved").mode, S_IFREG | 0644);
    const store::ObjectId dirfrag = get_dirfrag(directory_a);
    const auto omap = fs.get_store().read_object({.object = dirfrag, .omap_keys = {"file_2"}}).omap;
    return cephfs::decode_dentry(omap.at(0).second).store.inode.mode & ALLPERMS;
  }

  // Returns /a/`name` as it is after a move, snapshot 2, and a further rename. Its realm has that snapshot.
  cephfs::Dentry make_renamed_dentry(const std::string& name) {
    cephfs::Dentry moved = fs.read_dentry(directory_a, name);
    moved.first = 3;
    moved.store.inode.version += 1000;
    moved.store.old_inodes[2] = {2, moved.store.inode};
    moved.store.oldest_snap = 2;
    moved.store.snap_blob =
        cephfs::encode_snap_realm({.sequence = 2, .current_parent_since = 3, .past_parent_snapshots = {2}});
    return moved;
  }

  void store_as_moved(const cephfs::Dentry& moved) {
    const cephfs::Inode& inode = moved.store.inode;
    fs.write_dentry(directory_c, "moved", moved);
    fs.write_backtrace(inode.is_directory() ? kMetadataPool : kDataPool, inode.number,
                       {{directory_c, "moved", inode.version}, {kRoot, "c", 1}});
  }

  // Returns the permissions that snapshot 2 reads through the remote dentry /a/`name`.
  uint32_t recover_remote_copy_permissions(const std::string& name) {
    recover_and_verify();
    const store::ReadRequest request{.object = get_dirfrag(directory_a), .omap_keys = {name + "_2"}};
    EXPECT_TRUE(cephfs::decode_dentry(fs.get_store().read_object(request).omap.at(0).second).is_remote());
    const cephfs::InodeStore& head = tree.at("/c/moved").store;
    EXPECT_NE(head.inode.mode & S_IROTH, 0);
    return head.old_inodes.at(2).inode.mode & ALLPERMS;
  }
};

TEST_F(SnapshotCopyAccessTest, FileThatMovedToAPrivateDirectoryIsOnlyItsOwners) {
  EXPECT_EQ(recover_snapshot_permissions("file"), 0600);
  EXPECT_THAT(outcome.get_record(file, Finding::kSnapshotEntryInferred).detail,
              EndsWith("mode 0644 becomes 0600 in snapshots 2 to 2"));
}
TEST_F(SnapshotCopyAccessTest, LosingDentryIsRestrictedAfterAJournalLoss) {
  fs.write_journal({});
  EXPECT_EQ(recover_losing_dentry_permissions(), 0600);
  EXPECT_THAT(outcome.get_record(file, Finding::kSnapshotEntryInferred).detail,
              EndsWith("mode 0644 becomes 0600 in snapshots 2 to 2"));
}
TEST_F(SnapshotCopyAccessTest, LosingDentryIsRestrictedWithACompleteJournal) {
  write_complete_journal();
  EXPECT_EQ(recover_losing_dentry_permissions(), 0600);
}
TEST_F(SnapshotCopyAccessTest, LosingDentryKeepsItsModeIfTheDestinationIsPublic) {
  set_permissions(kRoot, "c", 0755);
  fs.write_journal({});
  EXPECT_EQ(recover_losing_dentry_permissions(), 0644);
}
TEST_F(SnapshotCopyAccessTest, BacktraceMoveIsRestrictedWithACompleteJournal) {
  EXPECT_EQ(recover_snapshot_permissions("file", /*has_lost_journal=*/false), 0600);
}
TEST_F(SnapshotCopyAccessTest, RemoteCopyOfALosingFileDentryIsRestricted) {
  store_as_moved(make_renamed_dentry("file"));
  EXPECT_EQ(recover_remote_copy_permissions("file"), 0600);
  EXPECT_THAT(outcome.get_record(file, Finding::kSnapshotEntryInferred).detail,
              EndsWith("mode 0644 becomes 0600 in snapshots 2 to 2"));
}
TEST_F(SnapshotCopyAccessTest, RemoteCopyOfALosingDirectoryDentryIsRestricted) {
  store_as_moved(make_renamed_dentry("b"));
  EXPECT_EQ(recover_remote_copy_permissions("b"), 0700);
}
TEST_F(SnapshotCopyAccessTest, LosingDentryWithItsOwnOldInodeKeepsItsMode) {
  store_as_moved(make_renamed_dentry("b"));
  fs.edit_dentry(directory_a, "b", [](cephfs::Dentry& dentry) {
    dentry.store.old_inodes[2] = {2, dentry.store.inode};
    dentry.store.oldest_snap = 2;
  });
  EXPECT_EQ(recover_remote_copy_permissions("b"), 0755);
}
TEST_F(SnapshotCopyAccessTest, CopyOfAnOutdatedJournaledDentryIsRestricted) {
  const cephfs::Dentry former = fs.read_dentry(directory_a, "file");
  store_as_moved(make_renamed_dentry("file"));
  fs.remove_dentry(directory_a, "file");
  // The dirfrag of /a has not been stored since.
  cephfs::FullBit bit{.name = "file", .first = 2, .version = 900, .store = former.store};
  bit.store.inode.version = bit.version;
  cephfs::MetaBlob metablob;
  metablob.add_lump({directory_a}).full_bits.push_back(bit);
  fs.write_journal(metablob);
  EXPECT_EQ(recover_remote_copy_permissions("file"), 0600);
}
TEST_F(SnapshotCopyAccessTest, HardLinkedFileGetsARestrictedOldInode) {
  fs.add_link(directory_b, "link", file);
  fs.edit_dentry(directory_a, "file", [](cephfs::Dentry& dentry) { dentry.store.inode.nlink = 2; });
  EXPECT_EQ(recover_snapshot_permissions("file"), 0600);
}
TEST_F(SnapshotCopyAccessTest, DirectoryGetsARestrictedOldInode) {
  EXPECT_EQ(recover_snapshot_permissions("b"), 0700);
}
TEST_F(SnapshotCopyAccessTest, RecordedOldInodeKeepsItsMode) {
  fs.edit_dentry(directory_a, "file", [](cephfs::Dentry& dentry) {
    dentry.store.old_inodes[2] = {2, dentry.store.inode};
    dentry.store.oldest_snap = 2;
  });
  EXPECT_EQ(recover_snapshot_permissions("file"), 0644);
}
TEST_F(SnapshotCopyAccessTest, PublicDestinationKeepsTheMode) {
  set_permissions(kRoot, "c", 0755);
  EXPECT_EQ(recover_snapshot_permissions("file"), 0644);
}
TEST_F(SnapshotCopyAccessTest, EquallyPrivateSourceKeepsTheMode) {
  set_permissions(kRoot, "a", 0700);
  EXPECT_EQ(recover_snapshot_permissions("file"), 0644);
}

}  // namespace
}  // namespace nsrebuild::testing
