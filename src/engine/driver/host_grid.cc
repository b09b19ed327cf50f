#include "engine/driver/host_grid.h"

#include <absl/algorithm/container.h>

#include <cmath>
#include <map>

#include "engine/range_set.h"
#include "engine/runs/run_placement.h"

namespace nsrebuild::engine {
namespace {

constexpr size_t kHostsPerToleratedLoss = 32;
constexpr size_t kRelievingHostCount = 4;

}  // namespace

HostGrid::HostGrid(std::span<const WorkerInfo> workers) {
  const bool has_agents = absl::c_any_of(workers, [](const WorkerInfo& worker) { return worker.is_agent; });
  std::map<std::string, uint64_t> thread_counts;
  for (const WorkerInfo& worker : workers) {
    if (worker.is_agent || !has_agents) thread_counts[worker.host] += worker.thread_count;
  }
  if (thread_counts.empty()) thread_counts[""] = 1;
  for (const auto& [name, thread_count] : thread_counts)
    hosts_.push_back({compute_origin(name), name, thread_count});
  absl::c_sort(hosts_);
  row_count_ = std::lround(std::sqrt(hosts_.size()));

  std::vector<std::pair<double, size_t>> positions;
  for (size_t row_index = 0; row_index < row_count_; ++row_index) {
    const size_t begin = get_row_begin(row_index);
    const size_t end = get_row_begin(row_index + 1);
    for (size_t index = begin; index < end; ++index)
      positions.emplace_back((static_cast<double>(index - begin) + 0.5) / static_cast<double>(end - begin),
                             index);
  }
  absl::c_sort(positions);
  thread_offsets_.push_back(0);
  for (const auto& [position, index] : positions) {
    key_order_.push_back(index);
    thread_offsets_.push_back(thread_offsets_.back() + hosts_[index].thread_count);
  }
}

bool HostGrid::is_similar(const HostGrid& other) const {
  return absl::c_includes(hosts_, other.hosts_) &&
         hosts_.size() - other.hosts_.size() <= hosts_.size() / kHostsPerToleratedLoss;
}

uint32_t HostGrid::get_first_origin(size_t row_index) const {
  return row_index == 0 ? 0 : hosts_[get_row_begin(row_index)].origin;
}

size_t HostGrid::find_row(std::string_view host) const {
  const uint32_t origin = compute_origin(host);
  size_t row_index = row_count_ - 1;
  while (origin < get_first_origin(row_index)) --row_index;
  return row_index;
}

std::string HostGrid::find_origin_host(uint32_t origin) const {
  const auto found = std::ranges::lower_bound(hosts_, origin, {}, &Host::origin);
  return found != hosts_.end() && found->origin == origin ? found->name : "";
}

const std::string& HostGrid::get_row_host(size_t row_index, double position) const {
  const size_t begin = get_row_begin(row_index);
  const auto host_count = static_cast<double>(get_row_begin(row_index + 1) - begin);
  return hosts_[begin + static_cast<size_t>(position * host_count)].name;
}

const std::string& HostGrid::get_key_host(double position) const {
  const auto thread_index = static_cast<uint64_t>(position * static_cast<double>(thread_offsets_.back()));
  return hosts_[key_order_[absl::c_upper_bound(thread_offsets_, thread_index) - thread_offsets_.begin() - 1]]
      .name;
}

const std::string& HostGrid::get_merging_host(size_t row_index, size_t part_index, size_t part_count) const {
  return get_row_host(row_index, (static_cast<double>(part_index) + 0.5) / static_cast<double>(part_count));
}

std::set<std::string_view> HostGrid::list_peers(std::string_view host) const {
  std::set<std::string_view> peers;
  const auto found = absl::c_find_if(key_order_, [&](size_t index) { return hosts_[index].name == host; });
  if (found == key_order_.end()) return peers;
  const size_t own_row_index = find_row(host);
  for (size_t index = get_row_begin(own_row_index); index < get_row_begin(own_row_index + 1); ++index)
    peers.insert(hosts_[index].name);
  for (const size_t part_count : {kHubColumnCount, count_columns()}) {
    const size_t part_index = (found - key_order_.begin()) * part_count / hosts_.size();
    for (size_t row_index = 0; row_index < row_count_; ++row_index)
      peers.insert(get_merging_host(row_index, part_index, part_count));
  }
  peers.erase(host);
  return peers;
}

uint64_t HostGrid::get_first_key(uint64_t thread_index) const {
  return get_first_part_key(thread_index, thread_offsets_.back());
}

std::vector<TaskSpec> HostGrid::partition_keys(uint64_t task_count) const {
  const size_t group_count = std::min<size_t>(task_count, hosts_.size());
  std::vector<TaskSpec> tasks;
  for (size_t group_index = 0; group_index < group_count; ++group_index) {
    const size_t begin = group_index * hosts_.size() / group_count;
    const size_t end = (group_index + 1) * hosts_.size() / group_count;
    const Host& host = hosts_[key_order_[(begin + end) / 2]];
    // The key after the last host's range is 2^64, which wraps to 0.
    const KeyRange keys{get_first_key(thread_offsets_[begin]), get_first_key(thread_offsets_[end]) - 1};
    const uint64_t part_count =
        std::max<uint64_t>(1, task_count * host.thread_count / thread_offsets_.back());
    for (const KeyRange range : split_range(keys, part_count))
      tasks.push_back({.range = range, .preferred_host = host.name});
  }
  return tasks;
}

std::vector<TaskSpec> HostGrid::relieve_hosts(std::vector<TaskSpec> tasks,
                                              const HostNames& slow_hosts) const {
  std::vector<TaskSpec> new_tasks;
  for (TaskSpec& task : tasks) {
    if (!slow_hosts.contains(task.preferred_host)) {
      new_tasks.push_back(std::move(task));
      continue;
    }
    const size_t row_index = find_row(task.preferred_host);
    const size_t begin = get_row_begin(row_index);
    const size_t row_length = get_row_begin(row_index + 1) - begin;
    size_t offset = std::ranges::find(hosts_, task.preferred_host, &Host::name) - hosts_.begin() - begin;
    for (const KeyRange range : split_range(task.range, kRelievingHostCount)) {
      TaskSpec& part = new_tasks.emplace_back(task);
      part.range = range;
      part.preferred_host = hosts_[begin + ++offset % row_length].name;
    }
  }
  return new_tasks;
}

}  // namespace nsrebuild::engine
