// A worker: task threads, and a control thread that reports to whichever process coordinates. That thread
// never waits for the store.
#pragma once

#include <atomic>
#include <deque>
#include <exception>
#include <map>
#include <mutex>

#include "engine/state/job_object.h"
#include "engine/worker/attempt.h"
#include "engine/worker/coordinator_channel.h"

namespace nsrebuild::engine {

// Runs from construction to destruction. The public methods are thread-safe.
class Worker {
 public:
  Worker(JobContext context, const Program& program, const WorkerOptions& options, bool is_agent);
  ~Worker();

  WorkerId get_id() const { return info_.id; }
  // Cancels the attempts of earlier requests. Heartbeats are sent only while a request is running.
  void observe_control(const Control& control);
  // Throws the error that stopped the worker, if there is one.
  void check_health() const { channel_->check_health(); }
  // Whether the latest attempt that ended had an error that a retry on this host would not cure.
  bool is_failing() const { return is_failing_; }

  // While `receiver` is set, it gets the reports, and the coordinator in this process calls receive_message.
  void set_local_receiver(std::function<void(std::string_view)> receiver);
  void receive_message(std::string_view encoded);

 private:
  struct OwnedAttempt {
    std::shared_ptr<Attempt> attempt;
    bool is_inherited = false;  // An earlier coordinator ordered it, and the current one has not adopted it.
  };

  void run_task_thread(Event& wakeup);
  void run_control_thread();
  std::string encode_state(bool is_heartbeat);

  // These require mutex_.
  void enter_epoch(uint64_t epoch, uint64_t request_number);
  void apply_assignment(const Assignment& assignment, std::map<uint64_t, std::string>& descriptors);
  void cancel_attempts(const std::function<bool(AttemptId, const OwnedAttempt&)>& is_cancelled);
  void request_report(Duration delay);

  const JobContext context_;
  const TaskRegistry& functions_;
  const WorkerInfo info_;
  const std::unique_ptr<Event> wakeup_;
  SharedPlacement placement_{context_.runtime};
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_failing_ = false;

  std::mutex mutex_;
  std::optional<Duration> report_due_time_;
  Duration short_ticks_until_{};
  uint64_t report_sequence_ = 0;
  uint64_t epoch_ = 0;
  uint64_t request_number_ = 0;
  uint64_t assignment_sequence_ = 0;
  std::map<uint64_t, std::shared_ptr<SharedStage>> stages_;  // By descriptor id.
  std::map<AttemptId, OwnedAttempt> attempts_;
  std::vector<std::shared_ptr<Attempt>> cancelled_attempts_;  // Those that have not finished.
  std::deque<std::shared_ptr<Attempt>> queue_;
  std::vector<Event*> idle_threads_;

  std::vector<std::unique_ptr<Event>> task_wakeups_;
  std::unique_ptr<CoordinatorChannel> channel_;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace nsrebuild::engine
