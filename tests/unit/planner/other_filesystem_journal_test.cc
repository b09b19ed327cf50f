// A journal is refused only if both its pools and its birth times contradict the filesystem.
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
};

TEST_F(OtherFilesystemJournalTest, OtherPoolAndOtherBtimeAreRefused) {
  journal_file(kOtherPool, true);
  EXPECT_THAT([&] { recover_ranks(); },
              ::testing::ThrowsMessage<Error>(::testing::HasSubstr("is that of another filesystem")));
}

TEST_F(OtherFilesystemJournalTest, RemovedPoolIsAccepted) {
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
