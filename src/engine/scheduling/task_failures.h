// Decides whether a task's error is the task's or its host's, by what happens to the task on other hosts.
#pragma once

#include "engine/scheduling/worker_table.h"
#include "engine/state/catalog.h"

namespace nsrebuild::engine {

// The failures of one stage that may_depend_on_host. Not thread-safe.
class TaskFailures {
 public:
  explicit TaskFailures(WorkerTable& table) : table_(table) {}
  TaskFailures(const TaskFailures&) = delete;
  ~TaskFailures();

  std::vector<uint32_t> list_task_indexes() const;
  // `key` is the attempt's last checkpoint. Throws the task's first error once enough hosts have failed.
  void add_failure(uint32_t task_index, uint64_t key, WorkerId worker_id, const Failure& failure);
  // A commit of the key at which a task failed shows that the hosts were the cause.
  void record_commit(const TaskRange& task_range);
  // Throws the earliest error that is not resolved, if there is one.
  void throw_first_error() const;

 private:
  struct FailedTask {
    uint64_t sequence = 0;
    uint64_t key = 0;
    Failure failure;
    std::set<WorkerId> worker_ids;
    size_t confirmation_count = 0;  // The failures after the first that show the task to be the cause.
  };

  WorkerTable& table_;
  std::map<uint32_t, FailedTask> tasks_;  // By task index.
  uint64_t failure_count_ = 0;
};

}  // namespace nsrebuild::engine
