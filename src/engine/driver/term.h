// One process's term as coordinator: from acquiring the lease until the request ends or the lease is lost.
#pragma once

#include <atomic>
#include <mutex>

#include "engine/driver/interruptible_store.h"
#include "engine/scheduling/worker_channel.h"
#include "engine/state/lease.h"

namespace nsrebuild::engine {

// Runs the driver in one thread, and renews the lease in another. Destruction stops both.
class Term {
 public:
  // `on_end` is notified when has_ended becomes true.
  Term(const JobContext& context, const Program& program, const Control& control, const std::string& host,
       Worker& own_worker, Event& on_end);
  ~Term();

  // Does not wait for the threads, which may be blocked in a store operation.
  void request_stop();
  bool has_ended() const { return has_ended_; }
  // Whether the term ended so that another host can try what has timed out on this one.
  bool has_resigned() const { return has_resigned_; }
  // The failure that ended the term without a stored outcome, if there is one.
  std::optional<Failure> get_failure() const;

 private:
  void run_driver_thread(const Program& program, const std::string& request);
  Outcome run_driver(const Program& program, const std::string& request);
  void run_renewal_thread();
  // Runs `write`, and ends the term if it fails.
  void write_or_stop(const std::function<void()>& write);
  void set_stage_progress(Progress progress);
  OmapValues encode_progress();

  const std::string host_;
  const WorkerId own_worker_id_;
  Event& on_end_;
  const std::atomic<bool> is_never_interrupted_ = false;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<bool> has_ended_ = false;
  std::atomic<bool> has_resigned_ = false;
  InterruptibleStore counting_store_;
  const JobContext context_;
  const std::unique_ptr<Event> driver_wakeup_;
  const std::unique_ptr<Event> renewal_wakeup_;
  Lease lease_;
  WorkerChannel channel_;

  mutable std::mutex mutex_;
  std::optional<Progress> stage_progress_;
  std::optional<Failure> failure_;

  std::unique_ptr<Thread> renewal_thread_;
  std::unique_ptr<Thread> driver_thread_;
};

}  // namespace nsrebuild::engine
