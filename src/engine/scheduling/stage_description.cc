// The methods of StageScheduler that describe its stage for `status` and the log. They change nothing.
#include <fmt/format.h>

#include <algorithm>

#include "engine/scheduling/stage_scheduler.h"

namespace nsrebuild::engine {

std::string StageScheduler::describe_task(uint32_t task_index) const {
  const std::string& description = stage_.definition.tasks[task_index].description;
  return description.empty() ? fmt::format("task {} of {}", task_index, stage_.definition.name) : description;
}

StageOperations StageScheduler::summarize_stage() const {
  const Duration now = runtime_.get_monotonic_time();
  std::vector<WorkerActivity> activities;
  for (const auto& [worker_id, share] : shares_) {
    if (!share.operations) continue;
    Duration busy_time = share.busy_time;
    for (const AttemptId id : share.attempt_ids) busy_time += now - attempts_.at(id).start_time;
    const Duration end_time = share.attempt_ids.empty() ? share.end_time : now;
    activities.push_back({table_.workers.at(worker_id).info.host, static_cast<uint64_t>(busy_time.count()),
                          &*share.operations, static_cast<uint64_t>((end_time - start_time_).count()),
                          share.committed_task_count});
  }
  return summarize_operations(activities);
}

void StageScheduler::describe_device_access(Progress& progress) const {
  if (!reads_devices()) return;
  std::set<std::string_view> hosts;
  for (const auto& [id, worker] : table_.workers) {
    const WorkerInfo& info = worker.info;
    if (worker.is_live && info.is_agent && info.device_reader_count == 0 &&
        queue_.has_preferred_host(info.host))
      hosts.insert(info.host);
  }
  progress.deviceless_host_count = hosts.size();
  progress.deviceless_hosts.assign(hosts.begin(),
                                   std::next(hosts.begin(), std::min(hosts.size(), kMaxListedCount)));
}

void StageScheduler::describe_attempts(Progress& progress, Duration worker_timeout) const {
  describe_device_access(progress);
  const Duration now = runtime_.get_monotonic_time();
  double done_tasks = stage_.covered_tasks;
  std::vector<const RunningAttempt*> oldest;
  for (const auto& [id, attempt] : attempts_) {
    oldest.push_back(&attempt);
    if (attempt.is_stalled) continue;
    const size_t first_index = attempt.ordered_task_ranges.size() - attempt.task_ranges.size();
    for (size_t index = first_index;
         index <= attempt.task_range_index && index < attempt.ordered_task_ranges.size(); ++index) {
      const TaskRange& task_range = attempt.task_ranges[index - first_index];
      const uint64_t last = index < attempt.task_range_index
                                ? task_range.range.last
                                : std::clamp(attempt.next_key, task_range.range.first, task_range.range.last);
      done_tasks += static_cast<double>(last - task_range.range.first) /
                    count_keys(stage_.definition.tasks[task_range.task_index].range);
    }
  }
  progress.stages[stage_.index].progress_ppm =
      static_cast<uint64_t>(1e6 * done_tasks / static_cast<double>(stage_.task_count));

  std::stable_sort(oldest.begin(), oldest.end(), [](const auto* left, const auto* right) {
    return std::tie(left->progress_time, left->start_time) <
           std::tie(right->progress_time, right->start_time);
  });
  const auto stalled_count = std::count_if(oldest.begin(), oldest.end(), [&](const auto* attempt) {
    return now - attempt->progress_time >= worker_timeout;
  });
  oldest.resize(std::min(oldest.size(), kMaxListedCount));
  const size_t first_listed_index = progress.slowest_tasks.size();
  for (const RunningAttempt* attempt : oldest) {
    progress.slowest_tasks.push_back(
        {table_.workers.at(attempt->worker_id).info.host,
         describe_task(attempt->ordered_task_ranges[attempt->task_range_index].task_index),
         static_cast<uint64_t>((now - attempt->start_time).count())});
  }
  if (stalled_count > 0) {
    const SlowTask& task = progress.slowest_tasks[first_listed_index];
    progress.wait_reasons.push_back(
        fmt::format("{} on {}: no progress for {} s{}", task.description, task.host,
                    (now - oldest.front()->progress_time) / std::chrono::seconds(1),
                    stalled_count > 1 ? fmt::format(", nor in {} other tasks", stalled_count - 1) : ""));
  }
  for (const auto& [task_index, reason] : task_errors_) {
    if (progress.wait_reasons.size() < 2 * kMaxListedCount) progress.wait_reasons.push_back(reason);
  }
}

}  // namespace nsrebuild::engine
