// The snap table, snapshot ids and removed snapshots.
#include "finding_fixture.h"
#include "scan/snap_table_replay.h"

namespace nsrebuild::testing {
namespace {

using cephfs::SnapMutation;
using cephfs::TableOperation;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Key;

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
  const merge::SnapTableReport report = replay.make_report(true);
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

// /a has snapshot 2.
class SnapshotFindingTest : public FindingTest {
 protected:
  void SetUp() override {
    const cephfs::SnapInfo snapshot{.id = 2, .inode = directory_a, .name = "backup"};
    fs.edit_dentry(kRoot, "a", [&](cephfs::Dentry& dentry) {
      dentry.store.snap_blob = cephfs::encode_snap_realm({.sequence = 2, .snapshots = {{2, snapshot}}});
    });
    table = {.last_snap = 2, .snapshots = {{2, snapshot}}, .last_created = 2};
    write_table();
    FindingTest::SetUp();
  }

  void write_table() {
    fs.write_object({.object = {kMetadataPool, "", cephfs::kSnapTableObjectName},
                     .replace_data = cephfs::encode_snap_table(table)});
  }

  // As after a removal that no OSD map lists any more.
  void set_pool_snap_sequence(uint64_t sequence) {
    fs.get_cluster().update_state([&](lab::MemoryClusterState& state) {
      for (store::PoolInfo& pool : state.pools) pool.snap_seq = pool.id == kDataPool ? sequence : 0;
    });
  }

  cephfs::SnapTable table;
};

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
