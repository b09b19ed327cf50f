// Realms and old_inodes that are outdated or have invalid values.
#include "snapshot_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Key;
using ::testing::Not;
using ::testing::Pair;

// /a has snapshot 2, "backup".
class SnapshotRealmTest : public SnapshotFixture {
 protected:
  void SetUp() override {
    create_snapshot("a");
    FindingTest::SetUp();
  }

  void edit_realm(const std::function<void(cephfs::SnapRealm&)>& edit) {
    cephfs::SnapRealm realm = cephfs::decode_snap_realm(fs.read_dentry(kRoot, "a").store.snap_blob);
    edit(realm);
    write_realm("a", realm);
  }

  // Rank 0's journal stays complete, and with it the table.
  void lose_journal_of_rank_1() {
    fs.get_cluster().update_state([](lab::MemoryClusterState& state) {
      state.filesystems.front().in_ranks.insert(1);
      state.filesystems.front().failed_ranks.insert(1);
    });
  }

  // The table after the removal of snapshot 2, and the creation of another "backup".
  void replace_snapshot_in_table() {
    table = {.last_snap = 4,
             .snapshots = {{4, {.id = 4, .inode = directory_a, .stamp = {1, 0}, .name = "backup"}}},
             .last_created = 4,
             .last_destroyed = 3};
    write_table();
  }

  std::map<cephfs::SnapId, std::string> list_names() {
    std::map<cephfs::SnapId, std::string> names;
    const cephfs::SnapRealm realm = get_realm("/a");
    for (const auto& [id, snapshot] : realm.snapshots) names[id] = snapshot.name;
    EXPECT_EQ(cephfs::decode_snap_table(fs.read_object(table_object).data).snapshots, realm.snapshots);
    return names;
  }
};

TEST_F(SnapshotRealmTest, CompleteTableHasTheNewerName) {
  table.snapshots.at(2).name = "renamed";
  write_table();
  lose_journal_of_rank_1();
  recover_and_verify();
  EXPECT_THAT(list_names(), ElementsAre(Pair(2, "renamed")));
  EXPECT_THAT(outcome.list_codes(directory_a), Contains("snap-realm-stale"));
}

TEST_F(SnapshotRealmTest, RealmHasTheNewerNameWhileTheRenameIsPending) {
  edit_realm([](cephfs::SnapRealm& realm) { realm.snapshots.at(2).name = "renamed"; });
  table.pending_update[5] = {.id = 2, .inode = directory_a, .name = "renamed"};
  write_table();
  lose_journal_of_rank_1();
  recover_and_verify();
  EXPECT_THAT(list_names(), ElementsAre(Pair(2, "renamed")));
}

TEST_F(SnapshotRealmTest, IncompleteTableRenamesNothing) {
  edit_realm([](cephfs::SnapRealm& realm) { realm.snapshots.at(2).name = "renamed"; });
  fs.write_journal({});
  recover_and_verify();
  EXPECT_THAT(list_names(), ElementsAre(Pair(2, "renamed")));
}

TEST_F(SnapshotRealmTest, RemovalThatOnlyACompleteTableShowsIsApplied) {
  replace_snapshot_in_table();
  set_pool_snap_sequence(3);
  lose_journal_of_rank_1();
  recover_and_verify();
  EXPECT_THAT(list_names(), ElementsAre(Pair(4, "backup")));
  EXPECT_THAT(outcome.list_codes(directory_a), Contains("snapshot-removed"));
}

// As after a reset of the table, which then lacks live snapshots.
TEST_F(SnapshotRealmTest, UnlistedSnapshotStaysIfNoRemovalReachedThePool) {
  replace_snapshot_in_table();
  lose_journal_of_rank_1();
  recover_and_verify();
  EXPECT_THAT(list_names(), ElementsAre(Pair(2, "backup.2"), Pair(4, "backup")));
  EXPECT_THAT(outcome.list_codes(directory_a), Contains("snapshot-uncertain"));
}

TEST_F(SnapshotRealmTest, UnlistedSnapshotStaysIfNoJournalIsDamaged) {
  replace_snapshot_in_table();
  set_pool_snap_sequence(3);
  recover_and_verify();
  EXPECT_THAT(list_names(), ElementsAre(Key(2), Key(4)));
}

TEST_F(SnapshotRealmTest, SnapshotIsNotRestoredUnderASecondId) {
  table.snapshots = {{258, {.id = 258, .inode = directory_a, .name = "backup"}}};
  table.last_snap = 258;
  write_table();
  recover_and_verify();
  EXPECT_THAT(list_names(), ElementsAre(Pair(2, "backup")));
}

TEST_F(SnapshotRealmTest, InvalidValuesInARealmAreCorrected) {
  using Edit = std::function<void(cephfs::SnapRealm&)>;
  const auto change_key = [](cephfs::SnapRealm& realm, cephfs::SnapId key) {
    realm.snapshots = {{key, realm.snapshots.at(2)}};
  };
  for (const Edit& edit : std::vector<Edit>{[](auto& realm) { realm.snapshots.at(2).id = 258; },
                                            [](auto& realm) { realm.snapshots.at(2).inode ^= 4; },
                                            [](auto& realm) { realm.sequence |= uint64_t{1} << 60; },
                                            [&](auto& realm) { change_key(realm, 258); },
                                            // Only the table tells which of these two ids is right.
                                            [&](auto& realm) { change_key(realm, realm.sequence = 3); }}) {
    edit_realm(edit);
    recover_and_verify();
    EXPECT_THAT(outcome.list_codes(directory_a), Contains("snap-realm-stale"));
    const cephfs::SnapRealm realm = get_realm("/a");
    EXPECT_EQ(realm.snapshots, table.snapshots);
    EXPECT_THAT(realm.sequence, ::testing::AllOf(::testing::Ge(2), ::testing::Le(3)));
    EXPECT_THAT(list_names(), ElementsAre(Pair(2, "backup")));
  }
}

TEST_F(SnapshotRealmTest, InvalidValuesInAnOldInodeAreCorrected) {
  fs.edit_dentry(directory_a, "b", [](cephfs::Dentry& dentry) {
    dentry.store.old_inodes.clear();
    cephfs::OldInode& old_inode = dentry.store.old_inodes[(uint64_t{1} << 60) + 2] = {2, dentry.store.inode};
    old_inode.inode.uid = 7;
    old_inode.inode.nlink = 257;
    old_inode.inode.dir_hash = 66;
  });
  recover_and_verify();
  const auto& old_inodes = tree.at("/a/b").store.old_inodes;
  ASSERT_THAT(old_inodes, ElementsAre(Key(2)));
  EXPECT_EQ(old_inodes.at(2).inode.uid, 7);
  EXPECT_EQ(old_inodes.at(2).inode.nlink, 1);
  EXPECT_EQ(old_inodes.at(2).inode.dir_hash, get_inode("/a/b").dir_hash);
}

// An MDS journals a file that is opened for writing before and after it raises `first`, in one event. If the
// realm lacks the snapshot, it makes no copy, and the client's writes make no clone.
TEST_F(SnapshotRealmTest, FileThatTheMdsDidNotCopyDoesNotShowLaterWritesInTheSnapshot) {
  cephfs::FullBit bit = make_full_bit(directory_a, "file", "file", 500);
  bit.store.inode.client_ranges[1] = {0, 1 << 22};
  cephfs::MetaBlob metablob;
  cephfs::Dirlump& lump = metablob.add_lump({directory_a});
  lump.fnode = cephfs::decode_fnode(fs.read_object(get_dirfrag(directory_a)).omap_header);
  lump.fnode.version = 501;
  lump.full_bits = {bit, bit};
  lump.full_bits.back().first = 3;
  write_intact_journal(metablob);
  fs.write_object(
      {.object = get_data_object(file), .replace_data = "changed", .mtime_ns = 2000 * std::nano::den});
  recover_and_verify();
  EXPECT_EQ(tree.at("/a/file").first, 3);
  EXPECT_THAT(fs.read_object(get_dirfrag(directory_a)).omap, Not(Contains(Key("file_2"))));
}

// /c/linked had the hard link /a/link in the snapshot.
class RemovedLinkTest : public SnapshotRealmTest {
 protected:
  void SetUp() override {
    const InodeNumber inode = fs.add_file(directory_c, "linked");
    SnapshotRealmTest::SetUp();
    fs.write_object(
        {.object = get_dirfrag(directory_a),
         .set_omap = {{"link_2", cephfs::encode_dentry(cephfs::make_remote_dentry(inode, DT_REG))}}});
  }
};

TEST_F(RemovedLinkTest, RealmGetsTheSnapshotsOfALinkThatALostJournalRemoved) {
  fs.write_journal({});
  recover_and_verify();
  ASSERT_THAT(tree.at("/c/linked").store.snap_blob, Not(IsEmpty()));
  EXPECT_THAT(get_realm("/c/linked").past_parent_snapshots, ElementsAre(2));
}

TEST_F(RemovedLinkTest, NothingChangesIfTheJournalsAreComplete) {
  EXPECT_EQ(fs.recover().summary.object_change_count, 0);
}

TEST_F(SnapshotRealmTest, HardLinksJoinTheGlobalRealmOnlyBelowARebuiltDirectory) {
  const InodeNumber other = fs.add_file(directory_c, "other");
  fs.add_link(directory_c, "link", other);
  fs.add_link(directory_b, "link", nested);
  for (const auto& [parent, name] : {std::pair(directory_c, "other"), std::pair(directory_b, "nested")})
    fs.edit_dentry(parent, name, [](cephfs::Dentry& dentry) { dentry.store.inode.nlink = 2; });
  fs.remove_dentry(kRoot, "a");
  recover_and_verify();
  EXPECT_THAT(tree.at("/c/other").store.snap_blob, IsEmpty());
  ASSERT_THAT(tree.at("/a/b/nested").store.snap_blob, Not(IsEmpty()));
  EXPECT_EQ(get_realm("/a/b/nested").flags, cephfs::kSnapRealmParentIsGlobal);
}

TEST_F(SnapshotRealmTest, IncompleteSnapshotCountsTheAffectedInodes) {
  fs.write_object({.object = get_data_object(file), .remove = true});
  fs.write_object({.object = get_data_object(nested), .remove = true});
  EXPECT_THAT(fs.recover().get_record(directory_a, Finding::kSnapshotIncomplete).detail,
              ::testing::EndsWith("affected inodes: 2"));
}

}  // namespace
}  // namespace nsrebuild::testing
