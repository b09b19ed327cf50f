#include "engine/scheduling/stage_scheduler.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

namespace nsrebuild::engine {
namespace {

// An attempt with no progress for this many progress intervals is copied. Each copy of a task doubles that.
constexpr int kStallFactor = 3;
constexpr Duration kMinProgressInterval = std::chrono::seconds(1);
// One large inode or directory has no checkpoint, and a copy would only repeat its work and its memory. So
// this much CPU time counts as progress too.
constexpr uint64_t kProgressCpuUs = 100'000;
constexpr int kMaxStallExponent = 8;
constexpr size_t kMinCopyLimit = 4;
constexpr size_t kAttemptsPerCopy = 20;
constexpr int kProgressSmoothingFactor = 8;
constexpr Duration kMinAgeForYield = std::chrono::milliseconds(100);
// With one task per host, idle threads do not mean idle cores, and each part of a split task reads from every
// peer again. So such a stage is split only once half of its tasks are complete, or it is long.
constexpr size_t kMinHostsForLateYields = 64;
constexpr Duration kMaxYieldDelay = std::chrono::seconds(3);
// After this long, an unanswered yield request no longer counts as work for an idle thread.
constexpr Duration kYieldTimeout = std::chrono::milliseconds(300);

bool do_task_ranges_overlap(const std::deque<TaskRange>& left, const std::deque<TaskRange>& right) {
  return std::find_first_of(left.begin(), left.end(), right.begin(), right.end(),
                            [](const TaskRange& a, const TaskRange& b) {
                              return a.task_index == b.task_index && do_ranges_overlap(a.range, b.range);
                            }) != left.end();
}

// Removes the keys up to the end of `done`, which must end within one of `task_ranges`.
void remove_keys_through(std::deque<TaskRange>& task_ranges, const TaskRange& done) {
  const KeyRange last_key{done.range.last, done.range.last};
  while (task_ranges.front().task_index != done.task_index ||
         !do_ranges_overlap(task_ranges.front().range, last_key))
    task_ranges.pop_front();
  if (done.range.last == task_ranges.front().range.last) return task_ranges.pop_front();
  task_ranges.front().range.first = done.range.last + 1;
}

// The workers commit at most 333 times per second, and ten times less often as a stage grows old. A failure
// then costs a sixteenth of the stage's time.
Duration choose_checkpoint_interval(size_t thread_count, Duration stage_age) {
  const Duration min_interval = std::chrono::milliseconds(3 * thread_count);
  return std::clamp(stage_age / 16, min_interval, 10 * min_interval);
}

}  // namespace

StageScheduler::StageScheduler(Runtime& runtime, WorkerTable& table, const Stage& stage, StageLaunch launch,
                               std::function<void(Commit)> accept_commit)
    : runtime_(runtime),
      table_(table),
      stage_(stage),
      launch_(std::move(launch)),
      accept_commit_(std::move(accept_commit)),
      start_time_(runtime.get_monotonic_time()),
      thread_count_(table.count_live_threads()),
      queue_(stage, launch_.osds, table.device_hosts),
      failures_(table) {}

StageScheduler::~StageScheduler() {
  for (const auto& [id, attempt] : attempts_) {
    table_.workers[attempt.worker_id].attempts.erase(id);
    table_.mark_changed(attempt.worker_id, true);
  }
  std::vector<HostWork> work;
  work.reserve(shares_.size());
  for (const auto& [id, share] : shares_)
    work.push_back({table_.workers[id].info.host, share.busy_time, share.committed_task_count});
  if (stage_.is_complete()) table_.speeds.add_stage(work);
}

size_t StageScheduler::count_waiting_tasks() const {
  const size_t remaining_count = stage_.task_count - stage_.completed_task_count;
  return queue_.is_empty() ? 0 : remaining_count - std::min(remaining_count - 1, attempts_.size());
}

size_t StageScheduler::count_waiting_retries() const {
  return absl::c_count_if(failures_.list_task_indexes(), [&](uint32_t task_index) {
    return !queue_.get_queued_keys(task_index).is_empty();
  });
}

void StageScheduler::run_or_fail(const std::function<void()>& action) {
  try {
    if (!error_) action();
  } catch (const std::exception&) {
    error_ = std::current_exception();
  }
}

void StageScheduler::abandon_retries() {
  run_or_fail([&] { failures_.throw_first_error(); });
}

void StageScheduler::adopt_attempts(WorkerState& worker, Duration now) {
  for (auto entry = worker.inherited_attempts.begin(); entry != worker.inherited_attempts.end();) {
    auto& [id, report] = *entry;
    if (report.origin->stage_digest != launch_.stage_digest || has_ended()) {
      ++entry;
      continue;
    }
    if (adopt_attempt(worker, report, now)) run_or_fail([&] { handle_attempt_report(entry->second, now); });
    worker.settled_attempts.insert(id);
    table_.mark_changed(worker.info.id, true);
    entry = worker.inherited_attempts.erase(entry);
  }
}

// The earlier coordinator may have logged commits that it did not confirm. Those that it confirmed and did
// not log are in the queue.
bool StageScheduler::adopt_attempt(WorkerState& worker, AttemptReport& report, Duration now) {
  const AttemptOrigin& origin = *report.origin;
  std::deque<TaskRange> remaining(origin.task_ranges.begin(), origin.task_ranges.end());
  if (origin.last_accepted) remove_keys_through(remaining, *origin.last_accepted);
  const auto is_covered = [&](const TaskRange& task_range) {
    return absl::c_none_of(stage_.uncovered[task_range.task_index].get_ranges(),
                           [&](KeyRange range) { return do_ranges_overlap(range, task_range.range); });
  };
  const auto is_queued = [&](const TaskRange& task_range) {
    return queue_.get_queued_keys(task_range.task_index).contains_range(task_range.range);
  };
  // Each later replay of the log would omit such a commit.
  if (launch_.has_revoked_run && absl::c_any_of(report.commits, launch_.has_revoked_run)) return false;
  size_t logged_count = 0;
  for (; logged_count < report.commits.size() &&
         absl::c_all_of(report.commits[logged_count].task_ranges, is_covered);
       ++logged_count) {
    remove_keys_through(remaining, report.commits[logged_count].task_ranges.back());
  }
  if (remaining.empty() || !absl::c_all_of(remaining, is_queued)) return false;
  for (const TaskRange& task_range : remaining) queue_.remove_task_range(task_range);
  RunningAttempt& attempt = add_attempt(report.id, worker, origin.task_ranges, now);
  attempt.task_ranges = std::move(remaining);
  attempt.accepted_commit_count = report.first_commit_index + logged_count;
  attempt.first_assignment_sequence = 0;
  return true;
}

void StageScheduler::handle_report(Report& report, Duration now) {
  const auto share = shares_.find(report.worker.id);
  if (share == shares_.end() || error_) return;
  for (const WorkerOperations& operations : report.operations) {
    if (operations.descriptor_id == get_descriptor_id(report.worker.id))
      share->second.operations = operations;
  }
  run_or_fail([&] {
    for (AttemptReport& attempt_report : report.attempts) handle_attempt_report(attempt_report, now);
  });
  if (!report.is_gone || has_ended()) return;
  for (const AttemptId id : share->second.attempt_ids) stall_attempt(id);
}

void StageScheduler::record_progress(RunningAttempt& attempt, Duration now) {
  if (attempt.progress_time == now) return;
  mean_progress_interval_ +=
      (attempt.report_time - attempt.progress_time - mean_progress_interval_) / kProgressSmoothingFactor;
  attempt.progress_time = now;
  WorkerState& worker = table_.workers[attempt.worker_id];
  worker.progress_time = now;
  worker.health.clear_stall();
}

void StageScheduler::handle_attempt_report(AttemptReport& report, Duration now) {
  const auto found = attempts_.find(report.id);
  if (found == attempts_.end()) return;
  RunningAttempt& attempt = found->second;
  for (; attempt.ordered_task_ranges.size() > report.task_range_count; attempt.task_ranges.pop_back()) {
    if (!attempt.is_stalled) queue_.add_task_range(attempt.task_ranges.back());
    attempt.ordered_task_ranges.pop_back();
  }
  if (std::tie(report.task_range_index, report.next_key) >
      std::tie(attempt.task_range_index, attempt.next_key)) {
    record_progress(attempt, now);
    attempt.task_range_index = report.task_range_index;
    attempt.next_key = report.next_key;
    attempt.progress_fraction = static_cast<double>(report.progress_ppm) / 1e6;
  }
  while (attempt.accepted_commit_count < report.first_commit_index + report.commits.size()) {
    accept_commit(report.id,
                  std::move(report.commits[attempt.accepted_commit_count++ - report.first_commit_index]));
    record_progress(attempt, now);
  }
  if (attempt.progress_time == now || report.cpu_us >= attempt.progress_cpu_us + kProgressCpuUs) {
    attempt.progress_time = now;
    attempt.progress_cpu_us = report.cpu_us;
  }
  attempt.report_time = now;
  attempt.is_finished = report.is_finished;
  if (report.failure) handle_failure(attempt, *report.failure, now);
  if (report.is_finished) remove_attempt(report.id);
}

void StageScheduler::handle_failure(const RunningAttempt& attempt, const Failure& failure, Duration now) {
  if (failure.kind == FailureKind::kCorruptRun) throw CorruptRunError(failure.message, failure.run_id);
  WorkerState& worker = table_.workers[attempt.worker_id];
  const auto [task_index, range] = attempt.ordered_task_ranges[attempt.task_range_index];
  if (may_depend_on_host(failure)) {
    return failures_.add_failure(task_index, std::clamp(attempt.next_key, range.first, range.last),
                                 attempt.worker_id, failure);
  }
  if (failure.kind == FailureKind::kFatal || failure.kind == FailureKind::kPoolFull)
    throw Error(failure.message, failure.exit_code);
  const std::string reason =
      fmt::format("{} on {}: {}", describe_task(task_index), worker.info.host, failure.message);
  if (task_errors_.insert_or_assign(task_index, reason).second) spdlog::warn("retrying {}", reason);
  queue_.mark_failed(task_index);
  if (failure.kind == FailureKind::kTransient) worker.health.record_timeout(attempt.start_time, now);
  worker.retry_time = now + kRetryDelay;
}

void StageScheduler::accept_commit(AttemptId id, Commit commit) {
  RunningAttempt& attempt = attempts_.at(id);
  cancel_overlapping_attempts(id);
  if (attempt.is_stalled) {
    for (const TaskRange& task_range : attempt.task_ranges) queue_.remove_task_range(task_range);
    attempt.is_stalled = false;
    stalled_attempts_.erase(id);
  }
  for (const TaskRange& task_range : commit.task_ranges) {
    task_errors_.erase(task_range.task_index);
    failures_.record_commit(task_range);
    shares_[attempt.worker_id].committed_task_count +=
        count_keys(task_range.range) / count_keys(stage_.definition.tasks[task_range.task_index].range);
    if (task_range.range.last != attempt.task_ranges.front().range.last)
      queue_.mark_splittable(task_range.task_index);
    remove_keys_through(attempt.task_ranges, task_range);
  }
  table_.workers[attempt.worker_id].health.record_commit();
  table_.mark_changed(attempt.worker_id, false);
  accept_commit_(std::move(commit));
}

void StageScheduler::cancel_overlapping_attempts(AttemptId id) {
  std::set<AttemptId> candidates;
  for (const TaskRange& task_range : attempts_.at(id).task_ranges) {
    if (const auto found = contested_tasks_.find(task_range.task_index); found != contested_tasks_.end())
      candidates.insert(found->second.begin(), found->second.end());
  }
  for (const AttemptId other_id : candidates) {
    if (other_id != id && attempts_.contains(other_id) &&
        do_task_ranges_overlap(attempts_.at(id).task_ranges, attempts_.at(other_id).task_ranges)) {
      remove_attempt(other_id);
    }
  }
}

void StageScheduler::stall_attempt(AttemptId id) {
  RunningAttempt& attempt = attempts_.at(id);
  if (std::exchange(attempt.is_stalled, true)) return;
  stalled_attempts_.insert(id);
  for (const TaskRange& task_range : attempt.task_ranges) {
    queue_.add_task_range(task_range);
    contested_tasks_[task_range.task_index].insert(id);
  }
}

void StageScheduler::release_task(uint32_t task_index, AttemptId id) {
  const auto found = contested_tasks_.find(task_index);
  if (found != contested_tasks_.end() && found->second.erase(id) > 0 && found->second.empty())
    contested_tasks_.erase(found);
}

void StageScheduler::remove_attempt(AttemptId id) {
  stall_attempt(id);
  const WorkerId worker_id = attempts_.at(id).worker_id;
  table_.workers[worker_id].attempts.erase(id);
  WorkerShare& share = shares_[worker_id];
  share.attempt_ids.erase(id);
  share.end_time = runtime_.get_monotonic_time();
  share.busy_time += share.end_time - attempts_.at(id).start_time;
  table_.mark_changed(worker_id, !attempts_.at(id).is_finished);
  stalled_attempts_.erase(id);
  for (const TaskRange& task_range : attempts_.at(id).ordered_task_ranges)
    release_task(task_range.task_index, id);
  attempts_.erase(id);
}

std::string_view StageScheduler::get_data_host(const RunningAttempt& attempt) const {
  return stage_.definition.tasks[attempt.ordered_task_ranges[attempt.task_range_index].task_index]
      .preferred_host;
}

HostLoad StageScheduler::measure_host_load() const {
  const size_t thread_count = table_.count_live_threads();
  HostLoad load = launch_.loaded_host_count > 0 ? HostLoad(thread_count, launch_.loaded_host_count, 1)
                                                : HostLoad(thread_count, queue_.get_host_count());
  for (const auto& [id, attempt] : attempts_) {
    if (!attempt.is_stalled) load.add_attempt(get_data_host(attempt));
  }
  return load;
}

void StageScheduler::start_attempts(std::vector<WorkerState*> idle_threads, Duration now) {
  const auto is_slow = [&](const WorkerState* worker) {
    return table_.speeds.get_slow_hosts().contains(worker->info.host);
  };
  // A slow host would finish last. It runs a task only if no other host can.
  if (stage_.definition.uses_grid &&
      (attempts_.size() > stalled_attempts_.size() || !absl::c_all_of(idle_threads, is_slow)))
    std::erase_if(idle_threads, is_slow);
  if (idle_threads.empty()) return;
  std::vector<std::string_view> hosts;
  hosts.reserve(idle_threads.size());
  for (const WorkerState* worker : idle_threads) hosts.emplace_back(worker->info.host);
  const std::vector<std::vector<TaskRange>> task_range_lists =
      queue_.distribute_task_ranges(hosts, measure_host_load());
  for (size_t index = 0; index < task_range_lists.size(); ++index) {
    const std::vector<TaskRange>& task_ranges = task_range_lists[index];
    if (task_ranges.empty()) continue;
    add_attempt(runtime_.generate_random(), *idle_threads[index], task_ranges, now);
  }
}

void StageScheduler::start_retries(std::vector<WorkerState*> idle_threads, Duration now) {
  absl::c_stable_partition(idle_threads,
                           [](const WorkerState* worker) { return worker->health.is_proven(); });
  auto next_thread = idle_threads.begin();
  for (const uint32_t task_index : failures_.list_task_indexes()) {
    if (next_thread == idle_threads.end()) return;
    std::vector<TaskRange> task_ranges;
    for (const KeyRange range : queue_.get_queued_keys(task_index).get_ranges())
      task_ranges.push_back({task_index, range});
    for (const TaskRange& task_range : task_ranges) queue_.remove_task_range(task_range);
    if (!task_ranges.empty()) add_attempt(runtime_.generate_random(), **next_thread++, task_ranges, now);
  }
}

StageScheduler::RunningAttempt& StageScheduler::add_attempt(AttemptId id, WorkerState& worker,
                                                            const std::vector<TaskRange>& task_ranges,
                                                            Duration now) {
  if (worker.attempts.empty()) worker.busy_since = now;
  worker.attempts[id] = this;
  for (const TaskRange& task_range : task_ranges) {
    if (const auto found = contested_tasks_.find(task_range.task_index); found != contested_tasks_.end())
      found->second.insert(id);
  }
  shares_[worker.info.id].attempt_ids.insert(id);
  table_.mark_changed(worker.info.id, true);
  return attempts_[id] = {.worker_id = worker.info.id,
                          .task_ranges = {task_ranges.begin(), task_ranges.end()},
                          .ordered_task_ranges = task_ranges,
                          .start_time = now,
                          .progress_time = now,
                          .report_time = now,
                          .next_key = task_ranges.front().range.first};
}

// When the OSDs are overloaded every attempt is slow, and copies would add to the load. So the timeout
// follows the other attempts' pace, and only a few attempts have copies at one time: one per data host.
void StageScheduler::copy_stalled_attempts(size_t idle_thread_count, Duration now) {
  const Duration timeout = kStallFactor * std::max(kMinProgressInterval, mean_progress_interval_);
  size_t copied_count = 0;
  std::set<std::string_view> copied_hosts;
  for (const AttemptId id : stalled_attempts_) {
    if (!table_.workers[attempts_[id].worker_id].is_live) continue;
    ++copied_count;
    copied_hosts.insert(get_data_host(attempts_[id]));
  }
  const size_t max_copied_count = kMinCopyLimit + attempts_.size() / kAttemptsPerCopy;
  size_t copy_limit =
      std::min(idle_thread_count, max_copied_count - std::min(max_copied_count, copied_count));
  for (const auto& [id, attempt] : attempts_) {
    if (copy_limit == 0) return;
    if (attempt.is_stalled || now - attempt.progress_time < timeout) continue;
    // A worker that sends no reports fails its probes instead.
    WorkerState& worker = table_.workers[attempt.worker_id];
    const Duration stall_time = worker.report_time - attempt.progress_time;
    const uint32_t task_index = attempt.ordered_task_ranges[attempt.task_range_index].task_index;
    int& copy_count = copy_counts_[task_index];
    if (stall_time < timeout * (1 << std::min(copy_count, kMaxStallExponent))) continue;
    // A device reader may take long to start, and a copy would either wait for it too or use librados.
    if (queue_.is_bound(task_index) && stall_time < kHungAttemptTimeout) continue;
    // A copy would wait for the same loaded or dead OSDs, and repeat every operation since the last commit.
    if (launch_.loaded_host_count > 0 && stall_time < 2 * kHungAttemptTimeout) continue;
    if (queue_.get_host_count() > 1 && !copied_hosts.insert(get_data_host(attempt)).second) continue;
    ++copy_count;
    --copy_limit;
    // librados can wait for the monitors without a timeout, so a copy on this worker might stall too.
    if (now - worker.progress_time >= timeout) worker.health.record_stall(now);
    stall_attempt(id);
  }
}

// Prefers the attempts with the most remaining time.
void StageScheduler::request_yields(size_t thread_count, const std::set<std::string_view>& idle_hosts,
                                    Duration now) {
  if (stage_.definition.uses_grid && queue_.get_host_count() >= kMinHostsForLateYields &&
      2 * stage_.completed_task_count < stage_.task_count && now - start_time_ < kMaxYieldDelay) {
    return;
  }
  HostLoad load = measure_host_load();
  std::vector<std::pair<double, AttemptId>> candidates;
  for (const auto& [id, attempt] : attempts_) {
    if (attempt.yield_request_time) {
      load.add_attempt(get_data_host(attempt));
      if (now - *attempt.yield_request_time < kYieldTimeout && --thread_count == 0) return;
    } else if (!attempt.is_stalled && now - attempt.start_time >= kMinAgeForYield) {
      const double fraction = attempt.progress_fraction > 0 ? attempt.progress_fraction : 0.5;
      candidates.emplace_back(
          static_cast<double>((now - attempt.start_time).count()) * (1 - fraction) / fraction, id);
    }
  }
  std::sort(candidates.rbegin(), candidates.rend());
  for (const auto& [remaining_us, id] : candidates) {
    RunningAttempt& attempt = attempts_[id];
    if (load.count_free_slots(get_data_host(attempt)) == 0) continue;
    const auto task_ranges = std::span(attempt.ordered_task_ranges).subspan(attempt.task_range_index);
    const std::string& host = table_.workers[attempt.worker_id].info.host;
    queue_.record_remaining_time(host, Duration(std::llround(remaining_us)), now - start_time_);
    if (!idle_hosts.empty() && !queue_.can_move_task_ranges(task_ranges, host, idle_hosts)) continue;
    load.add_attempt(get_data_host(attempt));
    attempt.yield_request_time = now;
    table_.mark_changed(attempt.worker_id, true);
    if (--thread_count == 0) return;
  }
}

void StageScheduler::add_orders(WorkerId worker_id, Assignment& assignment,
                                InlineDescriptors& descriptors) const {
  const auto share = shares_.find(worker_id);
  if (share == shares_.end()) return;
  const uint64_t acknowledged_sequence = table_.workers.at(worker_id).acknowledged_sequence;
  assignment.descriptor_ids.insert(get_descriptor_id(worker_id));
  if (launch_.inline_descriptor && acknowledged_sequence < share->second.first_assignment_sequence)
    descriptors[get_descriptor_id(worker_id)] = launch_.inline_descriptor;
  // It includes the time under earlier coordinators.
  const Duration logged_age(static_cast<int64_t>(stage_.last_commit_time_us - stage_.definition.time_us));
  const Duration checkpoint_interval = choose_checkpoint_interval(
      thread_count_, std::max(logged_age, runtime_.get_monotonic_time() - start_time_));
  for (const AttemptId id : share->second.attempt_ids) {
    const RunningAttempt& attempt = attempts_.at(id);
    // It should commit before the task's error recurs, or a copy's commit discards its work.
    const bool commits_early =
        attempt.is_stalled ||
        task_errors_.contains(attempt.ordered_task_ranges[attempt.task_range_index].task_index);
    AttemptOrder& order = assignment.attempts.emplace_back();
    order = {id,
             get_descriptor_id(worker_id),
             attempt.yield_request_time.has_value(),
             attempt.accepted_commit_count,
             launch_.stage_digest,
             commits_early ? 0 : static_cast<uint64_t>(checkpoint_interval.count())};
    if (acknowledged_sequence >= attempt.first_assignment_sequence) continue;
    order.task_ranges = attempt.ordered_task_ranges;
    for (const TaskRange& task_range : order.task_ranges)
      order.task_parameters.push_back(launch_.get_task_parameters(task_range));
  }
}

void StageScheduler::record_assignment(WorkerId worker_id, uint64_t sequence) {
  const auto share = shares_.find(worker_id);
  if (share == shares_.end()) return;
  share->second.first_assignment_sequence = std::min(share->second.first_assignment_sequence, sequence);
  for (const AttemptId id : share->second.attempt_ids)
    attempts_[id].first_assignment_sequence = std::min(attempts_[id].first_assignment_sequence, sequence);
}

}  // namespace nsrebuild::engine
