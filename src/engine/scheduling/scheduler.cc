#include "engine/scheduling/scheduler.h"

#include <absl/algorithm/container.h>

#include <algorithm>

namespace nsrebuild::engine {
namespace {

constexpr Duration kBalanceInterval = std::chrono::milliseconds(50);
// Balancing and starting attempts visit all attempts. With more than these, both are done less often.
constexpr int64_t kAttemptsPerBalanceInterval = 4096;
// The branches of a driver that replays its stages reach their running ones within this time of each other.
// Some must first map the PGs of a pool.
constexpr Duration kAdoptionTimeout = std::chrono::seconds(5);
// Once only a few workers are busy, a stage waits for the slowest, so those are probed early.
constexpr Duration kProbeDelay = std::chrono::milliseconds(1200);
constexpr size_t kMinProbedWorkerCount = 4;
constexpr size_t kWorkersPerProbedWorker = 8;
// Most stages on the grid are shorter than the detection of a dead worker, and any host can run their tasks.
// So their last workers are pinged. See journal/fault-costs.md.
constexpr Duration kPingDelay = std::chrono::milliseconds(300);
constexpr size_t kWorkersPerPingedWorker = 32;
// The inputs of tasks list their runs, and stay in the coordinator's memory until they are acknowledged.
constexpr uint64_t kMaxUnacknowledgedBytes = 32 << 20;

// An agent that reaches the OSDs but no monitor sends heartbeats while its tasks hang.
bool is_working(const WorkerState& worker, Duration now) {
  if (!worker.is_usable() || worker.health.is_suspect(now) || worker.health.is_stalled()) return false;
  const size_t hung_count = absl::c_count_if(worker.attempts, [&](const auto& attempt) {
    return now - attempt.second->get_progress_time(attempt.first) >= kHungAttemptTimeout;
  });
  return hung_count + worker.blocked_thread_count < worker.info.thread_count;
}

// Stages that read devices use a worker one after the other. At once, the earlier would end no sooner than
// the later, because they share its cores and disks.
void remove_reading_workers(const std::list<StageScheduler>& stages, const StageScheduler& stage,
                            std::vector<WorkerState*>& idle_threads) {
  for (auto earlier = stages.begin(); &*earlier != &stage; ++earlier) {
    if (!earlier->reads_devices() || earlier->has_ended()) continue;
    if (earlier->has_queued_tasks()) return idle_threads.clear();
    std::erase_if(idle_threads, [&](const WorkerState* worker) {
      return absl::c_any_of(worker->attempts, [&](const auto& entry) { return entry.second == &*earlier; });
    });
  }
}

}  // namespace

StageScheduler& Scheduler::add_stage(const Stage& stage, StageLaunch launch,
                                     std::function<void(Commit)> accept_commit) {
  const Duration now = runtime_.get_monotonic_time();
  if (!first_stage_time_) first_stage_time_ = now;
  StageScheduler& added =
      stages_.emplace_back(runtime_, table_, stage, std::move(launch), std::move(accept_commit));
  for (auto& [id, worker] : table_.workers) added.adopt_attempts(worker, now);
  return added;
}

void Scheduler::remove_stage(const StageScheduler& stage) {
  stages_.remove_if([&](const StageScheduler& other) { return &other == &stage; });
  send_assignments();
}

void Scheduler::run_round() {
  const Duration now = runtime_.get_monotonic_time();
  for (Report& report : channel_.take_reports()) handle_report(report, now);
  const bool is_balance_due = !stages_.empty() && now >= next_balance_time_;
  if (is_balance_due && now - first_stage_time_.value_or(now) >= kAdoptionTimeout)
    expire_inherited_attempts();
  require_usable_worker();
  const std::vector<StageScheduler*> stages = list_stages_by_priority();
  int64_t attempt_count = 0;
  for (StageScheduler* stage : stages) {
    attempt_count += static_cast<int64_t>(stage->count_attempts());
    if (!is_balance_due && stage->count_attempts() > kAttemptsPerBalanceInterval) continue;
    if (stage->reads_devices() && (is_balance_due || stage->has_queued_tasks())) update_device_hosts(now);
    if (stage->count_waiting_retries() > 0) stage->start_retries(list_idle_threads(own_worker_id_, now), now);
    if (!stage->has_queued_tasks()) continue;
    std::vector<WorkerState*> idle_threads = list_idle_threads(stage->get_preferred_worker(), now);
    if (stage->reads_devices()) remove_reading_workers(stages_, *stage, idle_threads);
    stage->start_attempts(std::move(idle_threads), now);
  }
  if (is_balance_due && !stages.empty()) {
    next_balance_time_ = now + kBalanceInterval * (1 + attempt_count / kAttemptsPerBalanceInterval);
    balance_attempts(stages, now);
    probe_silent_workers(now);
    ping_last_workers(now);
  }
  send_assignments();
}

void Scheduler::handle_report(Report& report, Duration now) {
  WorkerState& worker = table_.workers[report.worker.id];
  worker.info = report.worker;
  worker.is_live = !report.is_gone;
  worker.blocked_thread_count = report.blocked_thread_count;
  worker.acknowledged_sequence = report.assignment_sequence;
  worker.report_time = now;
  worker.ping_time.reset();
  // Its stalled attempts have returned, so they were only slow.
  if (report.attempts.empty() && report.blocked_thread_count == 0) worker.health.clear_stall();
  worker.inherited_attempts.clear();
  for (const AttemptReport& attempt : report.attempts) {
    if (attempt.origin && !worker.settled_attempts.contains(attempt.id))
      worker.inherited_attempts[attempt.id] = attempt;
  }
  for (StageScheduler& stage : stages_) {
    stage.handle_report(report, now);
    stage.adopt_attempts(worker, now);
  }
}

void Scheduler::expire_inherited_attempts() {
  for (auto& [id, worker] : table_.workers) {
    for (const auto& [attempt_id, report] : std::exchange(worker.inherited_attempts, {})) {
      worker.settled_attempts.insert(attempt_id);
      table_.mark_changed(id, true);
    }
  }
}

// Without one, a failed task cannot be retried. If none has failed, the excluded workers are the last resort.
void Scheduler::require_usable_worker() {
  if (absl::c_any_of(table_.workers, [](const auto& entry) { return entry.second.is_usable(); })) return;
  for (StageScheduler& stage : stages_) stage.abandon_retries();
  for (auto& [id, worker] : table_.workers) worker.health.lift_exclusion();
}

void Scheduler::probe_silent_workers(Duration now) {
  const auto is_busy = [](const auto& entry) {
    return entry.second.is_live && (!entry.second.attempts.empty() || entry.second.ping_time);
  };
  const size_t busy_count = absl::c_count_if(table_.workers, is_busy);
  // A stored heartbeat takes up to one poll to arrive.
  const Duration delay = busy_count <= kMinProbedWorkerCount + table_.workers.size() / kWorkersPerProbedWorker
                             ? kProbeDelay
                             : channel_.get_heartbeat_interval() + kProbeDelay;
  for (const auto& entry : table_.workers) {
    const auto& [id, worker] = entry;
    if (is_busy(entry) && id != own_worker_id_ &&
        now - std::max(worker.report_time, worker.busy_since) >= delay)
      channel_.probe_worker(id);
  }
}

void Scheduler::ping_last_workers(Duration now) {
  std::vector<WorkerState*> last_workers;
  for (auto& [id, worker] : table_.workers) {
    const auto uses_grid = [](const auto& attempt) { return attempt.second->uses_grid(); };
    if (!worker.is_live || absl::c_none_of(worker.attempts, uses_grid)) continue;
    if (worker.has_missed_ping(now)) {
      for (const auto& attempt : worker.attempts) {
        if (uses_grid(attempt)) attempt.second->stall_attempt(attempt.first);
      }
    } else if (id != own_worker_id_) {
      last_workers.push_back(&worker);
    }
  }
  if (last_workers.size() > 1 + table_.workers.size() / kWorkersPerPingedWorker) return;
  for (WorkerState* worker : last_workers) {
    if (worker->ping_time || now - std::max(worker->report_time, worker->busy_since) < kPingDelay) continue;
    worker->ping_time = now;
    channel_.ping_worker(worker->info.id);
  }
}

void Scheduler::describe_exclusions(Progress& progress) const {
  for (const auto& [id, worker] : table_.workers) {
    if (worker.is_live && worker.health.is_excluded() && ++progress.excluded_agent_count <= kMaxListedCount)
      progress.excluded_agents.push_back({worker.info.host, worker.health.get_error()});
  }
}

// The stage with the fewest tasks is first, because it takes the fewest threads from the others.
std::vector<StageScheduler*> Scheduler::list_stages_by_priority() {
  std::vector<StageScheduler*> stages;
  for (StageScheduler& stage : stages_) {
    if (!stage.has_ended()) stages.push_back(&stage);
  }
  std::ranges::stable_sort(stages, {}, [](const StageScheduler* stage) {
    return stage->is_urgent() ? 0 : stage->get_task_count();
  });
  return stages;
}

bool Scheduler::has_working_agent(Duration now) const {
  return absl::c_any_of(table_.workers, [&](const auto& entry) {
    return entry.second.info.is_agent && is_working(entry.second, now);
  });
}

void Scheduler::update_device_hosts(Duration now) {
  table_.device_hosts.clear();
  // Without agents, the requesting process runs the tasks.
  const bool has_agent = has_working_agent(now);
  for (const auto& [id, worker] : table_.workers) {
    if (worker.info.device_reader_count > 0 && (worker.info.is_agent || !has_agent) &&
        is_working(worker, now))
      table_.device_hosts[worker.info.host] += worker.info.device_reader_count;
  }
}

// Lists each worker's first idle thread, then each one's second, and so on: work spreads over the hosts.
// Faster hosts come first, since a stage of few tasks waits for each of them.
std::vector<WorkerState*> Scheduler::list_idle_threads(WorkerId preferred_worker, Duration now) {
  const bool has_agent = has_working_agent(now);
  const bool has_working_worker = has_agent || absl::c_any_of(table_.workers, [&](const auto& entry) {
                                    return is_working(entry.second, now);
                                  });
  // The load that each thread would add to, and the slowdown of its host.
  std::vector<std::pair<std::pair<size_t, double>, WorkerState*>> threads;
  for (auto& [id, worker] : table_.workers) {
    const bool is_preferred = id == preferred_worker;
    if (!worker.is_usable() || now < worker.retry_time || worker.has_missed_ping(now) ||
        (has_working_worker && worker.health.is_suspect(now)) ||
        (has_agent && !worker.info.is_agent && !is_preferred))
      continue;
    size_t max_load = worker.info.thread_count;
    if (has_working_worker && worker.health.is_stalled())
      max_load = std::min<size_t>(max_load, worker.blocked_thread_count + 1);
    for (size_t load = worker.count_busy_threads(); load < max_load; ++load) {
      threads.push_back({{is_preferred && load == worker.count_busy_threads() ? 0 : load + 1,
                          table_.speeds.get_slowdown(worker.info.host)},
                         &worker});
    }
  }
  std::ranges::stable_sort(threads, {}, [](const auto& thread) { return thread.first; });
  std::vector<WorkerState*> idle_threads;
  idle_threads.reserve(threads.size());
  for (const auto& [priority, worker] : threads) idle_threads.push_back(worker);
  return idle_threads;
}

// Idle threads get copies and parts of running attempts. Without any, a retry or a small stage takes threads
// from the largest one, whose attempts may last for hours.
void Scheduler::balance_attempts(std::span<StageScheduler* const> stages, Duration now) {
  const std::vector<WorkerState*> idle_threads = list_idle_threads(0, now);
  const size_t idle_thread_count = idle_threads.size();
  if (idle_thread_count > 0) {
    std::set<std::string_view> idle_hosts;
    if (absl::c_any_of(stages, std::mem_fn(&StageScheduler::reads_devices))) {
      for (const WorkerState* worker : idle_threads) idle_hosts.insert(worker->info.host);
    }
    for (StageScheduler* stage : stages) {
      stage->copy_stalled_attempts(idle_thread_count, now);
      stage->request_yields(idle_thread_count, idle_hosts, now);
    }
    return;
  }
  const size_t thread_count = table_.count_live_threads();
  size_t missing_thread_count = 0;
  for (const StageScheduler* stage : stages.first(stages.size() - 1)) {
    if (stage->is_urgent() || 2 * stage->get_task_count() <= thread_count)
      missing_thread_count += stage->count_waiting_tasks();
  }
  for (const StageScheduler* stage : stages) missing_thread_count += stage->count_waiting_retries();
  if (missing_thread_count > 0) stages.back()->request_yields(missing_thread_count, {}, now);
}

// A worker that never receives its assignment must not delay those of the others.
uint64_t Scheduler::count_unacknowledged_bytes(Duration now) const {
  const Duration timeout = get_worker_timeout(channel_.get_heartbeat_interval());
  uint64_t bytes = 0;
  for (const auto& [id, worker] : table_.workers) {
    if (worker.is_live && worker.acknowledged_sequence < worker.assignment_sequence &&
        now - worker.assignment_time < timeout)
      bytes += worker.task_input_bytes;
  }
  return bytes;
}

void Scheduler::send_assignments() {
  const Duration now = runtime_.get_monotonic_time();
  uint64_t unacknowledged_bytes = table_.changed_workers.empty() ? 0 : count_unacknowledged_bytes(now);
  while (!table_.changed_workers.empty() && unacknowledged_bytes <= kMaxUnacknowledgedBytes) {
    const auto [worker_id, is_urgent] = *table_.changed_workers.begin();
    table_.changed_workers.erase(worker_id);
    WorkerState& worker = table_.workers[worker_id];
    Assignment assignment;
    InlineDescriptors descriptors;
    for (const auto& [id, report] : worker.inherited_attempts) assignment.attempts.push_back({id});
    for (const StageScheduler& stage : stages_) stage.add_orders(worker_id, assignment, descriptors);
    const bool has_attempts = !worker.attempts.empty();
    if (placement_ && has_attempts && worker.acknowledged_sequence < worker.first_order_sequence)
      descriptors[kPlacementDescriptorId] = placement_;
    worker.task_input_bytes = 0;
    for (const AttemptOrder& order : assignment.attempts) {
      for (const std::string& input : order.task_parameters) worker.task_input_bytes += input.size();
    }
    unacknowledged_bytes += worker.task_input_bytes;
    const uint64_t sequence =
        channel_.queue_assignment(worker_id, std::move(assignment), std::move(descriptors), is_urgent);
    worker.assignment_sequence = sequence;
    worker.assignment_time = now;
    if (has_attempts) worker.first_order_sequence = std::min(worker.first_order_sequence, sequence);
    for (StageScheduler& stage : stages_) stage.record_assignment(worker_id, sequence);
  }
  channel_.send_messages();
}

}  // namespace nsrebuild::engine
