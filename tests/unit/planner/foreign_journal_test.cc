// A journal has a log segment that starts with the subtree map of another rank.
#include "journal_history_fixture.h"

namespace nsrebuild::testing {
namespace {

using ForeignJournalTest = JournalHistoryTest;

TEST_F(ForeignJournalTest, EntriesCountAsLostUntilTheRanksOwnSubtreeMap) {
  journals[0].push_back(cephfs::make_initial_event(1));
  journal_creation(directory_c, "foreign", 500);
  journals[0].push_back(cephfs::make_initial_event(0));
  const InodeNumber own = journal_creation(directory_b, "own", 500);
  recover_ranks();
  EXPECT_FALSE(tree.contains("/c/foreign"));
  EXPECT_EQ(find_inode("/a/b/own"), own);
  EXPECT_THAT(
      outcome.get_record(0, Finding::kJournalDamaged).detail,
      ::testing::StartsWith("rank 0: 2 entries salvaged, entries of rank 1 ignored, bytes 0x400000-"));
}

// The first subtree map of a new rank is empty.
TEST_F(ForeignJournalTest, SubtreeMapWithoutAnMdsdirIsTheRanksOwn) {
  journals[0].push_back({cephfs::SubtreeMapEvent{}});
  const InodeNumber own = journal_creation(directory_b, "own", 500);
  recover_ranks();
  EXPECT_EQ(find_inode("/a/b/own"), own);
  EXPECT_FALSE(outcome.list_codes(0).contains("journal-damaged"));
}

}  // namespace
}  // namespace nsrebuild::testing
