// The keys of a stage that no commit covers and no attempt owns, and their distribution to idle threads.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>

#include "engine/scheduling/task_copies.h"
#include "engine/state/catalog.h"

namespace nsrebuild::engine {

class TaskQueue {
 public:
  // The arguments must outlive the queue.
  TaskQueue(const Stage& stage, const StageOsds& osds, const DeviceHosts& device_hosts);

  bool is_empty() const { return queued_tasks_.empty(); }
  // The number of distinct preferred hosts in the stage.
  size_t get_host_count() const { return hosts_.size(); }
  bool has_preferred_host(std::string_view host) const { return hosts_.contains(host); }
  // Whether only hosts that can read the task's input from their devices get it.
  bool is_bound(uint32_t task_index) const { return !list_copies(task_index).empty(); }
  // Whether one of `idle_hosts` could get a part of `task_ranges`, which an attempt on `host` runs in order.
  bool can_move_task_ranges(std::span<const TaskRange> task_ranges, std::string_view host,
                            const std::set<std::string_view>& idle_hosts) const;
  // Takes the estimate for an attempt on `host`. A host that is far behind then shares its bound tasks.
  void record_remaining_time(std::string_view host, Duration remaining_time, Duration stage_age);
  const RangeSet& get_queued_keys(uint32_t task_index) const { return tasks_[task_index].queued; }
  // Queues the part of `task_range` that no commit covers.
  void add_task_range(const TaskRange& task_range);
  void remove_task_range(const TaskRange& task_range);
  // The task's function has committed at a checkpoint, so it accepts any range.
  void mark_splittable(uint32_t task_index) { tasks_[task_index].is_splittable = true; }
  // The task then runs alone and on any host, so that it cannot hold up other tasks.
  void mark_failed(uint32_t task_index) { tasks_[task_index].has_failed = true; }

  // Removes task ranges and returns them as one list per idle thread. `thread_hosts` has each idle thread's
  // host. A thread gets other hosts' tasks only if its own host has none, and while `load` allows it.
  std::vector<std::vector<TaskRange>> distribute_task_ranges(
      const std::vector<std::string_view>& thread_hosts, HostLoad load);

 private:
  struct Task {
    RangeSet queued;
    bool was_assigned = false;
    bool is_splittable = false;
    bool has_failed = false;
  };

  using OsdsByTask = std::map<uint32_t, int32_t>;

  TaskCopies::List list_copies(uint32_t task_index) const {
    return tasks_[task_index].has_failed ? TaskCopies::List() : copies_.list_copies(task_index);
  }
  // How many of `thread_count` idle threads the queued tasks can occupy.
  size_t count_usable_threads(size_t thread_count, const HostLoad& load) const;
  std::vector<TaskRange> list_task_ranges(size_t thread_count) const;
  void assign_bound_tasks(const std::vector<std::string_view>& thread_hosts,
                          std::vector<std::vector<TaskRange>>& attempts) const;
  void assign_host_tasks(const OsdsByTask& osds_by_task, std::span<std::vector<TaskRange>* const> attempts,
                         size_t reader_count) const;
  // Adds task ranges to the attempts of their preferred hosts, and returns the other task ranges.
  std::vector<TaskRange> assign_local_task_ranges(const std::vector<std::string_view>& thread_hosts,
                                                  size_t usable_thread_count,
                                                  std::vector<std::vector<TaskRange>>& attempts) const;
  void assign_remote_task_ranges(std::span<const TaskRange> task_ranges, const HostLoad& load,
                                 std::span<std::vector<TaskRange>*> attempts) const;
  std::string_view get_preferred_host(const TaskRange& task_range) const {
    return stage_.definition.tasks[task_range.task_index].preferred_host;
  }

  const Stage& stage_;
  const StageOsds& osds_;
  const DeviceHosts& device_hosts_;
  TaskCopies copies_;
  std::vector<Task> tasks_;
  std::set<uint32_t> queued_tasks_;
  absl::flat_hash_set<std::string_view> hosts_;
};

}  // namespace nsrebuild::engine
