// A subset of the simulation campaign. `nsrebuild-lab simulate --seeds 10000` runs all of it.
#include <gmock/gmock.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "../publish/hooked_store.h"
#include "lab/simulation/histogram_workload.h"
#include "lab/simulation/recovery_workload.h"
#include "lab/simulation/sequence/sequence.h"

namespace nsrebuild::lab {
namespace {

using ::testing::Contains;
using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr uint64_t kSeedCount = 500;
constexpr uint64_t kLateWriteSeedCount = 5;
constexpr uint64_t kFilesystemCount = 8;

CampaignResult run_seeds(const auto& workload) {
  return run_campaign(workload, 1, kSeedCount, std::clamp(std::thread::hardware_concurrency(), 1U, 8U));
}

void expect_violation(Defect defect, const std::string& message) {
  EXPECT_THAT(run_seeds(make_recovery_workload_factory(defect)).violations,
              Contains(::testing::Pair(::testing::_, Contains(HasSubstr(message)))));
}

// A copy of every write arrives after the job has finished, as if each first attempt had timed out.
class LateWriteWorkload : public Workload {
 public:
  explicit LateWriteWorkload(Workload& workload) : workload_(workload), store_(workload.get_store()) {
    store_.after_write = [this](const store::WriteRequest& request) { requests_.push_back(request); };
  }

  store::ObjectStore& get_store() override { return store_; }
  void run_command(SimulatedNode& node, const engine::WorkerOptions& options) override {
    workload_.run_command(node, options);
  }
  void run_agent(SimulatedNode& node, const engine::WorkerOptions& options) override {
    workload_.run_agent(node, options);
  }
  bool is_sealed() override { return workload_.is_sealed(); }
  bool is_finished() override { return workload_.is_finished(); }
  void check_result() override {
    workload_.check_result();
    for (const store::WriteRequest& request : requests_) workload_.get_store().write_object(request);
  }
  void check_final_state() override { workload_.check_final_state(); }

 private:
  Workload& workload_;
  testing::HookedStore store_;
  std::vector<store::WriteRequest> requests_;
};

// Freezes the first publisher, as Fault::kFreeze does, before its first dentry write.
// The write is applied only if the scenario thaws the process and lets it run.
class FrozenPublisherWorkload : public Workload {
 public:
  explicit FrozenPublisherWorkload(Workload& workload) : workload_(workload), store_(workload.get_store()) {
    store_.before_write = [this](const store::WriteRequest& request) {
      const auto is_dentry = [](const auto& entry) { return entry.first.ends_with("_head"); };
      const bool is_filesystem_object = request.mtime_ns == 0;
      if (!is_filesystem_object || std::ranges::none_of(request.set_omap, is_dentry)) return;
      if (std::exchange(has_frozen_publisher_, true)) return;
      publisher_->freeze_node();
      publisher_->run_operation(0, {});  // Returns after the thaw, and throws after a crash.
      has_thawed_after_job_ = is_finished();
    };
  }

  store::ObjectStore& get_store() override { return store_; }
  void run_command(SimulatedNode& node, const engine::WorkerOptions& options) override {
    publisher_ = &node;
    workload_.run_command(node, options);
  }
  void run_agent(SimulatedNode& node, const engine::WorkerOptions& options) override {
    workload_.run_agent(node, options);
  }
  bool is_sealed() override { return workload_.is_sealed(); }
  bool is_finished() override { return workload_.is_finished(); }
  void check_result() override { workload_.check_result(); }
  void check_final_state() override { workload_.check_final_state(); }

  bool has_thawed_after_job() const { return has_thawed_after_job_; }

 private:
  Workload& workload_;
  testing::HookedStore store_;
  SimulatedNode* publisher_ = nullptr;
  bool has_frozen_publisher_ = false;
  bool has_thawed_after_job_ = false;
};

// Returns the violations of each filesystem. Seed 0 runs one command at a time, and has no random faults.
std::vector<std::vector<std::string>> run_with_frozen_publisher(Defect defect) {
  const WorkloadFactory factory = make_recovery_workload_factory(defect);
  std::vector<std::vector<std::string>> violations;
  for (uint64_t index = 0; index < kFilesystemCount; ++index) {
    const std::unique_ptr<Workload> recovery = factory(index);
    FrozenPublisherWorkload workload(*recovery);
    EXPECT_THAT(run_scenario(workload, 0).violations, IsEmpty()) << index;
    EXPECT_TRUE(workload.has_thawed_after_job()) << index;
    violations.push_back(recovery->get_violations());
  }
  return violations;
}

// Returns the violations of each filesystem. Seed 0 has no random faults.
std::vector<std::vector<std::string>> run_with_late_writes(Defect defect, uint64_t seed) {
  const WorkloadFactory factory = make_recovery_workload_factory(defect);
  std::vector<std::vector<std::string>> violations;
  for (uint64_t index = 0; index < kFilesystemCount; ++index) {
    const std::unique_ptr<Workload> recovery = factory(index);
    LateWriteWorkload workload(*recovery);
    EXPECT_THAT(run_scenario(workload, seed).violations, IsEmpty());
    violations.push_back(recovery->get_violations());
  }
  return violations;
}

TEST(SimulationTest, EngineCountsEachRecordOnceUnderFaults) {
  const CampaignResult campaign = run_seeds([](uint64_t) { return std::make_unique<HistogramWorkload>(); });
  EXPECT_THAT(campaign.violations, IsEmpty());
  EXPECT_THAT(campaign.fault_counts, Each(::testing::Gt(0)));
}

TEST(SimulationTest, RecoveryUnderFaultsEqualsTheFaultFreeRun) {
  const CampaignResult campaign = run_seeds(make_recovery_workload_factory());
  EXPECT_THAT(campaign.violations, IsEmpty());
  EXPECT_THAT(campaign.fault_counts, Each(::testing::Gt(0)));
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
  EXPECT_THAT(campaign.fault_counts, Each(::testing::Gt(0)));
  for (const char* event :
       {"plan --restart succeeded", "publish succeeded", "publish --subtree succeeded",
        "publish --keep-offline succeeded", "recover --restart succeeded", "undo succeeded",
        "cleanup succeeded", "mount create acknowledged", "mount unlink acknowledged",
        "mount rename acknowledged", "mount write acknowledged", "mount truncate acknowledged",
        "mount setattr acknowledged", "mount operation interrupted", "MDS started on an incomplete repair",
        "file injected from outside"}) {
    EXPECT_THAT(campaign.event_counts, Contains(::testing::Pair(event, ::testing::Ge(20))));
  }
}

TEST(SimulationTest, NoEventBetweenCommandsDestroysData) {
  const CampaignResult campaign = run_seeds(run_operator_sequence);
  EXPECT_THAT(campaign.violations, IsEmpty());
  for (const char* event :
       {"MDS map recreated", "MDS started read-only", "plan --state-pool succeeded", "MDS stopped cleanly",
        "MDS stopped by the interlock", "blocklist cleared", "journal replayed",
        "MDS started after a killed undo", "MDS started after a killed replacement",
        "MDS started with inodes in transit", "moved file changed and lost", "cleanup started during a scan",
        "recover --restart --keep-offline --infer-owners succeeded"}) {
    EXPECT_THAT(campaign.event_counts, Contains(::testing::Pair(event, ::testing::Ge(10))));
  }
}

TEST(SimulationTest, SeedDeterminesTheSequence) {
  for (uint64_t seed = 1; seed <= 40; ++seed)
    EXPECT_EQ(run_sequence(seed).schedule_digest, run_sequence(seed).schedule_digest) << seed;
}

TEST(SimulationTest, NoLateWriteChangesAServedFilesystem) {
  for (uint64_t seed = 0; seed < kLateWriteSeedCount; ++seed)
    EXPECT_THAT(run_with_late_writes(Defect::kNone, seed), Each(IsEmpty())) << seed;
}

TEST(SimulationTest, CatchesUnguardedPublication) {
  for (uint64_t seed = 0; seed < kLateWriteSeedCount; ++seed) {
    EXPECT_THAT(run_with_late_writes(Defect::kUnguardedPublication, seed),
                Each(Contains(HasSubstr("changed while the MDS was serving"))))
        << seed;
  }
}

TEST(SimulationTest, NoThawedPublisherChangesAServedFilesystem) {
  EXPECT_THAT(run_with_frozen_publisher(Defect::kNone), Each(IsEmpty()));
}

TEST(SimulationTest, CatchesUnguardedPublicationByAThawedPublisher) {
  EXPECT_THAT(run_with_frozen_publisher(Defect::kUnguardedPublication),
              Each(Contains(HasSubstr("changed while the MDS was serving"))));
}

TEST(SimulationTest, CatchesAnUnguardedLease) {
  EXPECT_THAT(run_seeds(make_recovery_workload_factory(Defect::kUnguardedLease)).violations,
              ::testing::Not(IsEmpty()));
}

TEST(SimulationTest, CatchesDoubleCounting) {
  expect_violation(Defect::kDoubleCounting, "scan totals differ");
}

TEST(SimulationTest, CatchesPublicationBeforeAudit) {
  expect_violation(Defect::kVolatileAudit, "before the audit log was durable");
}

}  // namespace
}  // namespace nsrebuild::lab
