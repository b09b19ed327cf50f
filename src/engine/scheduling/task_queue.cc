#include "engine/scheduling/task_queue.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace nsrebuild::engine {
namespace {

constexpr size_t kMaxTaskRangesPerAttempt = 128;
constexpr size_t kMaxSplitCount = 16;
// A host is slow if, once half of the stage is complete, it needs more than both of these.
constexpr Duration kMinSlowHostRemainingTime = std::chrono::seconds(2);
constexpr int kSlowHostStageAgeDivisor = 2;
// A slow host gets one task for this many of another host's.
constexpr double kSlowHostTaskCost = 4;

// Assigns task ranges to a set of threads in turn.
struct RoundRobin {
  std::vector<size_t> thread_indexes;
  size_t assigned_count = 0;

  size_t select_thread() { return thread_indexes[assigned_count++ % thread_indexes.size()]; }
};

size_t compute_share(size_t task_range_count, size_t thread_count) {
  return std::min(kMaxTaskRangesPerAttempt, (task_range_count + thread_count - 1) / thread_count);
}

using RangesByOsd = std::map<int32_t, std::vector<TaskRange>>;

void append_task_range(std::vector<TaskRange>& attempt, const TaskRange& task_range) {
  if (attempt.size() < kMaxTaskRangesPerAttempt) attempt.push_back(task_range);
}

// A reader is expensive to start, so each group of threads works through its OSDs one after the other.
void assign_osds_in_turn(const RangesByOsd& ranges_by_osd, std::span<std::vector<TaskRange>* const> attempts,
                         size_t group_count) {
  std::vector<RoundRobin> groups(group_count);
  for (size_t index = 0; index < attempts.size(); ++index)
    groups[index % group_count].thread_indexes.push_back(index);
  for (size_t osd_number = 0; const auto& [osd, task_ranges] : ranges_by_osd) {
    RoundRobin& group = groups[osd_number++ % group_count];
    for (const TaskRange& task_range : task_ranges)
      append_task_range(*attempts[group.select_thread()], task_range);
  }
}

// Each thread gets an equal share, of as few OSDs as possible. Threads that changed OSDs would queue at some
// disks while others are idle. The threads of an OSD take its ranges in turn, which keeps its reads
// sequential.
void assign_osds_at_once(const RangesByOsd& ranges_by_osd,
                         std::span<std::vector<TaskRange>* const> attempts) {
  size_t range_count = 0;
  for (const auto& [osd, task_ranges] : ranges_by_osd) range_count += task_ranges.size();
  for (size_t rank = 0; const auto& [osd, task_ranges] : ranges_by_osd) {
    std::map<size_t, size_t> counts_by_thread;
    std::vector<std::pair<size_t, size_t>> turns;  // A round and a thread.
    while (turns.size() < task_ranges.size()) {
      const size_t thread_index = rank++ * attempts.size() / range_count;
      turns.emplace_back(counts_by_thread[thread_index]++, thread_index);
    }
    std::ranges::sort(turns);
    for (size_t index = 0; index < turns.size(); ++index)
      append_task_range(*attempts[turns[index].second], task_ranges[index]);
  }
}

}  // namespace

TaskQueue::TaskQueue(const Stage& stage, const StageOsds& osds, const DeviceHosts& device_hosts)
    : stage_(stage),
      osds_(osds),
      device_hosts_(device_hosts),
      copies_(stage.definition.tasks, osds, device_hosts),
      tasks_(stage.task_count) {
  for (uint32_t index = 0; index < tasks_.size(); ++index) {
    add_task_range({index, stage.definition.tasks[index].range});
    hosts_.insert(stage.definition.tasks[index].preferred_host);
  }
}

bool TaskQueue::can_move_task_ranges(std::span<const TaskRange> task_ranges, std::string_view host,
                                     const std::set<std::string_view>& idle_hosts) const {
  const TaskCopies::List current_copies = list_copies(task_ranges.front().task_index);
  if (current_copies.empty()) return true;
  // A replica is checked as a whole before each read, so the rest of its task stays where it is.
  const bool reads_replica =
      host != get_preferred_host(task_ranges.front()) &&
      absl::c_any_of(current_copies, [&](const auto& copy) { return copy.host == host; });
  return absl::c_any_of(task_ranges.subspan(reads_replica ? 1 : 0), [&](const TaskRange& task_range) {
    return absl::c_any_of(list_copies(task_range.task_index),
                          [&](const auto& copy) { return idle_hosts.contains(copy.host); });
  });
}

void TaskQueue::record_remaining_time(std::string_view host, Duration remaining_time, Duration stage_age) {
  if (!osds_.by_task.empty() && 2 * stage_.completed_task_count >= stage_.task_count &&
      remaining_time > std::max(kMinSlowHostRemainingTime, stage_age / kSlowHostStageAgeDivisor))
    copies_.mark_slow(host);
}

void TaskQueue::add_task_range(const TaskRange& task_range) {
  for (const KeyRange range : stage_.uncovered[task_range.task_index].get_ranges()) {
    if (!do_ranges_overlap(range, task_range.range)) continue;
    tasks_[task_range.task_index].queued.add_range(
        {std::max(range.first, task_range.range.first), std::min(range.last, task_range.range.last)});
    queued_tasks_.insert(task_range.task_index);
  }
}

void TaskQueue::remove_task_range(const TaskRange& task_range) {
  RangeSet& queued = tasks_[task_range.task_index].queued;
  queued.remove_range(task_range.range);
  if (queued.is_empty()) queued_tasks_.erase(task_range.task_index);
}

size_t TaskQueue::count_usable_threads(size_t thread_count, const HostLoad& load) const {
  absl::flat_hash_set<std::string_view> hosts;
  size_t usable_count = 0;
  for (const uint32_t index : queued_tasks_) {
    const std::string_view host = stage_.definition.tasks[index].preferred_host;
    if (hosts.insert(host).second) usable_count += std::min(load.count_free_slots(host), thread_count);
    if (usable_count >= thread_count) return thread_count;
  }
  return std::max<size_t>(1, usable_count);
}

std::vector<TaskRange> TaskQueue::list_task_ranges(size_t thread_count) const {
  const size_t split_count = std::clamp<size_t>(thread_count / queued_tasks_.size(), 1, kMaxSplitCount);
  std::vector<TaskRange> task_ranges;
  for (const uint32_t index : queued_tasks_) {
    if (is_bound(index)) continue;
    const Task& task = tasks_[index];
    for (const KeyRange range : task.queued.get_ranges()) {
      for (const KeyRange part :
           split_range(range, task.is_splittable && !task.has_failed ? split_count : 1)) {
        task_ranges.push_back({index, part});
      }
    }
  }
  return task_ranges;
}

void TaskQueue::assign_host_tasks(const OsdsByTask& osds_by_task,
                                  std::span<std::vector<TaskRange>* const> attempts,
                                  size_t reader_count) const {
  const size_t split_count = std::clamp<size_t>(attempts.size() / osds_by_task.size(), 1, kMaxSplitCount);
  RangesByOsd ranges_by_osd;
  for (const auto& [index, osd] : osds_by_task) {
    const bool is_split = tasks_[index].is_splittable && osd == osds_.by_task[index].primary;
    for (const KeyRange range : tasks_[index].queued.get_ranges()) {
      for (const KeyRange part : split_range(range, is_split ? split_count : 1))
        ranges_by_osd[osd].push_back({index, part});
    }
  }
  if (ranges_by_osd.size() > reader_count) {
    assign_osds_in_turn(ranges_by_osd, attempts, std::min(reader_count, attempts.size()));
  } else {
    assign_osds_at_once(ranges_by_osd, attempts);
  }
}

void TaskQueue::assign_bound_tasks(const std::vector<std::string_view>& thread_hosts,
                                   std::vector<std::vector<TaskRange>>& attempts) const {
  struct IdleHost {
    std::vector<std::vector<TaskRange>*> attempts;
    OsdsByTask osds_by_task;
  };
  absl::flat_hash_map<std::string_view, IdleHost> hosts;
  for (size_t index = 0; index < thread_hosts.size(); ++index)
    hosts[thread_hosts[index]].attempts.push_back(&attempts[index]);
  const auto compute_load = [&](const TaskCopies::Copy& copy) {
    const IdleHost& host = hosts.at(copy.host);
    return (copies_.is_slow(copy.host) ? kSlowHostTaskCost : 1) *
           static_cast<double>(host.osds_by_task.size() + 1) / static_cast<double>(host.attempts.size());
  };
  // The tasks without a choice come first, so that the others even out the loads.
  for (const bool has_choice : {false, true}) {
    for (const uint32_t index : queued_tasks_) {
      TaskCopies::List copies = list_copies(index);
      if ((copies.size() > 1) != has_choice) continue;
      const auto idle_end = std::remove_if(copies.begin(), copies.end(),
                                           [&](const auto& copy) { return !hosts.contains(copy.host); });
      const auto copy = std::ranges::min_element(copies.begin(), idle_end, {}, compute_load);
      if (copy != idle_end) hosts[copy->host].osds_by_task[index] = copy->osd;
    }
  }
  for (const auto& [name, host] : hosts) {
    if (!host.osds_by_task.empty())
      assign_host_tasks(host.osds_by_task, host.attempts, device_hosts_.at(std::string(name)));
  }
}

std::vector<TaskRange> TaskQueue::assign_local_task_ranges(
    const std::vector<std::string_view>& thread_hosts, size_t usable_thread_count,
    std::vector<std::vector<TaskRange>>& attempts) const {
  absl::flat_hash_map<std::string_view, RoundRobin> threads_by_host;
  for (size_t index = 0; index < thread_hosts.size(); ++index) {
    if (!thread_hosts[index].empty()) threads_by_host[thread_hosts[index]].thread_indexes.push_back(index);
  }
  const std::vector<TaskRange> task_ranges = list_task_ranges(usable_thread_count);
  std::vector<TaskRange> other_task_ranges;
  for (const TaskRange& task_range : task_ranges) {
    const Task& task = tasks_[task_range.task_index];
    // A host that has yielded must not get all of that work back.
    const size_t share =
        task.was_assigned ? compute_share(task_ranges.size(), usable_thread_count) : kMaxTaskRangesPerAttempt;
    const auto local = threads_by_host.find(get_preferred_host(task_range));
    if (task.has_failed || local == threads_by_host.end() ||
        local->second.assigned_count >= share * local->second.thread_indexes.size()) {
      other_task_ranges.push_back(task_range);
      continue;
    }
    attempts[local->second.select_thread()].push_back(task_range);
  }
  return other_task_ranges;
}

void TaskQueue::assign_remote_task_ranges(std::span<const TaskRange> task_ranges, const HostLoad& load,
                                          std::span<std::vector<TaskRange>*> attempts) const {
  std::map<std::string_view, std::vector<TaskRange>> task_ranges_by_host;
  for (const TaskRange& task_range : task_ranges)
    task_ranges_by_host[get_preferred_host(task_range)].push_back(task_range);
  // The preferred hosts' agents may be about to join, so a thread takes no more than an average host's share.
  const size_t share =
      compute_share(task_ranges.size(), std::max(attempts.size(), task_ranges_by_host.size()));
  size_t next_attempt = 0;
  for (const auto& [host, host_task_ranges] : task_ranges_by_host) {
    const size_t attempt_count =
        std::min({load.count_free_slots(host), attempts.size() - next_attempt,
                  (host_task_ranges.size() * attempts.size() + task_ranges.size() - 1) / task_ranges.size(),
                  host_task_ranges.size()});
    for (size_t index = 0; index < std::min(host_task_ranges.size(), share * attempt_count); ++index) {
      attempts[next_attempt + index % attempt_count]->push_back(host_task_ranges[index]);
    }
    next_attempt += attempt_count;
  }
}

std::vector<std::vector<TaskRange>> TaskQueue::distribute_task_ranges(
    const std::vector<std::string_view>& thread_hosts, HostLoad load) {
  std::vector<std::vector<TaskRange>> attempts(thread_hosts.size());
  if (!osds_.by_task.empty()) assign_bound_tasks(thread_hosts, attempts);
  std::vector<TaskRange> task_ranges =
      assign_local_task_ranges(thread_hosts, count_usable_threads(attempts.size(), load), attempts);
  std::vector<std::vector<TaskRange>*> empty_attempts;
  for (size_t index = 0; index < attempts.size(); ++index) {
    if (attempts[index].empty()) {
      empty_attempts.push_back(&attempts[index]);
    } else {
      load.add_attempt(thread_hosts[index]);
    }
  }
  const auto failed_begin = std::stable_partition(
      task_ranges.begin(), task_ranges.end(),
      [&](const TaskRange& task_range) { return !tasks_[task_range.task_index].has_failed; });
  if (!empty_attempts.empty())
    assign_remote_task_ranges({task_ranges.begin(), failed_begin}, load, empty_attempts);
  auto failed = failed_begin;
  for (std::vector<TaskRange>& attempt : attempts) {
    if (failed != task_ranges.end() && attempt.empty()) attempt.push_back(*failed++);
    for (const TaskRange& task_range : attempt) {
      remove_task_range(task_range);
      tasks_[task_range.task_index].was_assigned = true;
    }
  }
  return attempts;
}

}  // namespace nsrebuild::engine
