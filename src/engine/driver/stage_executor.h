// What the branches of one driver run share: the catalog, and a thread that schedules their running stages.
#pragma once

#include "engine/scheduling/scheduler.h"
#include "engine/scheduling/stage_meter.h"
#include "engine/state/lease.h"

namespace nsrebuild::engine {

// What the driver runs of one term share.
struct TermResources {
  const JobContext& context;
  Lease& lease;
  WorkerChannel& channel;
  Scheduler& scheduler;
  Event& wakeup;  // Notified by a report, and when is_stopped is set.
  const std::atomic<bool>& is_stopped;
  WorkerId own_worker_id = 0;
  std::function<void(Progress)> set_progress;
  std::function<void()> request_renewal;  // The log entries are stored soon after the call.
  const std::function<store::OsdPlacement()>& query_placement;
  const std::function<ScratchSpec()>& query_scratch;
  std::optional<OperationsByStage>& stage_operations;  // Unset until the first run has loaded them.
};

struct CompactionSetup {
  StageLaunch launch;  // With the descriptor of kCompactFunction.
  uint64_t max_fan_in = 0;
};

// Every method except lock_state requires that lock. The methods that wait release it meanwhile.
class StageExecutor {
 public:
  // Called before and after each wait. It throws to end the wait.
  using InterruptionCheck = std::function<void()>;

  explicit StageExecutor(const TermResources& term);
  ~StageExecutor();

  [[nodiscard]] std::unique_lock<Mutex> lock_state() { return std::unique_lock(*mutex_); }
  // Releases the lock while `action` runs.
  void run_unlocked(const std::function<void()>& action);

  const Catalog& get_catalog() const { return catalog_; }
  const HostNames& get_slow_hosts() const { return scheduler_.get_slow_hosts(); }
  bool is_running(const Stage& stage) const { return running_stages_.contains(stage.index); }
  void load_catalog();
  // Applies an entry that has been stored already.
  void apply_entry(const LogEntry& entry) { catalog_.apply_entry(entry); }
  // Logs the stage, unless another branch has started one of that name.
  const Stage& start_stage(StageStarted definition);
  // Returns once `stage` is complete. Throws the error of an attempt that cannot be retried.
  void execute_stage(const Stage& stage, StageLaunch launch, const InterruptionCheck& check_interruption,
                     const std::function<CompactionSetup()>& prepare_compaction);

  // `is_done` is evaluated after notify_waiters, after each report, and at least every `poll_interval`.
  void wait_until(const std::function<bool()>& is_done, const InterruptionCheck& check_interruption,
                  Duration poll_interval = std::chrono::seconds(1));
  void wait_with_reason(std::string_view reason, Duration duration,
                        const InterruptionCheck& check_interruption);
  void notify_waiters();

 private:
  struct RunningStage {
    StageScheduler& scheduler;
    StageMeter meter;
  };

  struct Waiter {
    const std::function<bool()>& is_done;
    std::unique_ptr<Event> wakeup;
  };

  void run_scheduler_thread();
  void append_entry(const LogEntry& entry);
  // Gives up if `scheduler`'s stage ends meanwhile. Returns by how much Stage::count_logged_items fell.
  uint64_t compact_log(const Stage& stage, const StageScheduler& scheduler, CompactionSetup setup,
                       const InterruptionCheck& check_interruption);
  void measure_coverage(const StageMeter& meter);
  void publish_progress();

  const TermResources& term_;
  Runtime& runtime_;
  const std::unique_ptr<Mutex> mutex_;
  Catalog catalog_;
  Scheduler& scheduler_;
  std::map<uint64_t, RunningStage> running_stages_;  // By stage index.
  std::vector<Waiter*> waiters_;
  std::multiset<std::string_view> wait_reasons_;
  std::optional<AgentCoverage> agent_coverage_;
  Duration next_progress_time_{};
  bool is_compacting_ = false;
  std::exception_ptr error_;  // Ended the scheduler's thread.
  std::atomic<bool> is_stopping_ = false;
  std::unique_ptr<Thread> thread_;
};

}  // namespace nsrebuild::engine
