// Runs the agent's side of the device path against readers of the memory store.
#include <atomic>
#include <deque>

#include "lab/damage/injector.h"
#include "memory_pg.h"
#include "recovery/verification.h"
#include "scan/device_client.h"
#include "scan/scan_paths.h"

namespace nsrebuild::scan {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Gt;
using testing::Key;
using testing::Le;
using testing::Lt;

constexpr int32_t kOsdCount = 4;
constexpr int32_t kReplicaOsd = 9;
constexpr uint64_t kMebibyte = 1 << 20;

// Its PGs have their primaries on kOsdCount OSDs in turn.
class ProbedCluster : public lab::MemoryCluster {
 public:
  ProbedCluster() : MemoryCluster(lab::make_failed_filesystem_state(2, 1)) {}

  std::vector<store::PgPlacement> list_pg_placements(store::PoolId pool) override {
    std::vector<store::PgPlacement> pgs = MemoryCluster::list_pg_placements(pool);
    for (int32_t index = 0; index < std::ssize(pgs); ++index) {
      pgs[index].primary_osd = index % kOsdCount;
      if (has_replicas) pgs[index].replica_osds = {kReplicaOsd};
    }
    return pgs;
  }

  std::vector<uint64_t> read_pg_versions(const store::PgVersionQuery& /*query*/) override {
    ++probe_count;
    return {answers_probes ? 1 : store::PgVersionQuery::kUnknownVersion};
  }

  bool has_replicas = false;
  bool answers_probes = true;
  std::atomic<int> probe_count = 0;
};

class QueuedStream : public BatchStream {
 public:
  std::optional<DeviceReply> wait_for_reply(engine::Duration /*timeout*/) override {
    DeviceReply reply = std::move(replies.at(0));
    replies.pop_front();
    return reply;
  }

  std::deque<DeviceReply> replies;
};

class MemoryDevices : public DeviceAccess {
 public:
  explicit MemoryDevices(lab::MemoryStore& store) : store_(store) {}

  std::set<int32_t> discover_osds() override { return osds; }

  std::unique_ptr<DeviceReader> start_reader(int32_t /*osd*/, const ReaderLimits& /*limits*/) override {
    ++start_count;
    return std::make_unique<Reader>(*this);
  }

  std::set<int32_t> osds = {0, 1, 2, 3};
  std::function<void(std::deque<DeviceReply>&)> modify_replies;
  int start_count = 0;

 private:
  class Reader : public DeviceReader {
   public:
    explicit Reader(MemoryDevices& owner) : owner_(owner) {}

    std::unique_ptr<BatchStream> start_stream(const DeviceRequest& request) override {
      auto stream = std::make_unique<QueuedStream>();
      MemoryPg pg(owner_.store_, request.batch.pool, request.batch.range);
      build_batches(pg, request.batch, {20, 30000, std::chrono::hours(1)}, [&](Batch& batch) {
        stream->replies.push_back({.batch = std::move(batch)});
        return true;
      });
      if (owner_.modify_replies) owner_.modify_replies(stream->replies);
      return stream;
    }

   private:
    MemoryDevices& owner_;
  };

  lab::MemoryStore& store_;
};

class DevicePathTest : public testing::Test {
 protected:
  DevicePathTest() {
    lab::write_filesystem(store_, {.file_count = 3000, .directory_percent = 40, .rank_count = 2},
                          {.lost_dirfrag_count = 5, .corrupt_dirfrag_count = 6, .rename_count = 100});
    expected_ = scan_store(store_, {ScanPath::kAgent});
  }

  // Returns the fraction of the objects that readers decoded.
  double compare_with_agent_path(ScanPath path = ScanPath::kAuto) {
    DeviceClient client(devices_, cluster_, engine::get_system_runtime(), limits_);
    const ScanResult actual = scan_store(store_, cluster_, {path}, {.thread_count = 4}, &client);
    EXPECT_EQ(actual.totals.object_counts, expected_.totals.object_counts);
    EXPECT_EQ(actual.totals.dentry_count, expected_.totals.dentry_count);
    EXPECT_TRUE(normalize_evidence(actual, store_) == normalize_evidence(expected_, store_));
    totals_ = actual.totals;
    fallback_counts_ = get_device_fallback_counts(actual.progress);
    return static_cast<double>(totals_.device_decoded_object_count) / totals_.listed_object_count;
  }

  lab::MemoryStore store_;
  ProbedCluster cluster_;
  MemoryDevices devices_{store_};
  DeviceLimits limits_{256 * kMebibyte, 4};
  ScanResult expected_;
  ScanTotals totals_;
  std::map<std::string, uint64_t> fallback_counts_;
};

TEST_F(DevicePathTest, DevicesGiveTheSameEvidenceWithOneReaderForEachOsd) {
  EXPECT_GT(compare_with_agent_path(), 0.9);
  EXPECT_TRUE(fallback_counts_.empty());
  EXPECT_EQ(devices_.start_count, kOsdCount);
}

TEST_F(DevicePathTest, DevicesGiveTheSameVerification) {
  DeviceClient client(devices_, cluster_, engine::get_system_runtime(), limits_);
  job::Backend backend(store_, cluster_);
  backend.devices = &client;
  const auto verify_on_path = [&](ScanPath path) {
    return serialize(recovery::verify_filesystem(backend, {"cephfs"}, {.thread_count = 2}, {path}));
  };
  const std::string expected = verify_on_path(ScanPath::kAgent);
  EXPECT_EQ(devices_.start_count, 0);
  EXPECT_TRUE(verify_on_path(ScanPath::kDevice) == expected);
  EXPECT_GE(devices_.start_count, kOsdCount);
}

TEST_F(DevicePathTest, ProcessWithoutAccessSendsNoProbe) {
  devices_.osds.clear();
  EXPECT_EQ(compare_with_agent_path(), 0);
  EXPECT_EQ(cluster_.probe_count + devices_.start_count, 0);
  EXPECT_THAT(fallback_counts_, ElementsAre(testing::Pair("no_access", totals_.listed_object_count)));
}

TEST_F(DevicePathTest, OnlyTheOsdsWithoutAccessFallBack) {
  devices_.osds = {1, 2};
  EXPECT_THAT(compare_with_agent_path(), AllOf(Gt(0.4), Lt(0.6)));
}

TEST_F(DevicePathTest, ReplicaIsReadOnlyWithoutAccessToThePrimary) {
  cluster_.has_replicas = true;
  devices_.osds = {0, 1, 2, 3, kReplicaOsd};
  EXPECT_GT(compare_with_agent_path(), 0.9);
  EXPECT_EQ(devices_.start_count, kOsdCount);
  devices_.osds = {kReplicaOsd};
  EXPECT_GT(compare_with_agent_path(), 0.9);
  EXPECT_TRUE(fallback_counts_.empty());
}

TEST_F(DevicePathTest, NoBatchOfAReplicaIsUsedIfItFailsAtItsEnd) {
  cluster_.has_replicas = true;
  devices_.osds = {kReplicaOsd};
  for (const auto& [failure, name] : {std::pair(DeviceFailure::kMissingObjects, "read_error"),
                                      {DeviceFailure::kDamagedTable, "damaged_table"}}) {
    devices_.modify_replies = [failure = failure](std::deque<DeviceReply>& replies) {
      replies.back().failure = failure;
    };
    EXPECT_EQ(compare_with_agent_path(), 0);
    EXPECT_THAT(fallback_counts_, ElementsAre(Key(name)));
  }
}

TEST_F(DevicePathTest, CopyIsNotReadWithoutTheProbesReply) {
  cluster_.answers_probes = false;
  EXPECT_EQ(compare_with_agent_path(), 0);
  EXPECT_THAT(fallback_counts_, ElementsAre(Key("unproven_copy")));
}

TEST_F(DevicePathTest, NextPathContinuesWhereTheCopyHasChanged) {
  devices_.modify_replies = [](std::deque<DeviceReply>& replies) {
    replies[replies.size() / 2].failure = DeviceFailure::kUnprovenCopy;
  };
  EXPECT_THAT(compare_with_agent_path(), AllOf(Gt(0.3), Lt(0.6)));
  EXPECT_THAT(fallback_counts_, ElementsAre(Key("unproven_copy")));
  EXPECT_EQ(devices_.start_count, kOsdCount);
}

TEST_F(DevicePathTest, LostBatchIsDetected) {
  devices_.modify_replies = [](std::deque<DeviceReply>& replies) {
    if (replies.size() > 2) replies.erase(replies.begin() + 1);
  };
  EXPECT_LT(compare_with_agent_path(), 0.2);
  EXPECT_THAT(fallback_counts_, ElementsAre(Key("read_error")));
}

TEST_F(DevicePathTest, WrongStatisticsOfAPgCostOnlyAFallback) {
  for (int index = 0; index < 100; ++index)
    store_.write_object({.object = {kDataPool, "", std::to_string(index)}});
  expected_ = scan_store(store_, {ScanPath::kAgent});
  devices_.modify_replies = [](std::deque<DeviceReply>& replies) {
    replies.back().failure = DeviceFailure::kReadError;
  };
  EXPECT_GT(compare_with_agent_path(), 0.1);
}

TEST_F(DevicePathTest, ObjectThatAnEarlierBatchLacksFailsTheScan) {
  devices_.modify_replies = [](std::deque<DeviceReply>& replies) {
    Batch& batch = replies.front().batch;
    if (batch.deferred_objects.empty()) return;
    batch.deferred_objects.pop_back();
    --batch.listed_count;
    replies.back().failure = DeviceFailure::kReadError;
  };
  EXPECT_THAT([&] { compare_with_agent_path(); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("--restart --scan-path agent")));
}

TEST_F(DevicePathTest, CrashingReaderIsRestartedOnce) {
  devices_.modify_replies = [](std::deque<DeviceReply>& replies) { replies = {{DeviceFailure::kCrash}}; };
  EXPECT_EQ(compare_with_agent_path(), 0);
  EXPECT_THAT(fallback_counts_, ElementsAre(Key("reader_crashed")));
  EXPECT_THAT(devices_.start_count, AllOf(Gt(kOsdCount), Le(2 * kOsdCount)));
}

TEST_F(DevicePathTest, OtherPathsStartNoReader) {
  EXPECT_EQ(compare_with_agent_path(ScanPath::kOsd), 0);
  EXPECT_EQ(devices_.start_count, 0);
}

}  // namespace
}  // namespace nsrebuild::scan
