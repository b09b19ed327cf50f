// Counts and times the store operations of each stage's tasks. The results are for display only.
//
// A worker has one OperationMeter per stage, and repeats its totals in each report. The coordinator keeps the
// latest report of each worker, and reduces them to one StageOperations of bounded size.
#pragma once

#include <memory>
#include <mutex>
#include <span>

#include "engine/status.h"
#include "store/operation_observer.h"

namespace nsrebuild::store {
struct OsdPlacement;
}

namespace nsrebuild::engine {

// What one worker has done in one stage so far.
struct WorkerOperations {
  uint64_t descriptor_id = 0;  // Identifies the stage.
  OperationCounts counts;
  uint64_t peer_count = 0;
  uint64_t max_attempt_round_count = 0;
  uint32_t min_window_size = 0;
  std::map<uint32_t, uint64_t> latency_histogram;  // Operations by bucket.
  uint64_t max_latency_us = 0;
  std::vector<OsdHostWait> slowest_osd_hosts;
  NSREBUILD_FIELDS(descriptor_id, counts, peer_count, max_attempt_round_count, min_window_size,
                   latency_histogram, max_latency_us, slowest_osd_hosts)
};

// Thread-safe.
class OperationMeter {
 public:
  // Sends the calling thread's operations to a meter during its lifetime, which is that of one attempt.
  class AttemptObserver : public store::OperationObserver {
   public:
    // `placement` may be null. Every operation then counts as remote, and none has a peer.
    AttemptObserver(OperationMeter& meter, std::shared_ptr<const store::OsdPlacement> placement);
    AttemptObserver(const AttemptObserver&) = delete;
    ~AttemptObserver() override;

    void record_round(std::span<const store::OperationSample> samples, uint32_t window_size) override;
    void record_monitor_command() override;

   private:
    OperationMeter& meter_;
    const std::shared_ptr<const store::OsdPlacement> placement_;
    uint64_t round_count_ = 0;
  };

  // `host` is the worker's.
  OperationMeter(uint64_t descriptor_id, std::string host)
      : host_(std::move(host)), totals_{.descriptor_id = descriptor_id} {}

  WorkerOperations get_operations() const;

 private:
  struct OsdTotals {
    uint64_t operation_count = 0;
    std::chrono::nanoseconds wait_time{};
  };

  const std::string host_;
  mutable std::mutex mutex_;
  WorkerOperations totals_;  // Without the fields that get_operations derives from the members below.
  std::chrono::nanoseconds wait_time_{};
  std::vector<uint64_t> latency_buckets_;
  std::vector<OsdTotals> osds_;  // By OSD id.
  std::shared_ptr<const store::OsdPlacement> placement_;
};

struct WorkerActivity {
  std::string_view host;
  uint64_t busy_us = 0;
  const WorkerOperations* operations = nullptr;
  uint64_t finish_us = 0;
  double committed_task_count = 0;
};

StageOperations summarize_operations(std::span<const WorkerActivity> workers);

}  // namespace nsrebuild::engine
