// A subset of the simulation campaign. `nsrebuild-lab simulate --seeds 10000` runs all of it.
#include <gmock/gmock.h>

#include <thread>

#include "lab/simulation/histogram_workload.h"
#include "lab/simulation/recovery_workload.h"
#include "lab/simulation/sequence/sequence.h"

namespace nsrebuild::lab {
namespace {

using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t kSeedCount = 500;

CampaignResult run_seeds(const auto& workload) {
  return run_campaign(workload, 1, kSeedCount, std::clamp(std::thread::hardware_concurrency(), 1U, 8U));
}

void expect_violation(Defect defect, const std::string& message) {
  EXPECT_THAT(run_seeds(make_recovery_workload_factory(defect)).violations,
              Contains(testing::Pair(testing::_, Contains(HasSubstr(message)))));
}

TEST(SimulationTest, EngineCountsEachRecordOnceUnderFaults) {
  const CampaignResult campaign = run_seeds([](uint64_t) { return std::make_unique<HistogramWorkload>(); });
  EXPECT_THAT(campaign.violations, IsEmpty());
  EXPECT_THAT(campaign.fault_counts, Each(testing::Gt(0)));
}

TEST(SimulationTest, RecoveryUnderFaultsEqualsTheFaultFreeRun) {
  const CampaignResult campaign = run_seeds(make_recovery_workload_factory());
  EXPECT_THAT(campaign.violations, IsEmpty());
  EXPECT_THAT(campaign.fault_counts, Each(testing::Gt(0)));
}

TEST(SimulationTest, SeedDeterminesTheSchedule) {
  const WorkloadFactory factory = make_recovery_workload_factory();
  const auto get_digest = [&](uint64_t seed) { return run_scenario(*factory(seed), seed).schedule_digest; };
  for (uint64_t seed = 1; seed <= 10; ++seed) EXPECT_EQ(get_digest(seed), get_digest(seed));
  EXPECT_NE(get_digest(1), get_digest(2));
}

TEST(SimulationTest, NoSequenceOfCommandsDestroysData) {
  const CampaignResult campaign = run_seeds(run_sequence);
  EXPECT_THAT(campaign.violations, IsEmpty());
  EXPECT_THAT(campaign.fault_counts, Each(testing::Gt(0)));
  for (const char* event :
       {"plan --restart succeeded", "publish succeeded", "publish --subtree succeeded",
        "publish --keep-offline succeeded", "recover --restart succeeded", "undo succeeded",
        "cleanup succeeded", "mount create acknowledged", "mount unlink acknowledged",
        "mount rename acknowledged", "mount write acknowledged", "mount truncate acknowledged",
        "mount setattr acknowledged", "mount operation interrupted", "MDS started on an incomplete repair",
        "file injected from outside"}) {
    EXPECT_THAT(campaign.event_counts, Contains(testing::Pair(event, testing::Ge(20))));
  }
}

TEST(SimulationTest, NoEventBetweenCommandsDestroysData) {
  const CampaignResult campaign = run_seeds(run_operator_sequence);
  EXPECT_THAT(campaign.violations, IsEmpty());
  for (const char* event :
       {"MDS map recreated", "MDS started read-only", "plan --state-pool succeeded", "MDS stopped cleanly",
        "MDS stopped by the interlock", "blocklist cleared", "journal replayed",
        "MDS started after a killed undo", "MDS started after a killed replacement",
        "cleanup started during a scan", "recover --restart --keep-offline --infer-owners succeeded"}) {
    EXPECT_THAT(campaign.event_counts, Contains(testing::Pair(event, testing::Ge(10))));
  }
}

TEST(SimulationTest, SeedDeterminesTheSequence) {
  for (uint64_t seed = 1; seed <= 40; ++seed)
    EXPECT_EQ(run_sequence(seed).schedule_digest, run_sequence(seed).schedule_digest) << seed;
}

TEST(SimulationTest, CatchesUnguardedPublication) {
  expect_violation(Defect::kUnguardedPublication, "changed while the MDS was serving");
}

TEST(SimulationTest, CatchesAnUnguardedLease) {
  EXPECT_THAT(run_seeds(make_recovery_workload_factory(Defect::kUnguardedLease)).violations,
              testing::Not(IsEmpty()));
}

TEST(SimulationTest, CatchesDoubleCounting) {
  expect_violation(Defect::kDoubleCounting, "scan totals differ");
}

TEST(SimulationTest, CatchesPublicationBeforeAudit) {
  expect_violation(Defect::kVolatileAudit, "before the audit log was durable");
}

}  // namespace
}  // namespace nsrebuild::lab
