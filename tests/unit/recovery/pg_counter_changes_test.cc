#include "recovery/pg_counter_changes.h"

#include <gmock/gmock.h>

namespace nsrebuild::recovery {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr uint32_t kPgCount = 6;

// PG 0 is unchanged. The others are written, extended, repaired, marked lost, and without an answer.
const store::PoolCounters kCurrent{{{0, {}},
                                    {1, {.write_count = 1}},
                                    {2, {.object_count = 1}},
                                    {3, {.repair_count = 1}},
                                    {4, {.is_uncertain = true}}}};

store::PoolCounters make_recorded_counters(bool is_current) {
  store::PoolCounters counters{.is_current = is_current};
  for (uint32_t index = 0; index < kPgCount; ++index) counters.pgs[index];
  return counters;
}

TEST(PgCounterChangesTest, EachChangeCountsOnceAndUncertainPgsAlways) {
  store::PoolCounters recorded = make_recorded_counters(true);
  EXPECT_THAT(update_counters(recorded, kCurrent, kPgCount, CounterScope::kAllChanges).pg_indexes,
              ElementsAre(1, 2, 3, 4, 5));
  EXPECT_THAT(update_counters(recorded, kCurrent, kPgCount, CounterScope::kAllChanges).pg_indexes,
              ElementsAre(4, 5));
}

TEST(PgCounterChangesTest, WriteCountsAreIgnoredOnlyIfTheRecordedOnesMayLag) {
  for (const bool is_current : {false, true}) {
    store::PoolCounters recorded = make_recorded_counters(is_current);
    EXPECT_EQ(update_counters(recorded, kCurrent, kPgCount, CounterScope::kAllButLaggingWrites)
                  .pg_indexes.contains(1),
              is_current);
  }
}

TEST(PgCounterChangesTest, ReopeningSelectsLossesAndRepairsAndLeavesWritesToALaterRequest) {
  store::PoolCounters recorded = make_recorded_counters(true);
  const CounterChanges changes =
      update_counters(recorded, kCurrent, kPgCount, CounterScope::kLossesAndRepairs);
  EXPECT_THAT(changes.pg_indexes, ElementsAre(3, 4));
  EXPECT_TRUE(changes.may_hide_loss);
  EXPECT_THAT(update_counters(recorded, kCurrent, kPgCount, CounterScope::kLossesAndRepairs).pg_indexes,
              IsEmpty());
  EXPECT_THAT(update_counters(recorded, kCurrent, kPgCount, CounterScope::kAllChanges).pg_indexes,
              ElementsAre(1, 2, 4, 5));
}

}  // namespace
}  // namespace nsrebuild::recovery
