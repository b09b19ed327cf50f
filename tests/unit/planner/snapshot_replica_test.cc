// The snapshots of an inode whose newest copy is a replica in another rank's journal.
#include "evidence/inode_evidence.h"
#include "snapshot_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::Key;

class ReplicaSnapshotTest : public SnapshotFixture {
 protected:
  // Returns a clean copy of the stored dentry, as a rank journals its replica.
  cephfs::FullBit make_replica_bit(InodeNumber parent, const std::string& name, uint64_t version) {
    cephfs::FullBit bit = make_full_bit(parent, name, name, version);
    bit.state = 0;
    bit.version = 0;
    return bit;
  }

  // Leaves only a clean journaled copy of the empty directory /c.
  void remove_stored_directory() {
    cephfs::MetaBlob metablob;
    metablob.add_lump({kRoot}).full_bits.push_back(make_replica_bit(kRoot, "c", 500));
    write_intact_journal(metablob);
    fs.remove_dentry(kRoot, "c");
    fs.write_object({.object = get_dirfrag(directory_c), .remove = true});
  }
};

TEST_F(ReplicaSnapshotTest, ReplicaDoesNotDiscardStoredOldInodes) {
  create_snapshot("c");
  fs.recover();
  cephfs::FullBit replica = make_replica_bit(kRoot, "c", 500);
  replica.store.inode.uid = 4321;
  fs.edit_dentry(kRoot, "c", [](cephfs::Dentry& dentry) {
    dentry.store.old_inodes[2] = {2, dentry.store.inode};
  });
  const auto expected_old_inodes = fs.read_dentry(kRoot, "c").store.old_inodes;
  cephfs::MetaBlob metablob;
  metablob.add_lump({kRoot}).full_bits.push_back(replica);
  fs.write_journal(metablob);
  recover_and_verify();
  EXPECT_EQ(get_inode("/c").uid, 4321);
  EXPECT_EQ(tree.at("/c").store.old_inodes, expected_old_inodes);
}

TEST_F(ReplicaSnapshotTest, ReplicaDoesNotDiscardJournaledOldInodes) {
  create_snapshot("c");
  fs.recover();
  cephfs::FullBit bit = make_full_bit(kRoot, "c", "c", 400);
  bit.store.old_inodes[2] = {2, bit.store.inode};
  cephfs::MetaBlob metablob;
  metablob.add_lump({kRoot}).full_bits = {bit, make_replica_bit(kRoot, "c", 500)};
  fs.write_journal(metablob);
  recover_and_verify();
  EXPECT_THAT(tree.at("/c").store.old_inodes, ElementsAre(Key(2)));
}

TEST_F(ReplicaSnapshotTest, LowerOldestSnapWinsBetweenRecordsOfOneVersion) {
  create_snapshot("a");
  fs.recover();
  cephfs::FullBit bit = make_full_bit(directory_a, "file", "file", 500);
  cephfs::FullBit replica = make_replica_bit(directory_a, "file", 500);
  bit.first = replica.first = 3;
  bit.store.oldest_snap = cephfs::kHeadSnapId;
  replica.store.oldest_snap = 2;
  cephfs::MetaBlob metablob;
  metablob.add_lump({directory_a}).full_bits = {bit, replica};
  cephfs::Dentry dentry = fs.read_dentry(directory_a, "file");
  dentry.first = 3;
  fs.write_dentry(directory_a, "file", dentry);
  write_intact_journal(metablob);
  recover_and_verify();
  EXPECT_EQ(tree.at("/a/file").store.oldest_snap, 2);
}

TEST_F(ReplicaSnapshotTest, DirectoryWithASnapshotExistsWithoutDescendants) {
  create_snapshot("c");
  fs.recover();
  remove_stored_directory();
  recover_and_verify();
  ASSERT_EQ(find_inode("/c"), directory_c);
  EXPECT_THAT(cephfs::decode_snap_realm(tree.at("/c").store.snap_blob).snapshots, ElementsAre(Key(2)));
}

TEST_F(ReplicaSnapshotTest, SnapshotThatTheTableLacksDoesNotRestoreItsDirectory) {
  create_snapshot("c");
  fs.recover();
  table = {.last_snap = 3, .last_created = 2, .last_destroyed = 3};
  write_table();
  remove_stored_directory();
  recover_and_verify();
  EXPECT_EQ(find_inode("/c"), 0);
}

TEST(ReplicaTest, LaterCtimeWinsAtAnEqualVersionUnlessTheOtherCopyIsDirty) {
  const auto make_copy = [](uint32_t rank, uint32_t nanoseconds, bool is_dirty) {
    const cephfs::Dentry dentry = cephfs::make_primary_dentry(
        {cephfs::make_inode(cephfs::kFirstRegularInode, S_IFDIR | 0755, {1000, nanoseconds}, {})});
    return evidence::JournalPrimary{
        cephfs::kRootInode,           "directory", evidence::summarize_inode(dentry), is_dirty, rank, 0,
        cephfs::encode_dentry(dentry)};
  };
  evidence::InodeEvidence evidence{cephfs::kFirstRegularInode};
  evidence.add_record(make_copy(1, 200, false));
  evidence.add_record(make_copy(2, 100, false));
  EXPECT_EQ(evidence.journal_primary.value().rank, 1);
  evidence.add_record(make_copy(0, 100, true));
  EXPECT_EQ(evidence.journal_primary.value().rank, 0);
}

}  // namespace
}  // namespace nsrebuild::testing
