// A journal is refused only if two of its pools, birth times, data and names contradict the filesystem.
#include "journal_history_fixture.h"

namespace nsrebuild::testing {
namespace {

constexpr int64_t kOtherPool = 99;

class OtherFilesystemJournalTest : public JournalHistoryTest {
 protected:
  // Journals a copy of /a/file with a layout in `pool`.
  void journal_file(int64_t pool, bool has_other_btime) {
    cephfs::FullBit bit = make_full_bit(directory_a, "file", "file", 500);
    bit.store.inode.layout.pool = pool;
    if (has_other_btime) ++bit.store.inode.btime.seconds;
    journal_change(directory_a, 500).full_bits = {bit};
  }

  // Journals a copy of /c, which has no layout, with another btime.
  cephfs::FullBit& journal_directory(const std::string& name) {
    cephfs::FullBit bit = make_full_bit(kRoot, "c", name, 500);
    fs.edit_dentry(kRoot, "c", [](cephfs::Dentry& dentry) { dentry.store.inode.btime = {900, 0}; });
    return journal_change(kRoot, 500).full_bits.emplace_back(bit);
  }

  void expect_refusal() {
    EXPECT_THAT([&] { recover_ranks(); },
                ::testing::ThrowsMessage<Error>(::testing::HasSubstr("is that of another filesystem")));
  }
};

TEST_F(OtherFilesystemJournalTest, OtherPoolAndOtherBtimeAreRefused) {
  fs.write_object({.object = get_data_object(file), .replace_data = ""});
  journal_file(kOtherPool, true);
  expect_refusal();
}

TEST_F(OtherFilesystemJournalTest, OtherPoolAndDataInADataPoolAreRefused) {
  journal_file(kOtherPool, false);
  fs.remove_dentry(directory_a, "file");
  expect_refusal();
}

TEST_F(OtherFilesystemJournalTest, OtherBtimeAndOtherNameAreRefusedWithoutALayout) {
  journal_directory("other");
  expect_refusal();
}

TEST_F(OtherFilesystemJournalTest, RenamedDirectoryWithAChangedBtimeIsAccepted) {
  journal_directory("renamed").state |= cephfs::kFullBitDirtyParent;
  recover_ranks();
  EXPECT_EQ(find_inode("/renamed"), directory_c);
}

TEST_F(OtherFilesystemJournalTest, DirectoryWithAChangedBtimeIsAccepted) {
  journal_directory("c");
  recover_ranks();
  EXPECT_EQ(find_inode("/c"), directory_c);
}

// The first data pool has only the backtrace of such a file.
TEST_F(OtherFilesystemJournalTest, RemovedPoolIsAccepted) {
  fs.write_object({.object = get_data_object(file), .replace_data = ""});
  journal_file(kOtherPool, false);
  recover_ranks();
  EXPECT_EQ(find_inode("/a/file"), file);
}

TEST_F(OtherFilesystemJournalTest, ChangedBtimeIsAccepted) {
  journal_file(kDataPool, true);
  recover_ranks();
  EXPECT_EQ(find_inode("/a/file"), file);
}

TEST_F(OtherFilesystemJournalTest, BothAreAcceptedIfAnotherFileIsInADataPool) {
  journal_file(kOtherPool, true);
  const InodeNumber created = journal_creation(directory_c, "new", 500);
  recover_ranks();
  EXPECT_EQ(find_inode("/c/new"), created);
}

}  // namespace
}  // namespace nsrebuild::testing
