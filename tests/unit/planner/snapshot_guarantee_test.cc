// An entry that no dentry records is root's alone, and a stored dentry keeps its snapshots or has a finding.
#include "snapshot_view_fixture.h"

namespace nsrebuild::rules::snapshot_view_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Key;

MATCHER(IsRootOnly, "") { return arg.uid == 0 && arg.gid == 0 && (arg.mode & (S_IRWXG | S_IRWXO)) == 0; }

class InferredEntryTest : public SnapshotViewTest {
 protected:
  // The inode is stored as "new", and only a clone's backtrace has its name in snapshot `range` of kParent.
  void add_renamed_inode(const cephfs::Dentry& dentry, SnapRange range) {
    add_dentry(kOtherParent, "new", dentry);
    add_backtrace(kOtherParent, "new", 20, dentry.store.inode.is_directory() ? 1 : kDataPool);
    evidence.add_record(evidence::CloneBacktrace{kParent, "old", range, 5});
    realms[kParent].has_lost_entries = true;
  }
};

TEST_F(InferredEntryTest, FileHasTheSizeOfEachOldInodeButNotItsOwner) {
  cephfs::Dentry dentry = make_dentry(S_IFREG, 7);
  dentry.store.old_inodes = {{4, {4, dentry.store.inode}}, {6, {5, dentry.store.inode}}};
  dentry.store.old_inodes.at(4).inode.size = 40;
  dentry.store.old_inodes.at(6).inode.size = 60;
  dentry.store.oldest_snap = 2;
  add_renamed_inode(dentry, {2, 6});
  add_data();
  extents = {{2, make_clone(20)}, {4, make_clone(1)}, {6, make_clone(1)}};
  plan_inode();
  ASSERT_THAT(copies, ElementsAre(Key(DentryKey{"old", {2, 2}}), Key(DentryKey{"old", {4, 4}}),
                                  Key(DentryKey{"old", {6, 6}})));
  for (const auto& [key, copy] : copies) {
    ASSERT_TRUE(copy.is_primary());
    EXPECT_THAT(copy.store.inode, IsRootOnly());
    EXPECT_EQ(copy.store.inode.size, 10 * key.second.last);
  }
  EXPECT_EQ(head.store.inode.uid, 1000);
  EXPECT_EQ(head.store.old_inodes, dentry.store.old_inodes);
}

TEST_F(InferredEntryTest, FileGetsNoSecondNameWhereAHardLinkShowsItsOwner) {
  cephfs::Dentry dentry = make_dentry(S_IFREG, 7);
  dentry.store.inode.nlink = 2;
  dentry.store.old_inodes[6] = {2, dentry.store.inode};
  add_renamed_inode(dentry, {2, 6});
  add_dentry(kParent, "link", cephfs::make_remote_dentry(kInode, DT_REG, 5));
  add_data();
  plan_inode();
  EXPECT_THAT(copies, ElementsAre(Key(DentryKey{"old", {2, 2}}), Key(DentryKey{"old", {4, 4}})));
  EXPECT_EQ(head.store.old_inodes, dentry.store.old_inodes);
  EXPECT_THAT(views.uncertain_snap_ids, ::testing::Contains(6));
}

TEST_F(InferredEntryTest, NameEndsAtItsNextJournaledDentry) {
  add_renamed_inode(make_dentry(S_IFREG, 7), {2, 6});
  add_data();
  journaled_removals = {{kParent, "old", 3}};
  plan_inode();
  EXPECT_THAT(copies, ElementsAre(Key(DentryKey{"old", {2, 2}})));
}

TEST_F(InferredEntryTest, DirectoryKeepsItsOldInodeInTheRecordedSnapshots) {
  cephfs::Dentry dentry = make_dentry(S_IFDIR, 7);
  dentry.store.old_inodes[6] = {2, dentry.store.inode, {{"system.posix_acl_access", "entries"}}};
  add_renamed_inode(dentry, {4, 4});
  evidence.add_record(evidence::SnapshotReference{kParent, "first", {2, 2}, DT_DIR});
  evidence.add_record(evidence::SnapshotReference{kParent, "third", {5, 6}, DT_DIR});
  realms[kInode] = {{2, 4, 6}};
  plan_inode();
  ASSERT_THAT(copies, ElementsAre(Key(DentryKey{"old", {4, 4}})));
  const auto& old_inodes = head.store.old_inodes;
  ASSERT_THAT(old_inodes, ElementsAre(Key(3), Key(4), Key(6)));
  EXPECT_EQ(old_inodes.at(3), dentry.store.old_inodes.at(6));
  EXPECT_EQ(old_inodes.at(4).first, 4);
  EXPECT_THAT(old_inodes.at(4).inode, IsRootOnly());
  EXPECT_THAT(old_inodes.at(4).xattrs, IsEmpty());
  EXPECT_EQ(old_inodes.at(6).first, 5);
  EXPECT_EQ(old_inodes.at(6).inode.uid, 1000);
  EXPECT_EQ(head.store.inode.uid, 1000);
}

TEST_F(InferredEntryTest, NameThatOnlyABacktraceHasIsRootOnlyInSnapshots) {
  add_dentry(kOtherParent, "old", make_dentry());
  evidence.add_record(evidence::make_snapshot_reference(kOtherParent, "old", 5, make_dentry()));
  add_backtrace(kParent, "new", 20);
  add_data();
  plan_inode();
  ASSERT_THAT(copies, ElementsAre(Key(DentryKey{"new", {6, 6}})));
  EXPECT_THAT(copies.begin()->second.store.inode, IsRootOnly());
  EXPECT_EQ(copies.begin()->second.store.inode.size, kSize);
  EXPECT_EQ(head.first, 7);
  EXPECT_EQ(head.store.inode.uid, 1000);
}

TEST_F(InferredEntryTest, InferredOwnerDoesNotApplyToTheSnapshotsOfAFormerName) {
  cephfs::Dentry dentry = make_dentry(S_IFDIR, kNextId);
  dentry.store.inode.uid = 0;
  dentry.store.oldest_snap = 2;
  apply_inferred_ownership({2000, 2000, 0700}, kNextId - 1, dentry);
  ASSERT_THAT(dentry.store.old_inodes, ElementsAre(Key(kNextId - 1)));
  EXPECT_EQ(dentry.store.old_inodes.begin()->second.first, 2);
  EXPECT_EQ(dentry.store.old_inodes.begin()->second.inode.uid, 0);
}

using RemovedDentryTest = SnapshotViewTest;

TEST_F(RemovedDentryTest, JournaledDentryServesOnlyTheSnapshotsBeforeItsRemoval) {
  add_journaled_dentry(kParent, "old", make_dentry());
  add_backtrace(kOtherParent, "new", 30);
  add_data();
  journaled_removals = {{kParent, "old", 3}};
  plan_inode();
  EXPECT_THAT(copies, ElementsAre(Key(DentryKey{"old", {2, 2}})));
}

TEST_F(RemovedDentryTest, OlderOfTwoStaleDentriesEndsAtTheNewerOne) {
  for (const auto& [name, first, version] : {std::tuple("a", 2, 11), {"b", 3, 12}, {"c", 3, 13}}) {
    cephfs::Dentry dentry = make_dentry(S_IFREG, first);
    dentry.store.inode.version = version;
    add_dentry(kParent, name, dentry);
  }
  add_journaled_dentry(kOtherParent, "new", make_dentry(S_IFREG, 7));
  add_data();
  plan_inode();
  EXPECT_THAT(copies, ElementsAre(Key(DentryKey{"a", {2, 2}}), Key(DentryKey{"c", {4, 6}})));
}

TEST_F(RemovedDentryTest, EarlierDestinationOfAPeersRenameIsReported) {
  cephfs::Dentry dentry = make_dentry(S_IFREG, 5);
  dentry.store.old_inodes[4] = {3, dentry.store.inode};
  add_journaled_dentry(kOtherParent, "new", dentry);
  add_data();
  evidence.add_record(evidence::PeerRename{
      .rank = 1, .source_parent = kOtherParent, .source_name = "first", .parent = kParent, .name = "second"});
  plan_inode();
  EXPECT_THAT(views.uncertain_snap_ids, ElementsAre(4));
  ASSERT_EQ(views.findings.size(), 1);
  EXPECT_EQ(views.findings.front().name, "second");
}

TEST_F(RemovedDentryTest, HardLinkThatWasCreatedAgainKeepsItsEarlierSnapshots) {
  cephfs::Dentry dentry = make_dentry();
  dentry.store.inode.nlink = 2;
  add_dentry(kOtherParent, "file", dentry);
  add_backtrace(kOtherParent, "file", 10);
  add_data();
  add_dentry(kParent, "link", cephfs::make_remote_dentry(kInode, DT_REG));
  evidence.add_record(
      evidence::JournalRemote{kParent, "link", 20, DT_REG, 0,
                              cephfs::encode_dentry(cephfs::make_remote_dentry(kInode, DT_REG, 5)), 5});
  plan_inode();
  EXPECT_THAT(copies, ElementsAre(Key(DentryKey{"link", {2, 4}})));
  EXPECT_THAT(views.uncertain_snap_ids, ElementsAre(2, 4));
}

TEST_F(RemovedDentryTest, SnapshotThatTheDirectorysRealmLacksIsReported) {
  add_dentry(kParent, "old", make_dentry(S_IFDIR));
  add_journaled_dentry(kOtherParent, "new", make_dentry(S_IFDIR, 5));
  evidence.add_record(evidence::FragmentSummary{.fnode = evidence::FragmentSummary::Fnode{.version = 1}});
  realms[kInode] = {{2}};
  plan_inode();
  EXPECT_THAT(copies, ElementsAre(Key(DentryKey{"old", {2, 2}})));
  EXPECT_THAT(views.uncertain_snap_ids, ElementsAre(2, 4));
  ASSERT_EQ(views.findings.size(), 1);
  EXPECT_EQ(views.findings.front().name, "old");
  EXPECT_EQ(views.findings.front().notes.front().detail, "snapshots 2, 4");
}

class OutdatedDentryTest : public SnapshotViewTest {
 protected:
  void add_outdated_dentry(const std::string& name, SnapId first, uint64_t version = 10) {
    cephfs::Dentry dentry = make_dentry(file_type, first);
    dentry.store.inode.version = version;
    evidence.add_record(evidence::JournalPrimary{kParent, name, evidence::summarize_inode(dentry), true, 0, 0,
                                                 cephfs::encode_dentry(dentry)});
  }

  // The leader's event of a rename after snapshot 6. The source rank's event has the snapshot dentry.
  void add_renamed_dentry(bool has_old_inode) {
    cephfs::Dentry dentry = make_dentry(file_type, 7);
    if (has_old_inode) dentry.store.old_inodes[6] = {2, dentry.store.inode};
    add_journaled_dentry(kOtherParent, "new", dentry);
    if (file_type == S_IFREG) add_data();
  }

  uint32_t file_type = S_IFREG;
};

TEST_F(OutdatedDentryTest, FileWithAnOldInodeGetsARemoteCopy) {
  add_outdated_dentry("old", 3);
  add_renamed_dentry(true);
  plan_inode();
  ASSERT_THAT(copies, ElementsAre(Key(DentryKey{"old", {4, 6}})));
  EXPECT_FALSE(copies.begin()->second.is_primary());
  EXPECT_EQ(head.store.old_inodes.at(6).inode.uid, 1000);
  EXPECT_THAT(views.uncertain_snap_ids, ElementsAre(4, 6));
}

TEST_F(OutdatedDentryTest, FileWithoutAnOldInodeIsRootOnlyAndHasTheSizeOfItsClone) {
  add_outdated_dentry("old", 5);
  add_renamed_dentry(false);
  extents = {{6, make_clone(60)}};
  plan_inode();
  ASSERT_THAT(copies, ElementsAre(Key(DentryKey{"old", {6, 6}})));
  EXPECT_THAT(copies.begin()->second.store.inode, IsRootOnly());
  EXPECT_EQ(copies.begin()->second.store.inode.size, 60);
}

TEST_F(OutdatedDentryTest, DirectoryKeepsItsFormerName) {
  file_type = S_IFDIR;
  add_outdated_dentry("old", 2);
  add_renamed_dentry(true);
  evidence.add_record(evidence::FragmentSummary{.fnode = evidence::FragmentSummary::Fnode{.version = 1}});
  realms[kInode] = realms[kParent];
  plan_inode();
  EXPECT_THAT(copies, ElementsAre(Key(DentryKey{"old", {2, 6}})));
}

TEST_F(OutdatedDentryTest, EachDentryEndsAtTheNextOne) {
  add_dentry(kParent, "stored", make_dentry());
  add_outdated_dentry("b", 3, 11);
  add_outdated_dentry("a", 3, 12);
  add_outdated_dentry("c", 5, 13);
  add_renamed_dentry(true);
  plan_inode();
  EXPECT_THAT(copies, ElementsAre(Key(DentryKey{"a", {4, 4}}), Key(DentryKey{"c", {6, 6}}),
                                  Key(DentryKey{"stored", {2, 2}})));
}

TEST_F(OutdatedDentryTest, DentryOfTheCurrentNameServesTheSnapshotsWithoutACopy) {
  add_outdated_dentry("file", 2);
  evidence.add_record(evidence::make_snapshot_reference(kParent, "file", 6, make_dentry(S_IFREG, 5)));
  add_journaled_dentry(kParent, "file", make_dentry(S_IFREG, 7));
  add_data();
  plan_inode();
  EXPECT_THAT(copies, ElementsAre(Key(DentryKey{"file", {2, 4}})));
}

TEST_F(OutdatedDentryTest, PeersDentryAtTheDestinationDatesTheRename) {
  add_dentry(kParent, "old", make_dentry());
  add_backtrace(kParent, "old", 10);
  add_data();
  add_outdated_dentry("new", 5, 9);
  evidence::PeerRename rename{
      .rank = 1, .source_parent = kParent, .source_name = "old", .parent = kParent, .name = "new"};
  rename.version = 10;
  rename.stamp = {20, 0};
  evidence.add_record(rename);
  plan_inode();
  EXPECT_THAT(copies, ElementsAre(Key(DentryKey{"old", {2, 4}})));
  EXPECT_EQ(head.first, 5);
}

TEST_F(OutdatedDentryTest, DentryEndsAtItsJournaledRemoval) {
  add_outdated_dentry("old", 2);
  add_renamed_dentry(true);
  journaled_removals = {{kParent, "old", 3}};
  plan_inode();
  EXPECT_THAT(copies, ElementsAre(Key(DentryKey{"old", {2, 2}})));
}

TEST_F(OutdatedDentryTest, NewerIntactDirfragProvesThatNoCopyIsLost) {
  add_outdated_dentry("old", 2);
  add_renamed_dentry(true);
  journaled_removals = {{.parent = kParent, .name = "old", .is_dirfrag_newer = true}};
  plan_inode();
  EXPECT_THAT(copies, IsEmpty());
}

TEST_F(OutdatedDentryTest, CompleteJournalsProveThatNoCopyIsLost) {
  has_damaged_journal = false;
  add_outdated_dentry("old", 2);
  add_renamed_dentry(true);
  plan_inode();
  EXPECT_THAT(copies, IsEmpty());
}

}  // namespace
}  // namespace nsrebuild::rules::snapshot_view_test
