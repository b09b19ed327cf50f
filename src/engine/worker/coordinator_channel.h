// A worker's end of the protocol: it watches the mailboxes, stores heartbeats and sends reports. Only its own
// threads wait for the store, so an OSD that does not answer cannot silence the worker.
#pragma once

#include <atomic>
#include <exception>
#include <mutex>

#include "engine/protocol.h"

namespace nsrebuild::engine {

// Thread-safe, except that one thread calls send_report.
class CoordinatorChannel {
 public:
  using StateEncoder = std::function<std::string(bool is_heartbeat)>;
  using Receiver = std::function<void(std::string_view)>;

  // `encode_state` returns a new encoded Report. `receive_message` gets each encoded MailboxMessage.
  CoordinatorChannel(const JobContext& context, const WorkerInfo& worker, StateEncoder encode_state,
                     Receiver receive_message);

  // The callbacks run from then until the destructor returns, which must follow request_stop.
  void start_threads();
  void request_stop();
  bool has_failed() const { return has_failed_; }
  // Throws the error that ended the heartbeats, if there is one.
  void check_health() const;

  void set_request_running(bool is_running) { is_request_running_ = is_running; }
  void set_heartbeat_interval(Duration interval) { heartbeat_interval_ = interval; }
  void set_local_receiver(Receiver receiver);
  // Later reports go to the next inbox, unless it has just been changed.
  void change_inbox();
  // Does not wait. Unless `is_due`, it reports only while the stored heartbeats are overdue.
  void send_report(bool is_due, bool has_attempts);

 private:
  void run_heartbeat_thread();
  void run_group_thread();
  std::unique_ptr<store::Watch> watch_mailbox(const store::ObjectId& mailbox);
  void store_heartbeat(bool is_first);
  void deliver_report(const std::string& report);
  void send_departure();

  const JobContext& context_;
  const WorkerInfo& worker_;
  const StateEncoder encode_state_;
  const Receiver receive_message_;
  const std::unique_ptr<Event> heartbeat_wakeup_;
  const std::unique_ptr<Event> group_wakeup_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_request_running_ = true;
  std::atomic<bool> is_watching_group_ = false;
  std::atomic<bool> has_attempts_ = false;
  std::atomic<Duration> heartbeat_interval_ = kMinHeartbeatInterval;
  std::atomic<Duration> heartbeat_time_;  // When the latest one that was stored began.
  std::atomic<uint64_t> inbox_index_;
  std::atomic<Duration> next_inbox_change_time_{};
  std::exception_ptr error_;  // Set before has_failed_.
  std::atomic<bool> has_failed_ = false;

  std::set<uint64_t> written_inboxes_;           // Used by the heartbeat thread only.
  std::optional<Duration> overdue_report_time_;  // Used by send_report only.

  std::mutex local_receiver_mutex_;
  Receiver local_receiver_;

  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace nsrebuild::engine
