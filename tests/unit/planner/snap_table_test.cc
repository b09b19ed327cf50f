// The snap table, snapshot ids and removed snapshots.
#include "scan/snap_table_replay.h"
#include "snapshot_fixture.h"

namespace nsrebuild::testing {
namespace {

using cephfs::SnapMutation;
using cephfs::TableOperation;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Key;
using ::testing::Not;

template <class... Integers>
std::string encode_integers(Integers... values) {
  return (std::string(reinterpret_cast<const char*>(&values), sizeof(values)) + ...);
}

cephfs::TableServerEvent prepare_creation(uint64_t version) {
  return {.mutation = encode_integers(uint32_t{SnapMutation::kCreate}, cephfs::kRootInode, uint32_t{1}, 's',
                                      uint64_t{0}),
          .transaction_id = version,
          .table_version = version};
}

cephfs::TableServerEvent prepare_removal(uint64_t version, cephfs::SnapId id) {
  return {.mutation = encode_integers(uint32_t{SnapMutation::kRemove}, cephfs::kRootInode, id),
          .transaction_id = version,
          .table_version = version};
}

cephfs::TableServerEvent commit_previous_event(uint64_t version) {
  return {.operation = TableOperation::kCommit, .transaction_id = version - 1, .table_version = version};
}

TEST(SnapTableReplayTest, AppliesOnlyTheEventsAfterTheStoredVersion) {
  scan::SnapTableReplay replay(cephfs::SnapTable{.version = 3, .last_snap = 2, .snapshots = {{2, {2, 1}}}});
  for (const auto& event :
       {prepare_creation(2), commit_previous_event(3), prepare_creation(4), commit_previous_event(5),
        prepare_removal(6, 2), commit_previous_event(7), prepare_creation(8)}) {
    replay.apply_event(event);
  }
  const evidence::SnapTableReport report = replay.make_report(true);
  EXPECT_THAT(replay.get_snapshots(), ElementsAre(Key(3)));
  EXPECT_TRUE(report.is_complete);
  EXPECT_EQ(report.replayed_last_snap_id, 5);
  EXPECT_THAT(report.removed_ids, ElementsAre(2));
  EXPECT_THAT(report.released_ids, ElementsAre(2, 4));
}

TEST(SnapTableReplayTest, AssignsNoIdAfterAMissingEvent) {
  scan::SnapTableReplay replay(cephfs::SnapTable{.version = 3, .last_snap = 2, .snapshots = {{2, {2, 1}}}});
  for (const auto& event :
       {prepare_creation(6), commit_previous_event(7), prepare_removal(8, 2), commit_previous_event(9)})
    replay.apply_event(event);
  EXPECT_THAT(replay.get_snapshots(), IsEmpty());
  EXPECT_FALSE(replay.make_report(true).is_complete);
  EXPECT_THAT(replay.make_report(true).released_ids, ElementsAre(2));
}

TEST(SnapTableReplayTest, KeepsTheNameOfACommittedCreationAfterAMissingEvent) {
  scan::SnapTableReplay replay(cephfs::SnapTable{.version = 3});
  for (const auto& event : {prepare_creation(6), commit_previous_event(7), prepare_creation(8)})
    replay.apply_event(event);
  const evidence::SnapTableReport report = replay.make_report(true);
  EXPECT_THAT(report.unnumbered_snapshots, ElementsAre(::testing::Field(&cephfs::SnapInfo::name, "s")));
  EXPECT_EQ(report.replayed_version, 8);
}

TEST(SnapTableReplayTest, AssignsNoIdFromALastSnapThatNoTransactionConfirms) {
  for (const cephfs::SnapId last_snap : {4, 7, 262}) {
    scan::SnapTableReplay replay(cephfs::SnapTable{.version = 11, .last_snap = last_snap, .last_created = 6});
    for (const auto& event : {prepare_creation(12), commit_previous_event(13)}) replay.apply_event(event);
    EXPECT_THAT(replay.get_snapshots(), IsEmpty()) << last_snap;
    EXPECT_FALSE(replay.make_report(true).is_complete) << last_snap;
    EXPECT_EQ(replay.make_report(true).unnumbered_snapshots.size(), 1) << last_snap;
  }
}

TEST(SnapTableReplayTest, PendingTransactionConfirmsLastSnap) {
  for (const cephfs::SnapTable& table :
       {cephfs::SnapTable{.version = 4, .last_snap = 3, .pending_update = {{4, {3, 1}}}},
        cephfs::SnapTable{.version = 4, .last_snap = 3, .pending_destroy = {{4, {2, 3}}}}}) {
    scan::SnapTableReplay replay(table);
    for (const auto& event : {prepare_creation(5), commit_previous_event(6)}) replay.apply_event(event);
    EXPECT_THAT(replay.get_snapshots(), ElementsAre(Key(4)));
  }
}

TEST(SnapTableReplayTest, TableThatEndsWithARollbackIsComplete) {
  const scan::SnapTableReplay replay(cephfs::SnapTable{.version = 3, .last_snap = 2});
  EXPECT_TRUE(replay.make_report(true).is_complete);
}

// /a has snapshot 2.
class SnapshotFindingTest : public SnapshotFixture {
 protected:
  void SetUp() override {
    create_snapshot("a");
    FindingTest::SetUp();
  }

  // Stores a later copy of a dentry as /a/moved, from snapshot 3 on.
  void link_after_snapshot(InodeNumber source_parent, const std::string& name) {
    cephfs::Dentry dentry = fs.read_dentry(source_parent, name);
    dentry.first = 3;
    dentry.store.oldest_snap = 2;
    dentry.store.old_inodes[2] = {2, dentry.store.inode};
    dentry.store.inode.version += 100;
    fs.write_dentry(directory_a, "moved", dentry);
  }
};

// Rank 1 has /c, whose snapshot 3 the table has only prepared.
class PreparedSnapshotTest : public SnapshotFindingTest {
 protected:
  void SetUp() override {
    SnapshotFindingTest::SetUp();
    table.last_snap = 3;
    table.pending_update[7] = {.id = 3, .inode = directory_c, .name = "prepared"};
    write_table();
    write_intact_journal({});
    fs.write_log(cephfs::get_journal_inode(1), {cephfs::encode_journal_event({cephfs::UpdateEvent{}})});
  }
};

TEST_F(PreparedSnapshotTest, IsRestoredIfAnotherRankHasLostItsJournal) {
  fs.write_object({.object = {kMetadataPool, "", "201.00000000"}, .remove = true});
  EXPECT_THAT(fs.recover().list_codes(directory_c), Contains("snapshot-restored"));
}

TEST_F(PreparedSnapshotTest, IsRolledBackIfAllJournalsAreComplete) {
  EXPECT_THAT(fs.recover().list_codes(directory_c), Not(Contains("snapshot-restored")));
}

// Only a lost journal entry could have had a dentry for /c in the snapshot.
TEST_F(SnapshotFindingTest, LossBelowADirectoryThatWasMovedInMakesTheSnapshotOnlyUncertain) {
  fs.add_file(directory_c, "empty", "");
  link_after_snapshot(kRoot, "c");
  fs.remove_dentry(kRoot, "c");
  fs.write_object({.object = get_dirfrag(directory_c), .remove = true});
  fs.write_journal({});
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(directory_a), Not(Contains("snapshot-incomplete")));
  EXPECT_THAT(outcome.list_codes(directory_a), Contains("snapshot-uncertain"));
  EXPECT_THAT(outcome.list_codes(directory_c), Not(Contains("snapshot-entries-lost")));
  EXPECT_THAT(outcome.list_codes(directory_c), Contains("snapshot-entry-inferred"));
}

// /a/new is in the snapshot, and the journal has lost entries.
class UnstoredDirfragTest : public SnapshotFindingTest {
 protected:
  void recover_directory(bool has_object, uint32_t lump_state) {
    directory = fs.add_directory(directory_a, "new");
    fs.recover();
    fs.write_object({.object = get_dirfrag(directory), .remove = true});
    if (has_object) fs.write_backtrace(kMetadataPool, directory, {{directory_a, "new", kInitialVersion}});
    cephfs::MetaBlob metablob;
    metablob.add_lump({directory}).state |= lump_state;
    fs.write_journal(metablob);
    recover_and_verify();
  }

  void expect_lost_entries() {
    EXPECT_THAT(outcome.list_codes(directory), Contains("snapshot-entries-lost"));
    EXPECT_THAT(outcome.list_codes(directory_a), Contains("snapshot-incomplete"));
  }

  InodeNumber directory = 0;
};

TEST_F(UnstoredDirfragTest, JournaledDirectoryWithOnlyABacktraceMakesTheSnapshotUncertain) {
  recover_directory(true, cephfs::kDirlumpComplete);
  EXPECT_THAT(outcome.list_codes(directory), Not(Contains("snapshot-entries-lost")));
  EXPECT_THAT(outcome.list_codes(directory), Contains("snapshot-entry-inferred"));
  EXPECT_THAT(outcome.list_codes(directory_a), Not(Contains("snapshot-incomplete")));
  EXPECT_THAT(outcome.list_codes(directory_a), Contains("snapshot-uncertain"));
}

TEST_F(UnstoredDirfragTest, PartlyJournaledDirectoryHasLostEntries) {
  recover_directory(true, 0);
  expect_lost_entries();
}

TEST_F(UnstoredDirfragTest, JournaledDirectoryWithoutAnObjectHasLostEntries) {
  recover_directory(false, cephfs::kDirlumpComplete);
  expect_lost_entries();
}

// /a is in the snapshot. The MDS has stored only the first leaf of its split.
class UnfinishedSplitTest : public SnapshotFindingTest {
 protected:
  void SetUp() override {
    SnapshotFindingTest::SetUp();
    fs.write_object({.object = get_dirfrag(directory_a, stored_leaf),
                     .omap_header = cephfs::encode_fnode({.version = 500})});
    fs.write_dentry(directory_a, "file", fs.read_dentry(directory_a, "file"), stored_leaf);
  }

  cephfs::MetaBlob make_split() const {
    cephfs::MetaBlob metablob;
    // /a has two entries.
    for (const uint32_t index : {0, 1})
      metablob.add_lump({directory_a, cephfs::Frag{}.get_child(index, 1)}).fnode.fragstat.file_count = 1;
    return metablob;
  }

  const cephfs::Frag stored_leaf = cephfs::Frag{}.get_child(
      cephfs::Frag{}.get_child(0, 1).contains(cephfs::hash_dentry_name(cephfs::kJenkinsDirHash, "file")) ? 0
                                                                                                         : 1,
      1);
};

TEST_F(UnfinishedSplitTest, LosesNoEntriesIfTheJournalHasTheSplit) {
  write_complete_journal(make_split());
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(directory_a), Contains("fragment-leftover"));
  EXPECT_THAT(outcome.list_codes(directory_a), Not(Contains("snapshot-entries-lost")));
}

TEST_F(UnfinishedSplitTest, RestoredDirfragWithFewerEntriesReplacesNoLeaf) {
  cephfs::MetaBlob metablob = make_split();
  metablob.add_lump({directory_a, stored_leaf}).fnode.fragstat.file_count = 2;
  write_complete_journal(metablob);
  EXPECT_THAT(fs.recover().list_codes(directory_a), Contains("snapshot-entries-lost"));
}

TEST_F(UnfinishedSplitTest, RestoredDirfragReplacesNoLeafAfterAnEntryHasChanged) {
  cephfs::MetaBlob metablob = make_split();
  metablob.add_lump({directory_a, stored_leaf}).fnode.fragstat.mtime = {1, 0};
  write_complete_journal(metablob);
  EXPECT_THAT(fs.recover().list_codes(directory_a), Contains("snapshot-entries-lost"));
}

TEST_F(UnfinishedSplitTest, LeftoverOfAnEarlierSplitReplacesNoLeaf) {
  write_complete_journal();
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(directory_a), Contains("snapshot-entries-lost"));
}

// The removal of a snapshot takes an id too, and raises `first` in the same way as its creation.
TEST_F(SnapshotFindingTest, UnknownIdWithoutClonesIsOnlyUncertain) {
  fs.edit_dentry(kRoot, "c", [](cephfs::Dentry& dentry) { dentry.first = 4; });
  fs.write_journal({});
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(kRoot), Not(Contains("snapshot-lost")));
  EXPECT_THAT(outcome.get_record(kRoot, Finding::kSnapshotUncertain).detail,
              ::testing::StartsWith("snapshot 3 "));
}

TEST_F(SnapshotFindingTest, CorruptDentryInALaterDirectoryLeavesTheSnapshotComplete) {
  fs.edit_dentry(directory_a, "b", [](cephfs::Dentry& dentry) { dentry.first = 3; });
  fs.write_object({.object = get_dirfrag(directory_b), .set_omap = {{"other_head", "corrupt"}}});
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(directory_b), Contains("dentry-corrupt"));
  EXPECT_THAT(outcome.list_codes(directory_a), Not(Contains("snapshot-incomplete")));
}

TEST_F(SnapshotFindingTest, LossBelowADirectoryWhoseStaleDentryIsInTheSnapshotMakesItIncomplete) {
  link_after_snapshot(directory_a, "b");
  fs.write_object({.object = get_dirfrag(directory_b), .remove = true});
  fs.write_journal({});
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/moved"), directory_b);
  EXPECT_THAT(outcome.list_codes(directory_a), Contains("snapshot-incomplete"));
}

TEST_F(SnapshotFindingTest, RemovalThatOnlyThePoolRecordsMakesOlderSnapshotsUncertain) {
  set_pool_snap_sequence(3);
  recover_and_verify();
  EXPECT_EQ(outcome.get_record(directory_a, Finding::kSnapshotUncertain).path, "/a/.snap/backup");
  EXPECT_GT(outcome.summary.last_snap_id, 3);
}

TEST_F(SnapshotFindingTest, RemovalThatTheTableRecordsCausesNoFinding) {
  table.last_snap = table.last_destroyed = 4;
  write_table();
  set_pool_snap_sequence(4);
  recover_and_verify();
  EXPECT_THAT(outcome.summary.finding_counts, IsEmpty());
  EXPECT_EQ(outcome.summary.last_snap_id, 4);
}

TEST_F(SnapshotFindingTest, ResetJournalMakesTheTableSkipIds) {
  fs.write_journal({});
  recover_and_verify();
  EXPECT_GE(outcome.summary.last_snap_id, 1 << 20);
}

TEST_F(SnapshotFindingTest, LostDirfragAffectsOnlyTheSnapshotsThatIncludeIt) {
  fs.write_object({.object = get_dirfrag(directory_c), .remove = true});
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(directory_a), IsEmpty());

  fs.write_object({.object = get_dirfrag(directory_b), .remove = true});
  recover_and_verify();
  EXPECT_EQ(outcome.get_record(directory_a, Finding::kSnapshotIncomplete).path, "/a/.snap/backup");
  EXPECT_EQ(outcome.get_record(directory_b, Finding::kSnapshotEntriesLost).path, "/a/b");
}

}  // namespace
}  // namespace nsrebuild::testing
