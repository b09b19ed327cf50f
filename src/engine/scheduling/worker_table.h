// What the schedulers of concurrent stages share about the workers.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "engine/protocol.h"
#include "engine/scheduling/host_load.h"
#include "engine/scheduling/host_speeds.h"

namespace nsrebuild::engine {

class StageScheduler;

// An attempt without progress for this long probably waits for a monitor or a device that does not answer.
constexpr Duration kHungAttemptTimeout = std::chrono::seconds(30);
// A worker that does not answer a ping within this time gets no attempt, and its own may be copied.
constexpr Duration kPingTimeout = std::chrono::milliseconds(400);

// A worker on which a task fails gets no other until another host has shown whether the task is the cause.
// One whose attempts time out or stall is suspect: it may be cut off from the monitors, so others are
// preferred.
class WorkerHealth {
 public:
  bool is_usable() const { return open_failure_count_ == 0 && !is_excluded(); }
  bool is_excluded() const { return own_failure_count_ >= kMaxOwnFailureCount; }
  // Whether it has committed since its last failure.
  bool is_proven() const { return is_proven_; }
  bool is_suspect(Duration now) const { return now < std::max(timeout_expiry_time_, stall_expiry_time_); }
  // It stays so after the suspicion has expired, and then gets one attempt at a time.
  bool is_stalled() const { return stall_expiry_time_ != Duration(); }
  const std::string& get_error() const { return error_; }

  // The first timeout after a commit is probably that of a dead OSD, so only the retry goes to another
  // worker. Concurrent attempts count once.
  void record_timeout(Duration attempt_start_time, Duration now) {
    if (timeout_time_ && attempt_start_time < *timeout_time_) return;
    timeout_time_ = now;
    timeout_expiry_time_ =
        now + (std::exchange(has_recent_commit_, false) ? kBriefSuspectDuration : kSuspectDuration);
  }
  void record_stall(Duration now) { stall_expiry_time_ = now + kSuspectDuration; }
  void clear_stall() { stall_expiry_time_ = {}; }
  void record_commit() {
    timeout_expiry_time_ = stall_expiry_time_ = {};
    has_recent_commit_ = true;
    if (!is_usable()) return;
    is_proven_ = true;
    own_failure_count_ = 0;
  }
  void open_failure(std::string error) {
    ++open_failure_count_;
    is_proven_ = false;
    error_ = std::move(error);
  }
  // `is_own`: another host has completed the task. Concurrent failures count once.
  void close_failure(bool is_own) {
    if (--open_failure_count_ == 0 && is_own) ++own_failure_count_;
  }
  void lift_exclusion() { own_failure_count_ = 0; }

 private:
  static constexpr int kMaxOwnFailureCount = 3;
  static constexpr Duration kSuspectDuration = std::chrono::seconds(60);
  static constexpr Duration kBriefSuspectDuration = std::chrono::seconds(1);

  std::optional<Duration> timeout_time_;
  bool has_recent_commit_ = false;  // Since timeout_time_.
  Duration timeout_expiry_time_{};
  Duration stall_expiry_time_{};
  int open_failure_count_ = 0;
  int own_failure_count_ = 0;
  bool is_proven_ = false;
  std::string error_;
};

struct WorkerState {
  WorkerInfo info;
  bool is_live = false;
  WorkerHealth health;
  uint32_t blocked_thread_count = 0;
  uint64_t acknowledged_sequence = 0;
  uint64_t first_order_sequence = UINT64_MAX;  // Of the first assignment that had an attempt.
  // Of the latest assignment.
  uint64_t assignment_sequence = 0;
  uint64_t task_input_bytes = 0;
  Duration assignment_time{};
  Duration report_time{};
  std::optional<Duration> ping_time;  // Since its last report.
  Duration progress_time{};           // The latest of any of its attempts.
  Duration busy_since{};              // When it last got an attempt while it had none.
  Duration retry_time{};              // After a transient failure, the worker gets no attempt until then.
  std::map<AttemptId, StageScheduler*> attempts;
  // Attempts of an earlier coordinator that await adoption, and those that have been adopted or cancelled.
  std::map<AttemptId, AttemptReport> inherited_attempts;
  std::set<AttemptId> settled_attempts;

  bool is_usable() const { return is_live && health.is_usable(); }
  bool has_missed_ping(Duration now) const { return ping_time && now - *ping_time >= kPingTimeout; }
  size_t count_busy_threads() const {
    const auto is_running = [](const auto& entry) { return !entry.second.is_finished; };
    return attempts.size() + std::ranges::count_if(inherited_attempts, is_running) + blocked_thread_count;
  }
};

struct WorkerTable {
  DeviceHosts device_hosts;  // Current while a stage with StageSpec::get_task_osd runs.
  std::map<WorkerId, WorkerState> workers;
  std::map<WorkerId, bool> changed_workers;  // Those whose assignment must be sent, and whether urgently.
  HostSpeeds speeds;

  void mark_changed(WorkerId id, bool is_urgent) { changed_workers[id] |= is_urgent; }
  size_t count_live_threads() const {
    size_t thread_count = 0;
    for (const auto& [id, worker] : workers) thread_count += worker.is_live ? worker.info.thread_count : 0;
    return thread_count;
  }
};

}  // namespace nsrebuild::engine
