// The coordinator's end of the protocol: it receives reports, and tracks which workers are live. Each inbox
// has a thread of its own, so that an OSD that does not answer blocks no other.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "engine/scheduling/assignment_sender.h"
#include "engine/state/job_object.h"

namespace nsrebuild::engine {

class Worker;

// Thread-safe.
class WorkerChannel {
 public:
  // `on_report` is notified when take_reports has something to return. Messages to and from `own_worker`,
  // which is in this process, bypass the store.
  WorkerChannel(JobContext context, const Control& control, Worker& own_worker, Event& on_report);
  ~WorkerChannel();

  // The latest report of each worker with a new one. A worker that timed out has is_gone set.
  std::vector<Report> take_reports();
  std::vector<WorkerInfo> list_live_workers() const;
  // At least the interval that any worker uses.
  Duration get_heartbeat_interval() const;
  // Whether a worker is live, and the others that registered earlier have had time to answer.
  bool is_discovery_complete() const;
  // Whether a worker of another process is live, or may be live and unreachable from this host.
  bool may_have_other_workers() const;
  // Whether the latest access to an inbox, or to the mailboxes, has timed out.
  bool has_timed_out() const;
  // Sets the fields that describe the workers.
  void describe_workers(Progress& progress) const;

  // Sets the assignment's epoch and sequence number, and returns the latter. One that is not urgent may wait
  // for others.
  uint64_t queue_assignment(WorkerId worker_id, Assignment assignment, InlineDescriptors descriptors,
                            bool is_urgent);
  // Asks the worker for a report.
  void ping_worker(WorkerId worker_id);
  // The same, but without a report it times out sooner than by its heartbeats.
  void probe_worker(WorkerId worker_id);
  // Sends the messages that are due. Call it several times per second.
  void send_messages();

 private:
  struct Peer {
    Report report;
    bool is_live = false;
    Duration last_seen_time{};
    std::optional<Duration> probe_time;  // Of the first probe since the last report.
    bool has_failed_probe = false;       // It is not live for that reason.
  };

  struct Inbox {
    std::unique_ptr<Event> wakeup;
    std::optional<Duration> latency;  // Of the latest complete poll.
    Duration poll_time{};             // When that ended.
    std::optional<Failure> failure;   // Of the latest poll.
    std::unique_ptr<Thread> thread;
  };

  void run_inbox_thread(uint64_t index);
  void poll_inbox(uint64_t index, std::unique_ptr<store::Watch>& watch);
  void run_mailbox_thread();
  void receive_report(std::string_view encoded, bool is_polled);

  // These require mutex_.
  bool is_any_inbox_unreachable() const;
  Duration measure_latency() const;
  void expire_peers(Duration poll_time);

  const JobContext context_;
  const uint64_t epoch_;
  const std::string build_id_;
  const uint64_t initial_agent_count_;  // As the previous coordinator stored it.
  Worker& own_worker_;
  Event& on_report_;
  const std::unique_ptr<Event> mailbox_wakeup_;
  std::atomic<bool> is_stopping_ = false;

  mutable std::mutex mutex_;
  AssignmentSender sender_;
  std::map<WorkerId, Peer> peers_;
  uint64_t live_worker_count_ = 0;
  // Sets the heartbeat interval. The current count would shorten the timeouts just when workers are
  // overloaded.
  uint64_t peak_worker_count_;
  bool has_mailbox_timeout_ = false;
  std::set<WorkerId> changed_peers_;
  std::set<std::string> mismatched_hosts_;
  std::optional<Duration> first_poll_time_;
  Duration last_poll_time_{};     // When a poll last ended.
  Duration observation_start_{};  // Since then, the polls have had no long gap.
  Duration previous_observation_start_{};
  Duration last_discovery_time_{};  // When a worker was last found, or first answered.
  mutable bool is_discovery_complete_ = false;
  std::array<Inbox, kInboxCount> inboxes_;

  std::unique_ptr<Thread> mailbox_thread_;
};

}  // namespace nsrebuild::engine
