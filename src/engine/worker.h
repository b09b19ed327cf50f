// A worker: task threads, and a control thread that exchanges messages with whichever process coordinates.
#pragma once

#include <atomic>
#include <deque>
#include <exception>
#include <map>
#include <mutex>

#include "engine/attempt.h"
#include "engine/job_object.h"

namespace nsrebuild::engine {

// Runs from construction to destruction. The public methods are thread-safe.
class Worker {
 public:
  Worker(JobContext context, const Program& program, const WorkerOptions& options, bool is_agent);
  ~Worker();

  WorkerId get_id() const { return info_.id; }
  // Cancels the attempts of earlier epochs. Heartbeats are sent only while a request is running.
  void observe_control(const Control& control);
  // Throws the error that stopped the worker, if there is one.
  void check_health() const;

 private:
  void run_task_thread(Event& wakeup);
  void run_control_thread();
  void exchange_messages();
  void send_heartbeat();
  void send_report();
  void send_departure();
  void receive_assignment(std::string_view encoded);

  // These require mutex_.
  void apply_assignment(const Assignment& assignment);
  void cancel_attempts_except(const std::vector<AttemptOrder>& orders);
  Report build_report();

  const JobContext context_;
  const TaskRegistry& functions_;
  const WorkerInfo info_;
  const std::unique_ptr<Event> wakeup_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<Duration> heartbeat_interval_ = kMinHeartbeatInterval;

  // Used by the control thread only.
  std::unique_ptr<store::Watch> watch_;
  Duration next_heartbeat_time_{};

  mutable std::mutex mutex_;
  bool is_request_running_ = true;
  bool is_report_due_ = false;
  uint64_t report_sequence_ = 0;
  uint64_t epoch_ = 0;
  uint64_t assignment_sequence_ = 0;
  std::shared_ptr<SharedDescriptor> descriptor_;
  std::map<AttemptId, std::shared_ptr<Attempt>> attempts_;
  std::vector<std::shared_ptr<Attempt>> cancelled_attempts_;  // Those that have not finished.
  std::deque<std::shared_ptr<Attempt>> queue_;
  std::vector<Event*> idle_threads_;
  std::exception_ptr error_;

  std::vector<std::unique_ptr<Event>> task_wakeups_;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace nsrebuild::engine
