#include "cli/verdict.h"

#include <gtest/gtest.h>

#include "cli/wrapped_list.h"

namespace nsrebuild::cli {
namespace {

using enum audit::Finding;

plan::PlanSummary make_summary(FindingCounts counts, FindingCounts replay_counts = {}) {
  return {.finding_counts = std::move(counts),
          .assessment = plan::Assessment{std::move(replay_counts)},
          .unreplayable_ranks = std::vector<uint32_t>{}};
}

TEST(VerdictTest, OnlyFindingsBeyondReplayCount) {
  EXPECT_EQ(get_verdict(make_summary({{kAttributesLost, 2}}, {{kAttributesLost, 2}})), Verdict::kNoDamage);
  EXPECT_EQ(get_verdict(make_summary({{kAttributesLost, 3}}, {{kAttributesLost, 2}})), Verdict::kDamaged);
  EXPECT_EQ(get_verdict(make_summary({{kBacktraceCorrupt, 1}})), Verdict::kRepairable);
}

TEST(VerdictTest, DoubtsAloneAreNoDamageAndAreNamed) {
  EXPECT_EQ(format_verdict(make_summary({{kJournalTorn, 1}})),
            "No damage, with one doubt: the last entry of a journal is torn, as a crash can leave it.");
  EXPECT_EQ(format_verdict(make_summary({{kDataUncertain, 1}}, {{kDataUncertain, 1}})),
            "No damage, with one doubt: 1 file has zeros where data was either never written or lost.");
  EXPECT_EQ(format_verdict(make_summary({{kJournalTorn, 1}, {kDataUncertain, 2}}, {{kDataUncertain, 2}})),
            "No damage, with two doubts: the last entry of a journal is torn, as a crash can leave it; "
            "2 files have zeros where data was either never written or lost.");
  EXPECT_EQ(get_verdict(make_summary({{kBacktraceStale, 1}})), Verdict::kNoDamage);
  EXPECT_EQ(get_verdict(make_summary({{kSnapshotUncertain, 1}})), Verdict::kDataUncertain);
  EXPECT_EQ(get_verdict(make_summary({{kDataUncertain, 1}, {kDataMissing, 1}})), Verdict::kDamaged);
}

TEST(VerdictTest, PlanOfAnEarlierReleaseHasNone) { EXPECT_EQ(get_verdict({}), Verdict::kUnknown); }

TEST(VerdictTest, NoDamageNeedsTheCheckOfTheJournals) {
  plan::PlanSummary summary = make_summary({});
  summary.unreplayable_ranks = {1};
  EXPECT_EQ(get_verdict(summary), Verdict::kRepairable);
  summary.unreplayable_ranks.reset();
  EXPECT_EQ(get_verdict(summary), Verdict::kUnknown);
}

TEST(WrappedListTest, CountsTheItemsBeyondItsLines) {
  const std::string item(60, 'x');
  EXPECT_EQ(format_wrapped_list("Paths:", std::vector(4, item), {.line_count = 2, .total_count = 9}),
            "Paths: " + item + ",\n    " + item + ", and 7 more\n");
}

}  // namespace
}  // namespace nsrebuild::cli
