// A loss affects only the snapshots in which a path leads to the file.
#include "snapshot_fixture.h"

namespace nsrebuild::testing {
namespace {

// /c/linked has lost its data. A journal has added and removed its link /a/link, after or before snapshot 3
// of /a.
class SnapshotVisibilityTest : public SnapshotFixture, public ::testing::WithParamInterface<bool> {};

TEST_P(SnapshotVisibilityTest, FormerLinkAffectsOnlyTheSnapshotsInItsRange) {
  const bool has_link = GetParam();
  const InodeNumber inode = fs.add_file(directory_c, "linked");
  const cephfs::SnapInfo snapshot{.id = 3, .inode = directory_a, .name = "backup"};
  write_realm("a", {.sequence = 3, .snapshots = {{3, snapshot}}});
  table = {.last_snap = 3, .snapshots = {{3, snapshot}}, .last_created = 3};
  write_table();
  fs.recover();
  fs.write_object({.object = get_dirfrag(directory_a),
                   .set_omap = {{cephfs::format_dentry_key("link", has_link ? 3 : 2),
                                 cephfs::encode_dentry(cephfs::make_remote_dentry(inode, DT_REG))}}});
  cephfs::MetaBlob metablob;
  cephfs::Dirlump& lump = metablob.add_lump({directory_a});
  lump.remote_bits.push_back(
      {.name = "link", .version = 500, .inode = inode, .dentry_type = DT_REG, .dirty = true});
  lump.null_bits.push_back({.name = "link", .version = 501, .dirty = true});
  write_intact_journal(metablob);
  fs.write_object({.object = get_data_object(inode), .remove = true});
  EXPECT_EQ(fs.recover().list_codes(directory_a).contains("snapshot-incomplete"), has_link);
}

INSTANTIATE_TEST_SUITE_P(Links, SnapshotVisibilityTest, ::testing::Bool());

// /a/b has a remote dentry for snapshot 2 of /a, whose inode the MDS has purged. The parameter is its d_type.
class PurgedTargetTest : public SnapshotFixture, public ::testing::WithParamInterface<int> {
 protected:
  // With `first` above 2, /a/b was moved into /a after the snapshot.
  void write_history(cephfs::SnapId first) {
    create_snapshot("a");
    fs.edit_dentry(directory_a, "b", [&](cephfs::Dentry& dentry) { dentry.first = first; });
    fs.recover();
    fs.write_object({.object = get_dirfrag(directory_b),
                     .set_omap = {{cephfs::format_dentry_key("purged", 2),
                                   cephfs::encode_dentry(cephfs::make_remote_dentry(purged, GetParam()))}}});
  }

  const InodeNumber purged = fs.allocate_inode();
};

TEST_P(PurgedTargetTest, StaysPurgedIfNoSnapshotShowsItsDirectory) {
  write_history(3);
  outcome = fs.recover();
  EXPECT_FALSE(outcome.list_codes(purged).contains("deleted"));
  EXPECT_EQ(outcome.summary.object_change_count, 0);
}

TEST_P(PurgedTargetTest, IsRebuiltIfASnapshotShowsItsDirectory) {
  write_history(2);
  EXPECT_TRUE(fs.recover().list_codes(purged).contains("deleted"));
}

TEST_P(PurgedTargetTest, IsRebuiltIfALostJournalMayHaveHadAPathToIt) {
  write_history(3);
  fs.write_journal({});
  EXPECT_TRUE(fs.recover().list_codes(purged).contains("deleted"));
}

TEST_P(PurgedTargetTest, IsRebuiltIfALostDirfragMayHaveHadAPathToIt) {
  write_history(3);
  fs.write_object({.object = get_dirfrag(directory_c), .remove = true});
  EXPECT_TRUE(fs.recover().list_codes(purged).contains("deleted"));
}

INSTANTIATE_TEST_SUITE_P(Types, PurgedTargetTest, ::testing::Values(DT_DIR, DT_REG));

}  // namespace
}  // namespace nsrebuild::testing
