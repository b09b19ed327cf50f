#include "admin/readiness.h"

#include <gmock/gmock.h>

#include "store/placement.h"

namespace nsrebuild::admin {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;

// Each OSD is the primary of one PG, and host N has the OSDs 2N and 2N + 1.
Preflight make_preflight(uint32_t host_count) {
  PoolReport pool{.object_count = 100'000'000};
  for (uint32_t osd = 0; osd < 2 * host_count; ++osd) {
    pool.placements.push_back({.range = store::compute_pg_range(osd, 2 * host_count),
                               .primary_osd = static_cast<int32_t>(osd),
                               .host = "host" + std::to_string(osd / 2)});
  }
  return {.pools = {pool}};
}

using SecondsFunction = std::function<double(const store::PgPlacement&, uint32_t round)>;

std::vector<SlowHost> find_hosts(const Preflight& preflight, const SecondsFunction& get_seconds) {
  return find_slow_hosts(
      preflight,
      [&](const PoolReport&, const store::PgPlacement& pg, uint64_t, uint32_t round) {
        return get_seconds(pg, round);
      },
      engine::get_system_runtime());
}

TEST(SlowHostTest, NamesTheSlowestFirstWithAllOfItsPrimaries) {
  const std::vector<SlowHost> hosts = find_hosts(make_preflight(512), [](const auto& pg, uint32_t) {
    return pg.host == "host7" ? 0.04 : pg.host == "host300" ? 0.09 : pg.host == "host9" ? 0.02 : 0.01;
  });
  ASSERT_THAT(hosts, ElementsAre(Field(&SlowHost::name, "host300"), Field(&SlowHost::name, "host7")));
  EXPECT_NEAR(hosts[0].slowdown, 9, 1e-6);
  EXPECT_THAT(hosts[0].primary_osds, ElementsAre(600, 601));
}

TEST(SlowHostTest, BriefDelayMakesNoHostSlow) {
  EXPECT_THAT(
      find_hosts(make_preflight(8),
                 [](const auto& pg, uint32_t round) { return pg.host == "host1" && round < 3 ? 1 : 0.01; }),
      IsEmpty());
}

TEST(SlowHostTest, RisingLoadOfAllHostsMakesNoneSlow) {
  EXPECT_THAT(
      find_hosts(make_preflight(64),
                 [](const auto& pg, uint32_t round) { return pg.host == "host7" || round > 0 ? 1 : 0.01; }),
      IsEmpty());
}

TEST(SlowHostTest, HardDrivesAreNotComparedWithFlash) {
  Preflight preflight = make_preflight(16);
  for (store::PgPlacement& pg : preflight.pools[0].placements) pg.is_rotational = pg.primary_osd < 8;
  EXPECT_THAT(find_hosts(preflight, [](const auto& pg, uint32_t) { return pg.is_rotational ? 1 : 0.01; }),
              IsEmpty());
}

AgentAdvertisement make_agent(std::string host) {
  return {.filesystem_name = "cephfs",
          .state_pool_name = "state",
          .build_id = "build",
          .host = std::move(host),
          .thread_count = 8,
          .core_count = 8};
}

TEST(ReadinessTest, OnlyAgentsThatWouldGetTasksCount) {
  std::vector agents{make_agent("host0"), make_agent("host1"), make_agent("host2"), make_agent("host3")};
  agents[0].readable_osds = {0};
  agents[1].readable_osds = {2, 3};
  agents[1].build_id = "older";
  agents[2].state_pool_name = "other";
  agents[3].filesystem_name = "other";
  const Readiness readiness = assess_deployment(make_preflight(4), make_agent("admin"), agents, 1);
  std::vector<StorageServer::AgentState> states;
  for (const auto& [name, server] : readiness.servers) states.push_back(server.agent_state);
  EXPECT_THAT(states, ElementsAre(StorageServer::kRunning, StorageServer::kOtherBuild,
                                  StorageServer::kOtherStatePool, StorageServer::kNone));
  EXPECT_THAT(readiness.servers.at("host0").readable_osds, ElementsAre(0));
  EXPECT_THAT(readiness.servers.at("host1").inaccessible_osds, ElementsAre(2, 3));
  EXPECT_LT(readiness.best_seconds, readiness.seconds / 2);
}

TEST(ReadinessTest, UnknownFormatCostsAsMuchAsNoAccess) {
  AgentAdvertisement own = make_agent("host0");
  const double inaccessible_seconds = assess_deployment(make_preflight(1), own, {}, 1).seconds;
  own.readable_osds = {0, 1};
  const double readable_seconds = assess_deployment(make_preflight(1), own, {}, 1).seconds;
  own.unknown_format_osds = std::exchange(own.readable_osds, {});
  const Readiness readiness = assess_deployment(make_preflight(1), own, {}, 1);
  EXPECT_LT(readable_seconds, inaccessible_seconds);
  EXPECT_EQ(readiness.seconds, inaccessible_seconds);
  EXPECT_EQ(readiness.best_seconds, inaccessible_seconds);
  EXPECT_EQ(readiness.known_format_seconds, readable_seconds);
}

TEST(AgentLabelTest, HasNoDotAndCountsEachProcessOnce) {
  const std::string label = format_agent_label(make_agent("host.example"));
  EXPECT_EQ(label.find('.'), std::string::npos);
  const std::vector<std::string> labels{label, "admin-host", label, "agent=AAAA", "agent=!"};
  EXPECT_THAT(parse_agent_labels(labels), ElementsAre(Field(&AgentAdvertisement::host, "host.example")));
}

}  // namespace
}  // namespace nsrebuild::admin
