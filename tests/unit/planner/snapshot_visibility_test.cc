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

}  // namespace
}  // namespace nsrebuild::testing
