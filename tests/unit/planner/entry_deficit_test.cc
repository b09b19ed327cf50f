// A count that exceeds a directory's entries shows a loss only if no lost journal entry can explain it.
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

using plan::LossKind;
using ::testing::Contains;
using ::testing::Not;

class EntryDeficitTest : public FindingTest {
 protected:
  void lose_journal() { fs.write_log(cephfs::get_journal_inode(0), {"not an event"}); }
  void remove_object(const store::ObjectId& object) { fs.write_object({.object = object, .remove = true}); }
  uint64_t count_losses(LossKind kind) { return outcome.summary.losses[kind].total.count; }

  // Leaves /a/b as its purge does, with its dentry still stored.
  void purge_directory_b() {
    remove_object(get_dirfrag(directory_b));
    remove_object(get_data_object(nested));
  }
};

TEST_F(EntryDeficitTest, DirectoryThatALostJournalMayHaveDeletedHasNoMissingEntries) {
  purge_directory_b();
  lose_journal();
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(directory_b), Not(Contains("entries-missing")));
  EXPECT_THAT(outcome.list_codes(directory_b), Contains("entries-uncertain"));
  EXPECT_EQ(count_losses(LossKind::kMissing), 0);
  EXPECT_EQ(count_losses(LossKind::kUncertainEntries), 1);
}

TEST_F(EntryDeficitTest, DirectoryBelowADeletedOneHasNoMissingEntries) {
  purge_directory_b();
  cephfs::FullBit bit = make_full_bit(kRoot, "a", cephfs::format_stray_dentry_name(directory_a), 500);
  bit.store.inode.nlink = 0;
  cephfs::MetaBlob metablob;
  metablob.add_lump({kStray}).full_bits.push_back(bit);
  fs.write_journal(metablob);
  recover_and_verify();
  ASSERT_EQ(find_inode(format_lost_path("deleted", directory_a, "a") + "/b"), directory_b);
  EXPECT_THAT(outcome.list_codes(directory_b), Not(Contains("entries-missing")));
  EXPECT_EQ(count_losses(LossKind::kMissing) + count_losses(LossKind::kUncertainEntries), 0);
}

TEST_F(EntryDeficitTest, EntriesAreMissingOnlyIfRenamesCannotExplainThem) {
  for (const int link_count : {0, 1}) {
    const InodeNumber source = fs.add_directory(directory_a, fmt::format("source{}", link_count));
    const InodeNumber renamed = fs.add_file(source, "renamed");
    fs.add_file(source, "kept");
    if (link_count > 0) fs.add_link(source, "link", file);
    fs.recover();
    fs.write_backtrace(kDataPool, renamed,
                       {{directory_c, fmt::format("renamed{}", link_count), 5000}, {kRoot, "c", 1}});
    remove_object(get_dirfrag(source));
    lose_journal();
    recover_and_verify();
    EXPECT_EQ(outcome.list_codes(source).contains("entries-missing"), link_count > 0);
    EXPECT_EQ(outcome.list_codes(source).contains("entries-uncertain"), link_count == 0);
  }
}

TEST_F(EntryDeficitTest, JournaledFnodeRevealsTheEntriesOfALostPartOfTheJournal) {
  cephfs::MetaBlob metablob;
  cephfs::Fnode& fnode = metablob.add_lump({directory_b}).fnode =
      cephfs::decode_fnode(fs.read_object(get_dirfrag(directory_b)).omap_header);
  fnode.version += 10;
  fnode.fragstat.file_count += 3;
  fnode.fragstat.mtime = {4000, 0};
  fs.write_journal(metablob);
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(directory_b), Contains("entries-missing"));
  EXPECT_EQ(count_losses(LossKind::kMissing), 3);
}

TEST_F(EntryDeficitTest, FileWithUncertainDataIsCountedUnlessItWasPurged) {
  remove_object(get_data_object(file));
  remove_object(get_data_object(nested));
  fs.write_object({.object = get_data_object(file, 1), .replace_data = "tail"});
  lose_journal();
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(nested), Contains("deleted"));
  EXPECT_EQ(count_losses(LossKind::kUncertainData), 1);
}

}  // namespace
}  // namespace nsrebuild::testing
