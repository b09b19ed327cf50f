// The coordinator's end of the protocol: it receives reports, tracks which workers are live, and delivers
// assignments. A thread of its own polls the inboxes.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "engine/job_object.h"

namespace nsrebuild::engine {

// Thread-safe.
class WorkerChannel {
 public:
  // `on_report` is notified when take_reports has something to return.
  WorkerChannel(JobContext context, const Control& control, Event& on_report);
  ~WorkerChannel();

  // The latest report of each worker with a new one. A worker that timed out has is_gone set.
  std::vector<Report> take_reports();
  // Makes take_reports return the latest report of every live worker.
  void replay_reports();
  std::vector<WorkerInfo> list_live_workers() const;
  // At least the interval that any worker uses.
  Duration get_heartbeat_interval() const;
  // Whether a worker is live, and the others that registered earlier have had time to answer.
  // Throws StoreError with ETIMEDOUT if no poll of the inboxes has succeeded, and the last one has timed out.
  bool is_discovery_complete() const;
  bool has_polled() const;
  bool has_poll_timed_out() const;
  // Sets the fields that describe the workers.
  void describe_workers(Progress& progress) const;

  // The size of the large assignments that live workers have not acknowledged.
  uint64_t count_unacknowledged_bytes() const;
  // Sets the assignment's epoch and sequence number, and returns the latter.
  uint64_t send_assignment(WorkerId worker_id, Assignment assignment);

 private:
  struct Peer {
    Report report;
    bool is_live = false;
    Duration last_seen_time{};
    uint64_t assignment_sequence = 0;
    std::string assignment;  // Encoded. Empty once it is acknowledged.
    // When the first assignment after the one at acknowledged_sequence was sent.
    Duration assignment_time{};
    uint64_t acknowledged_sequence = 0;
  };

  void run_poll_thread();
  void poll_inboxes();
  void write_mailboxes(Duration poll_time);
  // Returns the id of a worker that is new to this coordinator, and may be dead.
  std::optional<WorkerId> receive_report(std::string_view encoded, bool is_polled);

  const JobContext context_;
  const uint64_t epoch_;
  const std::string build_id_;
  Event& on_report_;
  const std::unique_ptr<Event> wakeup_;
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::unique_ptr<store::Watch>> watches_;

  mutable std::mutex mutex_;
  std::map<WorkerId, Peer> peers_;
  uint64_t peak_worker_count_;  // Of live workers. peers_ also has every worker that has ever crashed.
  std::set<WorkerId> changed_peers_;
  std::optional<Duration> first_poll_time_;
  bool has_poll_timed_out_ = false;
  std::string poll_error_;
  std::set<std::string> mismatched_hosts_;

  std::unique_ptr<Thread> thread_;
};

}  // namespace nsrebuild::engine
