// The subtrees and the times that a damaged journal covered.
#include "journal_history_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class UncertainSubtreeTest : public JournalHistoryTest {
 protected:
  using Subtrees = std::map<cephfs::DirfragId, std::vector<cephfs::DirfragId>>;

  void journal_subtree_map(cephfs::Rank rank, Subtrees subtrees, uint32_t seconds = 1000) {
    subtrees.try_emplace({cephfs::get_mdsdir_inode(rank)});
    journals[rank].push_back({cephfs::SubtreeMapEvent{
        .stamp = {seconds, 0}, .subtrees = std::move(subtrees), .event_sequence = 1}});
  }

  // An erased entry counts as lost.
  void journal_lost_entry(cephfs::Rank rank) { journals[rank].push_back({cephfs::NoOpEvent{}}); }

  void journal_import(cephfs::Rank rank, InodeNumber directory, bool is_successful) {
    journals[rank].push_back({cephfs::ImportStartEvent{.base = {directory}}});
    journals[rank].push_back({cephfs::ImportFinishEvent{.base = {directory}, .success = is_successful}});
  }

  void pin_directory(InodeNumber parent, const std::string& name, int32_t rank) {
    fs.edit_dentry(parent, name, [&](cephfs::Dentry& dentry) { dentry.store.inode.export_pin = rank; });
  }

  // Returns, for example, "/a: 1, 2 except /a/b".
  std::vector<std::string> recover_subtrees() {
    for (const auto& [rank, events] : journals) {
      fs.write_object({.object = {kMetadataPool, "", cephfs::format_journal_pointer_object_name(rank)},
                       .replace_data = cephfs::encode_journal_pointer({cephfs::get_journal_inode(rank)})});
    }
    recover_ranks();
    std::vector<std::string> lines;
    for (const auto& [path, changes] : outcome.summary.assessment.value().subtrees) {
      lines.push_back(fmt::format("{}: {}{}", path, fmt::join(changes.ranks, ", "),
                                  changes.is_partial ? " in part" : ""));
      for (const rules::IntactSubtree& subtree : changes.intact_subtrees)
        lines.back() += " except " + subtree.path;
    }
    EXPECT_EQ(outcome.summary.finding_counts[Finding::kSubtreeUncertain], lines.size());
    return lines;
  }

  uint32_t get_start_seconds(InodeNumber directory) const {
    return outcome.get_record(directory, Finding::kSubtreeUncertain).lost_changes.value().start_seconds;
  }
};

TEST_F(UncertainSubtreeTest, CompleteJournalsLeaveNone) {
  journal_subtree_map(0, {{{kRoot}, {{directory_a}}}});
  journal_subtree_map(1, {{{directory_a}, {}}});
  EXPECT_THAT(recover_subtrees(), IsEmpty());
}

TEST_F(UncertainSubtreeTest, BoundThatNoCompleteJournalClaimsIsUncertain) {
  journal_subtree_map(0, {{{kRoot}, {{directory_a}, {directory_c}}}});
  journal_lost_entry(1);
  journal_subtree_map(2, {{{directory_b}, {}}, {{directory_c}, {}}});
  EXPECT_THAT(recover_subtrees(), ElementsAre("/a: 1 except /a/b"));
  EXPECT_EQ(outcome.get_record(directory_a, Finding::kSubtreeUncertain).path, "/a");
}

TEST_F(UncertainSubtreeTest, RootIsUncertainWithoutTheJournalOfRankZero) {
  journal_lost_entry(0);
  journal_subtree_map(1, {{{directory_a}, {{directory_b}}}});
  EXPECT_THAT(recover_subtrees(), ElementsAre("/: 0 except /a", "/a/b: 0"));
}

TEST_F(UncertainSubtreeTest, ExportsAndImportsAfterTheSubtreeMapCount) {
  journal_subtree_map(0, {{{kRoot}, {{directory_c}}}});
  journals[0].push_back({cephfs::ExportEvent{.base = {directory_a}, .bounds = {{directory_b}}}});
  journal_import(0, directory_c, true);
  journal_lost_entry(1);
  EXPECT_THAT(recover_subtrees(), ElementsAre("/a: 1 except /a/b"));
}

TEST_F(UncertainSubtreeTest, FailedImportLeavesTheSubtreeUncertain) {
  journal_subtree_map(0, {{{kRoot}, {{directory_c}}}});
  journal_import(0, directory_c, false);
  journal_lost_entry(1);
  EXPECT_THAT(recover_subtrees(), ElementsAre("/c: 1"));
}

TEST_F(UncertainSubtreeTest, PinsTellDamagedRanksApart) {
  pin_directory(directory_a, "b", 2);
  journal_subtree_map(0, {{{kRoot}, {{directory_a}}}});
  journal_lost_entry(1);
  journal_lost_entry(2);
  EXPECT_THAT(recover_subtrees(), ElementsAre("/a: 1, 2", "/a/b: 2"));
}

TEST_F(UncertainSubtreeTest, PinWithoutAnExportHasNoEffect) {
  pin_directory(kRoot, "c", 1);
  journal_subtree_map(0, {{{kRoot}, {}}});
  journal_lost_entry(1);
  EXPECT_THAT(recover_subtrees(), IsEmpty());
}

TEST_F(UncertainSubtreeTest, SplitOfAnImportedDirfragLeavesItIntact) {
  const cephfs::Frag first = cephfs::Frag{}.get_child(0, 1);
  const cephfs::Frag second = cephfs::Frag{}.get_child(1, 1);
  journal_subtree_map(0, {{{kRoot}, {{directory_a}, {directory_c}}}});
  journal_lost_entry(1);
  journal_subtree_map(2,
                      {{{directory_a, first}, {}}, {{directory_a, second}, {}}, {{directory_c, first}, {}}});
  EXPECT_THAT(recover_subtrees(), ElementsAre("/c: 1 in part"));
}

TEST_F(UncertainSubtreeTest, StartIsTheLastEventBeforeTheGap) {
  journal_subtree_map(0, {{{kRoot}, {}}}, 1000);
  journal_subtree_map(0, {{{kRoot}, {}}}, 2000);
  journal_lost_entry(0);
  journal_subtree_map(0, {{{kRoot}, {}}}, 3000);
  recover_ranks();
  EXPECT_EQ(get_start_seconds(kRoot), 2000);
  EXPECT_EQ(outcome.get_record(kRoot, Finding::kSubtreeUncertain).detail,
            "rank 0: changes since 1970-01-01 00:33:20 UTC");
}

TEST_F(UncertainSubtreeTest, StartIsTheNewestStoredDirectoryIfTheFirstEntryIsLost) {
  fs.edit_dentry(kRoot, "c", [](cephfs::Dentry& dentry) { dentry.store.inode.btime = {1'500'000'000, 0}; });
  journal_lost_entry(0);
  journal_subtree_map(0, {{{kRoot}, {}}}, 1'600'000'000);
  recover_ranks();
  EXPECT_EQ(get_start_seconds(kRoot), 1'500'000'000);
}

}  // namespace
}  // namespace nsrebuild::testing
