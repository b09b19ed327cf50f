#include "store/operation_queue.h"

#include <gmock/gmock.h>

#include "store/hedging.h"
#include "tests/unit/store/timed_store.h"

namespace nsrebuild::store {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

constexpr int32_t kOsdCount = 8;
constexpr uint32_t kFullWindow = AdaptiveWindow::kMaxSize;

// Pool n has one PG, whose only OSD is n.
class OperationQueueTest : public ::testing::Test {
 protected:
  explicit OperationQueueTest(uint32_t max_operations_per_second = 0) : store_(max_operations_per_second) {
    auto placement = std::make_shared<OsdPlacement>();
    for (int32_t osd = 0; osd < kOsdCount; ++osd) {
      placement->osd_hosts.push_back(std::to_string(osd));
      placement->pools[osd] = {1, {osd}};
      latencies_[osd] = 1ms;
      store_.objects.write_object({.object = {osd, "", "object"}, .replace_data = std::to_string(osd)});
    }
    store_.set_placement(placement);
    store_.get_latency = [this](const ObjectId& object) { return latencies_.at(object.pool); };
  }

  static ReadRequest make_read(int32_t osd, std::string name = "object") {
    return {.object = {osd, "", std::move(name)}, .data = ByteRange{0, 16}};
  }
  static std::vector<ReadRequest> make_reads_of_all_osds(int32_t count) {
    std::vector<ReadRequest> requests(count);
    for (int32_t index = 0; index < count; ++index) requests[index] = make_read(index % kOsdCount);
    return requests;
  }
  void read_repeatedly(int32_t osd, size_t count) { store_.read_batch(std::vector(count, make_read(osd))); }
  uint32_t get_window(int32_t osd) { return store_.get_flow_control()->get_window_size(osd, false); }
  std::chrono::nanoseconds get_elapsed_time() const { return store_.now.time_since_epoch(); }

  testing::TimedStore store_;
  std::map<PoolId, std::chrono::nanoseconds> latencies_;
};

TEST_F(OperationQueueTest, UnresponsiveOsdsDelayOnlyTheirOwnRequestsOfABatch) {
  latencies_[0] = latencies_[1] = 20s;
  const std::vector<ReadRequest> requests = make_reads_of_all_osds(4000);
  const std::vector<ReadResult> results = store_.read_batch(requests);
  for (size_t index = 0; index < results.size(); ++index)
    ASSERT_EQ(results[index].data, std::to_string(index % kOsdCount));
  size_t early_count_of_osd_0 = 0;
  for (const auto& [object, time] : store_.submissions) {
    ASSERT_TRUE(object.pool <= 1 || time.time_since_epoch() < 3 * OperationQueue::kStallDuration);
    if (object.pool == 0 && time.time_since_epoch() < 20s) ++early_count_of_osd_0;
  }
  EXPECT_EQ(early_count_of_osd_0, kFullWindow);
}

TEST_F(OperationQueueTest, BatchKeepsAtMostTheLimitInFlightOverAllOsds) {
  const std::vector<ReadRequest> requests = make_reads_of_all_osds(1024);
  store_.read_batch(requests);
  EXPECT_EQ(get_elapsed_time(), 4ms);
}

TEST_F(OperationQueueTest, HighLatencyShrinksTheWindowOfItsOsdOnly) {
  latencies_[0] = 150ms;
  for (int round = 0; round < 50; ++round) store_.read_batch(std::vector{make_read(0), make_read(1)});
  EXPECT_EQ(get_window(0), AdaptiveWindow::kMinSize);
  EXPECT_EQ(get_window(1), kFullWindow);
  const auto start_time = get_elapsed_time();
  read_repeatedly(0, 10);
  EXPECT_EQ(get_elapsed_time() - start_time, 5 * 150ms);
}

// OSD 0 is the primary of every pool, and OSD n is the replica of pool n.
class ReplicatedWriteTest : public OperationQueueTest {
 protected:
  static constexpr size_t kWritesPerPool = 400;

  ReplicatedWriteTest() {
    auto placement = std::make_shared<OsdPlacement>(*store_.get_placement());
    for (int32_t osd = 1; osd < kOsdCount; ++osd) {
      placement->pools[osd] = {2, {0, osd}};
      writes_.insert(writes_.end(), kWritesPerPool, {.object = {osd, "", "object"}});
    }
    store_.set_placement(placement);
  }

  // Writes `writes_` in a long batch. Returns, by pool, how many it has submitted within `duration`.
  std::map<PoolId, size_t> count_early_submissions(std::chrono::nanoseconds duration) {
    store_.submissions.clear();
    const TimePoint end_time = store_.now + duration;
    EXPECT_THAT(store_.open_queue()->write_batch(writes_, [] { return true; }),
                ::testing::Each(::testing::Field(&WriteResult::applied, true)));
    std::map<PoolId, size_t> counts;
    for (const auto& [object, time] : store_.submissions) {
      if (time < end_time) ++counts[object.pool];
    }
    return counts;
  }

  std::vector<WriteRequest> writes_;
};

TEST_F(ReplicatedWriteTest, UnresponsiveReplicasDelayOnlyTheWritesOfTheirPgs) {
  latencies_[1] = latencies_[2] = latencies_[3] = latencies_[4] = 15s;
  std::map<PoolId, size_t> counts = count_early_submissions(15s);
  for (PoolId pool = 5; pool < kOsdCount; ++pool) EXPECT_EQ(counts[pool], kWritesPerPool);
}

TEST_F(ReplicatedWriteTest, LongBatchSubmitsAnUnansweredWriteOnceMore) {
  latencies_[1] = 25s;
  const std::vector<WriteRequest> writes{writes_.front(), writes_.back()};
  EXPECT_TRUE(store_.open_queue()->write_batch(writes, [] { return true; }).front().applied);
  EXPECT_EQ(store_.submissions.size(), 3);
  EXPECT_EQ(store_.submissions.back().first, writes.front().object);
}

TEST_F(ReplicatedWriteTest, ThreeActingSetsShareThePrimarysWindowDownToSixteenWritesEach) {
  for (auto& [pool, latency] : latencies_) latency = 500ms;
  for (const size_t count : {kFullWindow / 3, 16U})
    EXPECT_EQ(count_early_submissions(500ms), (std::map<PoolId, size_t>{{1, count}, {2, count}, {3, count}}));
}

TEST_F(ReplicatedWriteTest, BatchThatMayNotContinueEndsWithItsSubmittedWrites) {
  for (auto& [pool, latency] : latencies_) latency = 1s;
  std::vector<size_t> submitted_counts;
  const std::vector<WriteResult> results = store_.open_queue()->write_batch(writes_, [&] {
    submitted_counts.push_back(store_.submissions.size());
    return submitted_counts.size() < 2;
  });
  ASSERT_EQ(submitted_counts.size(), 2);
  EXPECT_EQ(store_.submissions.size(), submitted_counts.back());
  EXPECT_EQ(std::ranges::count(results, true, &WriteResult::applied), submitted_counts.back());
  EXPECT_EQ(get_elapsed_time(), 2 * OperationQueue::kContinuationInterval);
}

TEST_F(OperationQueueTest, FirstOperationsOnAnIdleConnectionAreNotCongestion) {
  latencies_[0] = 500ms;
  for (int round = 0; round < 3; ++round, store_.now += FlowControl::kIdleDuration) read_repeatedly(0, 100);
  EXPECT_EQ(get_window(0), kFullWindow);
  read_repeatedly(0, 100);
  read_repeatedly(0, 100);
  EXPECT_EQ(get_window(0), kFullWindow / 2);
}

TEST_F(OperationQueueTest, SlowClassCallPausesAndLeavesTheWindow) {
  latencies_[0] = 150ms;
  for (int call = 0; call < 10; ++call) store_.read_object({.object = {0}, .class_call = ClassCall{}});
  EXPECT_EQ(get_window(0), kFullWindow);
  EXPECT_EQ(get_elapsed_time(), 10 * (150ms + 4 * 50ms));
}

TEST_F(OperationQueueTest, EachOperationEndsWithItsOwnResultErrorOrTimeout) {
  latencies_ = {{0, 20s}, {1, 30ms}, {2, 20ms}, {3, 10ms}};
  store_.is_failing = [](const ObjectId& object) { return object.pool == 2; };
  std::vector<std::string> events;
  const auto record_outcome = [&](const Outcome<ReadResult>& outcome) {
    events.push_back(outcome.error ? strerrorname_np(outcome.error->get_error_number())
                                   : outcome.result.data);
  };
  const auto queue = store_.open_queue();
  for (int32_t osd = 0; osd < 3; ++osd) queue->start_read(make_read(osd), record_outcome, {.timeout = 300ms});
  queue->cancel_operation(queue->start_read(make_read(3), record_outcome));
  EXPECT_EQ(queue->run_callbacks(0s), 300ms);
  queue->finish_operations();
  EXPECT_THAT(events, ElementsAre("EIO", "1", "ETIMEDOUT"));
  EXPECT_EQ(get_elapsed_time(), 300ms);
}

TEST_F(OperationQueueTest, OperationThatTimesOutBehindTheWindowIsNeverSubmitted) {
  latencies_[0] = 20s;
  const auto queue = store_.open_queue();
  size_t timeout_count = 0;
  for (uint32_t index = 0; index < 2 * kFullWindow; ++index) {
    queue->start_write({.object = {0}},
                       [&](const Outcome<WriteResult>& outcome) { timeout_count += outcome.error ? 1 : 0; },
                       {.timeout = 2s});
  }
  queue->finish_operations();
  EXPECT_EQ(timeout_count, 2 * kFullWindow);
  EXPECT_EQ(store_.submissions.size(), kFullWindow);
}

TEST_F(OperationQueueTest, OsdIsSuspectFromAStallUntilItsReply) {
  latencies_[0] = 5s;
  const auto queue = store_.open_queue();
  queue->start_read(make_read(0), [](const auto&) {});
  queue->run_callbacks(900ms);
  EXPECT_FALSE(store_.is_suspect({0}));
  queue->run_callbacks(200ms);
  EXPECT_TRUE(store_.is_suspect({0}));
  EXPECT_FALSE(store_.is_suspect({1}));
  queue->finish_operations();
  EXPECT_FALSE(store_.is_suspect({0}));
}

TEST_F(OperationQueueTest, HedgedReadSendsOneRequestWhileTheFirstCopyAnswers) {
  EXPECT_EQ(read_first_of(store_, {{make_read(0), make_read(1)}}).front().result.data, "0");
  EXPECT_EQ(store_.submissions.size(), 1);
}

TEST_F(OperationQueueTest, HedgedReadWaitsOnceForAnUnresponsiveOsdAndRetriesItLater) {
  latencies_[0] = 20s;
  for (int round = 0; round < 3; ++round)
    EXPECT_EQ(read_first_of(store_, {{make_read(0), make_read(1)}}).front().index, 1);
  EXPECT_EQ(get_elapsed_time(), 203ms);
  latencies_[0] = 1ms;
  store_.now += FlowControl::kSuspectDuration;
  read_repeatedly(2, 1);
  EXPECT_EQ(read_first_of(store_, {{make_read(0), make_read(1)}}).front().index, 0);
}

TEST_F(OperationQueueTest, HedgedReadReportsAbsenceOnlyIfEveryCopyIsAbsent) {
  store_.is_failing = [](const ObjectId& object) { return object.pool == 2; };
  EXPECT_EQ(read_first_of(store_, {{make_read(0, "absent"), make_read(2), make_read(1)}}).front().index, 2);
  EXPECT_FALSE(
      read_first_of(store_, {{make_read(0, "absent"), make_read(1, "absent")}}).front().result.exists);
  EXPECT_THROW(read_first_of(store_, {{make_read(2), make_read(0, "absent")}}), StoreError);
  EXPECT_THROW(read_first_of(store_, {{make_read(0, "absent"), make_read(2)}}), StoreError);
}

TEST_F(OperationQueueTest, HedgedWriteUsesAnotherNameAfterTheDelay) {
  latencies_[0] = 20s;
  const auto outcomes = write_first_of(store_, {{{.object = {0, "", "new"}}, {.object = {1, "", "new"}}}});
  EXPECT_EQ(outcomes.front().index, 1);
  EXPECT_TRUE(store_.objects.read_object(make_read(1, "new")).exists);
}

TEST_F(OperationQueueTest, SynchronousStoreHasAQueueToo) {
  int ready_count = 0;
  const auto queue = store_.objects.open_queue([&] { ++ready_count; });
  std::string data;
  queue->start_write({.object = {0, "", "new"}, .replace_data = "written"}, [&](const auto&) {
    queue->start_read(make_read(0, "new"),
                      [&](const Outcome<ReadResult>& outcome) { data = outcome.result.data; });
  });
  queue->finish_operations();
  EXPECT_EQ(data, "written");
  EXPECT_EQ(ready_count, 2);
}

class RateLimitTest : public OperationQueueTest {
 protected:
  RateLimitTest() : OperationQueueTest(1000) { store_.now += 1h; }
};

TEST_F(RateLimitTest, CoversBatchesQueuesAndChargedOperations) {
  read_repeatedly(0, 1000);
  store_.charge_operations(1000);
  const auto queue = store_.open_queue();
  for (int index = 0; index < 1000; ++index) queue->start_read(make_read(1), [](const auto&) {});
  queue->finish_operations();
  EXPECT_EQ(get_elapsed_time() - 1h, 3s - 10ms);  // The limiter saves up a burst of 10 ms.
}

}  // namespace
}  // namespace nsrebuild::store
