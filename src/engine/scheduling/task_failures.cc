#include "engine/scheduling/task_failures.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace nsrebuild::engine {
namespace {

// An agent confirms an error only if it has committed, because any number of agents may be broken.
constexpr size_t kRequiredConfirmationCount = 2;

}  // namespace

TaskFailures::~TaskFailures() {
  for (const auto& [task_index, task] : tasks_) {
    for (const WorkerId id : task.worker_ids) table_.workers[id].health.close_failure(false);
  }
}

std::vector<uint32_t> TaskFailures::list_task_indexes() const {
  std::vector<uint32_t> task_indexes;
  task_indexes.reserve(tasks_.size());
  for (const auto& [task_index, task] : tasks_) task_indexes.push_back(task_index);
  return task_indexes;
}

void TaskFailures::add_failure(uint32_t task_index, uint64_t key, WorkerId worker_id,
                               const Failure& failure) {
  Failure described = failure;
  described.message = fmt::format("a task on {}: {}", table_.workers[worker_id].info.host, failure.message);
  FailedTask& task =
      tasks_.try_emplace(task_index, FailedTask{failure_count_++, key, described}).first->second;
  task.key = std::max(task.key, key);
  if (!task.worker_ids.insert(worker_id).second) return;
  WorkerState& worker = table_.workers[worker_id];
  task.confirmation_count +=
      task.worker_ids.size() > 1 && (worker.health.is_proven() || !worker.info.is_agent);
  worker.health.open_failure(failure.message);
  if (task.confirmation_count >= kRequiredConfirmationCount)
    throw Error(task.failure.message, task.failure.exit_code);
}

void TaskFailures::record_commit(const TaskRange& task_range) {
  const auto found = tasks_.find(task_range.task_index);
  if (found == tasks_.end() || !do_ranges_overlap(task_range.range, {found->second.key, found->second.key}))
    return;
  for (const WorkerId id : found->second.worker_ids) {
    WorkerState& worker = table_.workers[id];
    worker.health.close_failure(true);
    spdlog::warn("another host has completed a task that failed on {}{}: {}", worker.info.host,
                 worker.health.is_excluded() ? ", which gets no more tasks" : "", worker.health.get_error());
  }
  tasks_.erase(found);
}

void TaskFailures::throw_first_error() const {
  const auto first =
      std::ranges::min_element(tasks_, {}, [](const auto& entry) { return entry.second.sequence; });
  if (first != tasks_.end()) throw Error(first->second.failure.message, first->second.failure.exit_code);
}

}  // namespace nsrebuild::engine
