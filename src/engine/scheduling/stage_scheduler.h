// Runs one stage: assigns its key ranges to workers, and accepts the first commit of each key.
//
// An attempt owns its task ranges until it stalls or its worker times out. Its task ranges are then queued
// again, but it may still commit. Accepting a commit cancels every other attempt that overlaps it. So the
// attempts that the scheduler knows never hold a committed key, and the catalog verifies that.
#pragma once

#include <deque>
#include <exception>
#include <functional>
#include <map>
#include <unordered_map>

#include "engine/scheduling/assignment_sender.h"
#include "engine/scheduling/task_failures.h"
#include "engine/scheduling/task_queue.h"
#include "engine/scheduling/worker_table.h"

namespace nsrebuild::engine {

// How attempts learn what to run.
struct StageLaunch {
  std::vector<uint64_t> descriptor_ids;  // Copies of one descriptor, which spread the reads over OSDs.
  std::shared_ptr<const std::string> inline_descriptor;  // Null if the copies are stored.
  uint64_t stage_digest = 0;                             // See AttemptOrder.
  std::function<std::string(const TaskRange&)> get_task_parameters;
  WorkerId preferred_worker = 0;  // Gets the work while it has an idle thread, even if it is not an agent.
  // The stage reads the pools and no dataset, so it may run for hours, and its runs may be merged meanwhile.
  bool allows_compaction = false;
  uint32_t loaded_host_count = 0;  // See StageSpec.
  bool is_urgent = false;          // It takes threads from other stages, whatever its size.
  StageOsds osds;
  // An attempt of an earlier coordinator is not adopted if this is true for one of its commits.
  std::function<bool(const Commit&)> has_revoked_run;
};

// Not thread-safe.
class StageScheduler {
 public:
  // `accept_commit` must apply the commit to `stage`.
  StageScheduler(Runtime& runtime, WorkerTable& table, const Stage& stage, StageLaunch launch,
                 std::function<void(Commit)> accept_commit);
  StageScheduler(const StageScheduler&) = delete;
  // Cancels the remaining attempts.
  ~StageScheduler();

  bool has_ended() const { return error_ || stage_.is_complete(); }
  // The error of an attempt that cannot be retried, or null.
  std::exception_ptr get_error() const { return error_; }
  uint64_t get_task_count() const { return stage_.task_count; }
  bool is_urgent() const { return launch_.is_urgent; }
  size_t count_attempts() const { return attempts_.size(); }
  WorkerId get_preferred_worker() const { return launch_.preferred_worker; }
  bool reads_devices() const { return !launch_.osds.by_task.empty(); }
  bool uses_grid() const { return stage_.definition.uses_grid; }
  bool has_queued_tasks() const { return !queue_.is_empty(); }
  // How many more threads the stage needs to run all of its remaining tasks at once.
  size_t count_waiting_tasks() const;
  // The number of tasks that have failed, and wait for a thread on another host.
  size_t count_waiting_retries() const;
  Duration get_progress_time(AttemptId id) const { return attempts_.at(id).progress_time; }

  // Takes this stage's part of `report`, after the worker's entry in the table has been updated.
  void handle_report(Report& report, Duration now);
  // Adopts or cancels those of the worker's inherited attempts that belong to this stage.
  void adopt_attempts(WorkerState& worker, Duration now);
  // Gives each failed task to one of `idle_threads`, preferably on a worker that has had no failure.
  void start_retries(std::vector<WorkerState*> idle_threads, Duration now);
  // Ends the stage with an error if a task has failed. Call it when no worker is left to retry it.
  void abandon_retries();
  // Queues the attempt's task ranges again.
  void stall_attempt(AttemptId id);
  void copy_stalled_attempts(size_t idle_thread_count, Duration now);
  void start_attempts(std::vector<WorkerState*> idle_threads, Duration now);
  // Asks up to `thread_count` attempts to commit and end, so that their remaining keys are redistributed.
  // Unless `idle_hosts` is empty, it has the hosts of the threads that would get those keys.
  void request_yields(size_t thread_count, const std::set<std::string_view>& idle_hosts, Duration now);
  void add_orders(WorkerId worker_id, Assignment& assignment, InlineDescriptors& descriptors) const;
  // `sequence` is that of the assignment that add_orders has just extended.
  void record_assignment(WorkerId worker_id, uint64_t sequence);

  // Adds to the fields that describe running attempts, and sets this stage's progress.
  void describe_attempts(Progress& progress, Duration worker_timeout) const;
  // Covers what the workers have reported to this scheduler.
  StageOperations summarize_stage() const;

 private:
  struct RunningAttempt {
    WorkerId worker_id = 0;
    std::deque<TaskRange> task_ranges;  // Not committed yet.
    std::vector<TaskRange> ordered_task_ranges;
    uint64_t first_assignment_sequence = UINT64_MAX;
    uint64_t accepted_commit_count = 0;
    bool is_stalled = false;
    bool is_finished = false;
    Duration start_time{};
    Duration progress_time{};
    Duration report_time{};
    uint64_t progress_cpu_us = 0;  // AttemptReport::cpu_us at progress_time.
    std::optional<Duration> yield_request_time;
    uint64_t task_range_index = 0;
    uint64_t next_key = 0;
    double progress_fraction = 0;
  };

  // Of a worker that has had an attempt of this stage.
  struct WorkerShare {
    std::set<AttemptId> attempt_ids;
    uint64_t first_assignment_sequence = UINT64_MAX;
    Duration busy_time{};  // Of the attempts that have been removed.
    Duration end_time{};   // Of the last of those.
    double committed_task_count = 0;
    std::optional<WorkerOperations> operations;
  };

  RunningAttempt& add_attempt(AttemptId id, WorkerState& worker, const std::vector<TaskRange>& task_ranges,
                              Duration now);
  // An exception of `action` ends the stage.
  void run_or_fail(const std::function<void()>& action);
  bool adopt_attempt(WorkerState& worker, AttemptReport& report, Duration now);
  void record_progress(RunningAttempt& attempt, Duration now);
  void handle_attempt_report(AttemptReport& report, Duration now);
  void handle_failure(const RunningAttempt& attempt, const Failure& failure, Duration now);
  void accept_commit(AttemptId id, Commit commit);
  void cancel_overlapping_attempts(AttemptId id);
  void release_task(uint32_t task_index, AttemptId id);
  void remove_attempt(AttemptId id);

  // The preferred host of the task range that `attempt` is working on.
  std::string_view get_data_host(const RunningAttempt& attempt) const;
  HostLoad measure_host_load() const;
  std::string describe_task(uint32_t task_index) const;
  void describe_device_access(Progress& progress) const;
  uint64_t get_descriptor_id(WorkerId worker_id) const {
    return launch_.descriptor_ids[worker_id % launch_.descriptor_ids.size()];
  }

  Runtime& runtime_;
  WorkerTable& table_;
  const Stage& stage_;
  const StageLaunch launch_;
  const std::function<void(Commit)> accept_commit_;

  const Duration start_time_;
  const size_t thread_count_;  // Of the live workers at that time.

  TaskQueue queue_;
  TaskFailures failures_;
  std::map<WorkerId, WorkerShare> shares_;
  // Unlike that of Abseil's maps, its order is the same in every process, which the simulations need.
  std::unordered_map<AttemptId, RunningAttempt> attempts_;
  std::set<AttemptId> stalled_attempts_;
  // By task: the attempts that have stalled, and those that were added since. Only such attempts overlap.
  std::map<uint32_t, std::set<AttemptId>> contested_tasks_;
  std::map<uint32_t, int> copy_counts_;          // By task.
  std::map<uint32_t, std::string> task_errors_;  // By task: a transient error with no commit since.
  std::exception_ptr error_;
  // How long attempts were seen without progress before they made some: a moving average.
  Duration mean_progress_interval_{};
};

}  // namespace nsrebuild::engine
