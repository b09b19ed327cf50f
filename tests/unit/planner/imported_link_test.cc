// /a/file has the hard link /c/link, which rank 0 has journaled as a clean dentry in an import.
#include "journal_history_fixture.h"

namespace nsrebuild::testing {
namespace {

class ImportedLinkTest : public JournalHistoryTest {
 protected:
  void journal_import(int32_t link_count) {
    fs.edit_dentry(directory_a, "file",
                   [&](cephfs::Dentry& dentry) { dentry.store.inode.nlink = link_count; });
    cephfs::MetaBlob metablob;
    cephfs::Dirlump& lump = metablob.add_lump({directory_c});
    lump.fnode = read_fnode(directory_c);
    lump.remote_bits = {{.name = "link", .inode = file, .dentry_type = DT_REG, .dirty = false}};
    journals[0] = {{cephfs::ImportStartEvent{.metablob = metablob}}};
  }

  void lose_dirfrag() { fs.write_object({.object = get_dirfrag(directory_c), .remove = true}); }
};

TEST_F(ImportedLinkTest, IsRestoredIfTheLinkCountIncludesIt) {
  journal_import(2);
  lose_dirfrag();
  recover_ranks();
  EXPECT_EQ(find_inode("/c/link"), file);
  EXPECT_EQ(outcome.list_codes(file), Codes{"link-restored"});
}

TEST_F(ImportedLinkTest, IsRestoredIfTheLinkCountIsLost) {
  journal_import(2);
  lose_dirfrag();
  fs.remove_dentry(directory_a, "file");
  recover_ranks();
  EXPECT_EQ(find_inode("/a/file"), file);
  EXPECT_TRUE(tree.contains("/c/link"));
  EXPECT_THAT(outcome.list_codes(file), ::testing::IsSupersetOf({"attributes-lost", "link-restored"}));
}

TEST_F(ImportedLinkTest, StaysRemovedIfTheLinkCountExcludesIt) {
  journal_import(1);
  lose_dirfrag();
  recover_ranks();
  EXPECT_FALSE(tree.contains("/c/link"));
}

TEST_F(ImportedLinkTest, StaysRenamedIfTheNewNameIsStored) {
  fs.add_link(directory_b, "renamed", file);
  journal_import(2);
  lose_dirfrag();
  recover_ranks();
  EXPECT_FALSE(tree.contains("/c/link"));
  EXPECT_EQ(find_inode("/a/b/renamed"), file);
}

TEST_F(ImportedLinkTest, IsRestoredIfAJournalHasRemovedTheOtherStoredName) {
  fs.add_link(directory_b, "former", file);
  journal_import(2);
  journal_change(directory_b, 500).null_bits = {{.name = "former", .version = 500}};
  lose_dirfrag();
  recover_ranks();
  EXPECT_EQ(find_inode("/c/link"), file);
  EXPECT_FALSE(tree.contains("/a/b/former"));
}

TEST_F(ImportedLinkTest, StaysRemovedIfALaterDirfragLacksIt) {
  journal_import(2);
  set_fnode_version(directory_c, read_fnode(directory_c).version + 2);
  recover_ranks();
  EXPECT_FALSE(tree.contains("/c/link"));
  EXPECT_THAT(outcome.list_codes(file), ::testing::Contains("link-count"));
}

}  // namespace
}  // namespace nsrebuild::testing
