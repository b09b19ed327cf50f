// Whole recoveries on simulated hosts. Each has the stand-in's ratio of damage, at an eighth of its load per
// host.
#include "lab/simulation/hosts/host_simulation.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

namespace nsrebuild::lab {
namespace {

using engine::StageOperations;
using ::testing::IsEmpty;

constexpr uint64_t kFilesPerHost = 20'480;
constexpr uint64_t kRenamesPerHost = kFilesPerHost / 80;

HostSimulationParameters make_parameters(uint32_t host_count, uint32_t data_scale = 16) {
  const uint64_t file_count = kFilesPerHost * host_count / data_scale;
  return {.layout = {.host_count = host_count},
          .data_scale = data_scale,
          .namespace_parameters = {.file_count = file_count, .chain_depth = 5, .rank_count = 2},
          .damage = {.lost_dirfrag_count = file_count / 4000,
                     .rename_count = kRenamesPerHost * host_count / data_scale,
                     .cycle_count = 1,
                     .destroyed_journal_count = 1}};
}

StageOperations get_stage(const HostSimulationResult& result, const std::string& name) {
  return result.progress.stage_operations.at(name);
}

double get_seconds(const HostSimulationResult& result) {
  return static_cast<double>(result.end_time_us - result.start_time_us) / 1e6;
}

class HostSimulationTest : public ::testing::Test {
 protected:
  HostSimulationTest() { spdlog::set_level(spdlog::level::err); }
  ~HostSimulationTest() override { spdlog::set_level(log_level_); }

  static HostSimulationResult run_checked_recovery(const HostSimulationParameters& parameters) {
    HostSimulationResult result = simulate_hosts(parameters, true);
    EXPECT_THAT(result.check.value().examples, IsEmpty());
    return result;
  }

  const spdlog::level::level_enum log_level_ = spdlog::get_level();
};

// A rename costs reads and writes of two dirfrags, a backtrace and their ancestors. The terms in host_count
// are the cost of all-to-all shuffles, as the grid has one row at these sizes. The limits are about 1.4 times
// today's counts: lower them with the counts.
TEST_F(HostSimulationTest, BoundsOperationsPeersAndRoundsPerAgent) {
  for (const uint32_t host_count : {4, 16, 48}) {
    const HostSimulationResult result = run_checked_recovery(make_parameters(host_count));
    uint64_t operation_count = 0;
    uint64_t peer_count = 0;
    uint64_t round_count = 0;
    for (const auto& [name, stage] : result.progress.stage_operations) {
      operation_count += stage.counts.count_operations();
      peer_count += stage.total_peer_count;
      round_count += stage.counts.round_count;
    }
    fmt::print("{} hosts: per agent {} operations, {} rounds, and {} peers summed over {} stages\n",
               host_count, operation_count / host_count, round_count / host_count, peer_count / host_count,
               result.progress.stages.size());
    EXPECT_LE(operation_count / host_count, 12 * kRenamesPerHost + 8 * host_count);
    EXPECT_LE(round_count / host_count, 150);
    EXPECT_LE(peer_count / host_count, 100 + 9 * host_count);
    // An agent reads its objects from its devices, so its operations are for its runs and its peers.
    const StageOperations scan = get_stage(result, "scan");
    EXPECT_LE(scan.total_peer_count / host_count, 16);
    EXPECT_LE(scan.counts.count_operations() / host_count, 10);
  }
}

// Besides its own OSD, an agent's scan reaches those of its runs, and those that it relieves.
TEST_F(HostSimulationTest, ScanWithoutDeviceAccessIsMostlyLocal) {
  for (const uint32_t host_count : {4, 16, 48}) {
    HostSimulationParameters parameters = make_parameters(host_count);
    parameters.has_device_access = false;
    const StageOperations scan = get_stage(run_checked_recovery(parameters), "scan");
    EXPECT_LE(scan.total_peer_count / host_count, 16);
    EXPECT_GE(scan.counts.local_count, 2 * scan.counts.remote_count);
  }
}

// These stages read only runs. With all-to-all shuffles, each limit would grow with host_count.
TEST_F(HostSimulationTest, ShuffleCostsTheSquareRootOfTheHostCount) {
  for (const uint32_t host_count : {16, 144}) {
    HostSimulationParameters parameters = make_parameters(host_count, 128);
    parameters.layout.pgs_per_osd = 2;
    parameters.damage.rename_count = host_count / 16;
    const HostSimulationResult result = run_checked_recovery(parameters);
    const auto row_length = static_cast<uint64_t>(std::sqrt(host_count));
    for (const auto& [name, stage] : result.progress.stage_operations) {
      if (!name.starts_with("merge.") && name != "scan_ancestors" && name != "resolve-inodes") continue;
      SCOPED_TRACE(fmt::format("{} on {} hosts", name, host_count));
      EXPECT_LE(stage.counts.count_operations() / stage.worker_count, 70 + 6 * row_length);
      EXPECT_LE(stage.total_peer_count / stage.worker_count, 12 + 2 * row_length);
      EXPECT_LE(stage.max_attempt_round_count, 8);
    }
    EXPECT_GE(get_stage(result, "resolve-inodes").worker_count, host_count / 4);
  }
}

TEST_F(HostSimulationTest, SlowHostReadsAllOfItsPgsFromItsDevices) {
  HostSimulationParameters parameters = make_parameters(6);
  parameters.layout.osds_per_host = 6;
  parameters.layout.pgs_per_osd = 2;
  parameters.costs.slow_host_share = 1.0 / 6;
  parameters.costs.slow_host_factor = 4;
  const HostSimulationResult result = run_checked_recovery(parameters);
  const auto scan = std::ranges::find(result.progress.stages, "scan", &engine::StageStatus::name);
  ASSERT_NE(scan, result.progress.stages.end());
  EXPECT_GT(scan->counters.at("device_decoded_objects"), 0);
  EXPECT_FALSE(scan->counters.contains("device_fallback.no_access"));
}

TEST_F(HostSimulationTest, SameParametersGiveTheSameResult) {
  const auto run_recovery = [] { return serialize(simulate_hosts(make_parameters(4), false).progress); };
  EXPECT_EQ(run_recovery(), run_recovery());
}

// The scan has about 20 operations, and the schedule alone changes that by a quarter. So seeds are summed.
TEST_F(HostSimulationTest, DataScaleKeepsTheOperationCounts) {
  const auto sum_operations = [](uint32_t data_scale) {
    std::map<std::string, double> counts;
    HostSimulationParameters parameters = make_parameters(4, data_scale);
    for (parameters.seed = 1; parameters.seed <= 6; ++parameters.seed) {
      const HostSimulationResult result = run_checked_recovery(parameters);
      for (const char* name : {"scan", "build-objects", "write_objects"})
        counts[name] += static_cast<double>(get_stage(result, name).counts.count_operations());
    }
    return counts;
  };
  const std::map<std::string, double> scaled_counts = sum_operations(8);
  for (const auto& [name, expected_count] : sum_operations(1))
    EXPECT_NEAR(scaled_counts.at(name), expected_count, 0.25 * expected_count) << name;
}

TEST_F(HostSimulationTest, AgentsWithoutAStateOsdWorkOnRemoteRuns) {
  HostSimulationParameters parameters = make_parameters(12);
  parameters.layout.metadata_host_count = 2;
  const StageOperations stage = get_stage(run_checked_recovery(parameters), "scan_ancestors");
  EXPECT_GT(stage.worker_count, 2);
  EXPECT_EQ(stage.max_peer_count, 2);
}

TEST_F(HostSimulationTest, SlowHostIsNamedAndReducesTheWindow) {
  HostSimulationParameters parameters = make_parameters(8);
  parameters.costs.slow_host_share = 1.0 / 8;
  parameters.costs.slow_host_factor = 8;
  const HostSimulationResult result = run_checked_recovery(parameters);
  const StageOperations stage = get_stage(result, "write_objects");
  // A write also waits for its replica, so only reads tell the slow host from those that it replicates.
  EXPECT_EQ(get_stage(result, "build-objects").slowest_osd_hosts.at(0).host, result.slowest_host);
  EXPECT_LT(stage.min_window_size, 256);
  parameters.target_latency_ms = 0;
  EXPECT_EQ(get_stage(run_checked_recovery(parameters), "write_objects").min_window_size, 256);
}

// No write to the dead OSD's PGs can succeed before it is marked down.
TEST_F(HostSimulationTest, DeadHostCostsTheHeartbeatGraceAndNotTheResult) {
  HostSimulationParameters parameters = make_parameters(8);
  parameters.failure = {.host_index = 3, .start_seconds = 2};
  parameters.heartbeat_grace_seconds = 100;
  const HostSimulationResult result = run_checked_recovery(parameters);
  EXPECT_GT(get_seconds(result), 102);
  EXPECT_EQ(result.progress.agent_count, 7);
}

TEST_F(HostSimulationTest, KilledProcessesCostSecondsAndNotTheResult) {
  HostSimulationParameters parameters = make_parameters(8);
  const double fault_free_seconds = get_seconds(simulate_hosts(parameters, false));
  parameters.process_faults = {.killed_agent_count = 1,
                               .paused_agent_count = 1,
                               .agent_fault_times = {fault_free_seconds / 4},
                               .coordinator_kill_times = {fault_free_seconds / 2}};
  const HostSimulationResult result = run_checked_recovery(parameters);
  EXPECT_THAT(result.progress.coordinator_host, testing::StartsWith("host"));
  EXPECT_EQ(result.progress.agent_count, 6);
  EXPECT_LT(get_seconds(result), fault_free_seconds + 15);
}

TEST_F(HostSimulationTest, RefusesFewerMetadataHostsThanReplicas) {
  HostSimulationParameters parameters = make_parameters(4);
  parameters.layout.metadata_host_count = 1;
  EXPECT_THAT([&] { simulate_hosts(parameters, false); },
              ::testing::ThrowsMessage<Error>(::testing::HasSubstr("replica count 2")));
}

}  // namespace
}  // namespace nsrebuild::lab
