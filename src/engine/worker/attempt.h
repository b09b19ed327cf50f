// One attempt on a worker. A task thread runs it, while the worker's control thread directs and reports it.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "engine/protocol.h"
#include "engine/runs/run_reader.h"
#include "engine/worker/peer_contacts.h"

namespace nsrebuild::engine {

// The job's OSD placement. The first attempt of a worker that needs it decodes it. Thread-safe.
class SharedPlacement {
 public:
  explicit SharedPlacement(Runtime& runtime) : mutex_(runtime.create_mutex()) {}

  // Does not wait. Without it, load_placement reads the job object.
  void offer_placement(std::string encoded);
  // The result is empty if the stored placement is corrupt.
  std::shared_ptr<const store::OsdPlacement> load_placement(const JobContext& context);
  // Must follow load_placement.
  RunWriterOptions make_writer_options(const JobContext& context, const WorkerInfo& worker,
                                       const StageDescriptor& descriptor,
                                       store::PoolId scratch_pool = kNoPool);
  // Must follow make_writer_options.
  void refresh_peer_contacts(const JobContext& context, const std::string& host);

 private:
  struct PoolPlacement {
    PrimaryHosts primary_hosts;
    RunPlacement local_placement;
  };

  const std::unique_ptr<Mutex> mutex_;
  std::shared_ptr<const store::OsdPlacement> placement_;
  std::map<store::PoolId, PoolPlacement> pools_;
  PeerContacts peer_contacts_;

  std::mutex offer_mutex_;
  std::string offered_;
};

// What a worker's attempts of one stage share. The first one that needs the descriptor reads it. Thread-safe.
class SharedStage {
 public:
  SharedStage(Runtime& runtime, uint64_t descriptor_id, std::string inline_descriptor,
              const WorkerInfo& worker, SharedPlacement& placement)
      : worker(worker),
        meter(descriptor_id, worker.host),
        placement(placement),
        descriptor_id_(descriptor_id),
        mutex_(runtime.create_mutex()),
        encoded_(std::move(inline_descriptor)) {}

  std::shared_ptr<const StageDescriptor> load_descriptor(const JobContext& context);

  // The cache of all tables in the stage. It has `thread_bytes` for each of the worker's threads.
  std::shared_ptr<BlockCache> get_table_cache(uint64_t thread_bytes);

  const WorkerInfo& worker;
  OperationMeter meter;
  SharedPlacement& placement;

 private:
  const uint64_t descriptor_id_;
  const std::unique_ptr<Mutex> mutex_;
  std::string encoded_;
  std::shared_ptr<const StageDescriptor> descriptor_;
  std::shared_ptr<BlockCache> table_cache_;
};

class Attempt {
 public:
  // `on_change` is notified when there is a commit to report.
  Attempt(AttemptOrder order, std::shared_ptr<SharedStage> stage, Event& on_change)
      : order_(std::move(order)), stage_(std::move(stage)), on_change_(on_change) {}

  // Called by the task thread.
  void run_task_ranges(const JobContext& context, const TaskRegistry& functions, uint64_t memory_bytes);

  // The other methods are called by the control thread.
  void apply_order(const AttemptOrder& order);
  void cancel() { is_cancelled_ = true; }
  // Decides whether the next checkpoint commits or yields. If a yield is requested and the task is blocked,
  // gives up the task ranges that have not started.
  void update_requests(Duration now);
  bool is_finished() const;
  // Whether a commit or the attempt's end has not been reported yet.
  bool has_unreported_change() const;
  AttemptReport build_report();
  AttemptOrigin describe_origin() const;

 private:
  class Execution;

  enum class CheckpointAction { kContinue, kCommit, kYield };

  struct ProgressSample {
    Duration time{};
    double fraction = 0;
  };

  // Returns false if the attempt has no such task range.
  bool enter_task_range(size_t index);
  void release_later_task_ranges();
  double get_progress_fraction() const;
  bool is_yield_worthwhile(Duration now) const;
  void add_commit(std::optional<Commit> commit, bool is_last);

  const AttemptOrder order_;
  const std::shared_ptr<SharedStage> stage_;
  Event& on_change_;

  std::atomic<bool> is_cancelled_ = false;
  std::atomic<CheckpointAction> action_ = CheckpointAction::kContinue;
  std::atomic<size_t> task_range_index_ = 0;
  std::atomic<uint64_t> next_key_ = 0;

  // Used by the control thread only.
  bool is_yield_requested_ = false;
  Duration checkpoint_interval_ = kMinCheckpointInterval;
  std::optional<Duration> start_time_;
  Duration checkpoint_time_{};
  std::optional<ProgressSample> first_progress_;
  ProgressSample latest_progress_;

  mutable std::mutex mutex_;
  std::function<Duration()> get_cpu_time_;  // Since its start. Null until then.
  size_t task_range_count_ = order_.task_ranges.size();
  uint64_t accepted_commit_count_ = 0;
  std::deque<Commit> commits_;  // Those after the accepted ones.
  std::optional<TaskRange> last_accepted_;
  bool is_finished_ = false;
  bool has_unreported_change_ = false;
  std::optional<Failure> failure_;
};

}  // namespace nsrebuild::engine
