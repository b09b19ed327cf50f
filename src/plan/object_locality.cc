#include "plan/object_locality.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "engine/range_set.h"
#include "scan/object_key.h"
#include "store/placement.h"

namespace nsrebuild::plan {
namespace {

// A range costs a run, a task and a check of the phase, which is as much as several remote operations.
constexpr uint64_t kMinRecordsPerRange = 16;
constexpr uint64_t kMinRecordsPerHost = 32;  // A task reads about as many runs.
// Each task reads every run of its input. The engine splits a long task when threads are idle.
constexpr uint64_t kRecordsPerHostTask = 8192;
constexpr uint64_t kMaxTasksPerHost = 64;

}  // namespace

PrimaryHosts find_primary_hosts(const evidence::Settings& settings, const store::OsdPlacement& placement) {
  PrimaryHosts hosts;
  absl::flat_hash_map<std::string_view, uint32_t> indexes_by_name;
  for (const store::PoolId pool : scan::list_pools_in_key_order(settings)) {
    std::vector<uint32_t>& indexes = hosts.name_indexes.emplace_back(std::max(1U, placement.count_pgs(pool)));
    for (uint32_t pg_index = 0; pg_index < indexes.size(); ++pg_index) {
      const auto [entry, is_new] = indexes_by_name.try_emplace(
          placement.find_primary_host(pool, store::compute_pg_range(pg_index, indexes.size()).first),
          hosts.names.size());
      if (is_new) hosts.names.emplace_back(entry->first);
      indexes[pg_index] = entry->second;
    }
  }
  return hosts.names.size() > 1 ? hosts : PrimaryHosts{};
}

HostOrder::HostOrder(const evidence::Settings& settings, const PrimaryHosts& hosts)
    : host_names_(hosts.names), host_key_counts_(std::max<size_t>(1, hosts.names.size())) {
  const std::vector<store::PoolId> pools = scan::list_pools_in_key_order(settings);
  for (size_t pool_index = 0; pool_index < hosts.name_indexes.size(); ++pool_index) {
    const std::vector<uint32_t>& indexes = hosts.name_indexes[pool_index];
    for (const uint32_t pg_index : store::list_pg_indices_by_position(indexes.size())) {
      if (!ranges_.empty() && ranges_.back().host_index == indexes[pg_index]) continue;
      const uint64_t first_key = scan::get_position_key(
          settings, pools[pool_index], store::compute_pg_range(pg_index, indexes.size()).first);
      if (!ranges_.empty()) ranges_.back().keys.last = first_key - 1;
      ranges_.push_back({{first_key}, 0, indexes[pg_index], pools[pool_index], pg_index});
    }
  }
  if (ranges_.empty()) ranges_.emplace_back();
  // find_primary_hosts numbers the hosts of the metadata pool first.
  if (!hosts.name_indexes.empty()) metadata_host_count_ = std::ranges::max(hosts.name_indexes.front()) + 1;
  for (HostRange& range : ranges_) {
    range.first_ordered_key = host_key_counts_[range.host_index];
    host_key_counts_[range.host_index] += range.keys.last - range.keys.first + 1;
  }
  std::vector<uint64_t> first_keys(host_key_counts_.size());
  std::exclusive_scan(host_key_counts_.begin(), host_key_counts_.end(), first_keys.begin(), uint64_t{0});
  for (HostRange& range : ranges_) range.first_ordered_key += first_keys[range.host_index];
}

const HostOrder::HostRange& HostOrder::find_range(uint64_t object_key) const {
  return *std::ranges::partition_point(ranges_,
                                       [&](const HostRange& range) { return range.keys.last < object_key; });
}

uint64_t HostOrder::get_ordered_key(uint64_t object_key) const {
  const HostRange& range = find_range(object_key);
  return range.first_ordered_key + (object_key - range.keys.first);
}

bool HostOrder::is_worth_pg_tasks(const engine::DatasetReader& reader, uint64_t record_count) const {
  return ranges_.size() > 1 && record_count >= reader.scale_batch_size(kMinRecordsPerRange * ranges_.size());
}

void HostOrder::assign_host_tasks(const engine::DatasetReader& reader, uint64_t record_count,
                                  engine::StageSpec& stage) const {
  if (host_names_.empty() || record_count < reader.scale_batch_size(kMinRecordsPerHost * host_names_.size()))
    return;
  stage.loaded_host_count = metadata_host_count_;
  const double tasks_per_key = static_cast<double>(record_count) /
                               static_cast<double>(reader.scale_batch_size(kRecordsPerHostTask)) * 0x1p-64;
  uint64_t first_key = 0;
  for (size_t index = 0; index < host_names_.size(); first_key += host_key_counts_[index++]) {
    const uint64_t key_count = host_key_counts_[index];
    const auto task_count = static_cast<uint64_t>(std::ceil(tasks_per_key * static_cast<double>(key_count)));
    for (const engine::KeyRange range : engine::split_range({first_key, first_key + key_count - 1},
                                                            std::min(task_count, kMaxTasksPerHost))) {
      stage.tasks.push_back({.range = range,
                             .preferred_host = host_names_[index],
                             .description = fmt::format("objects of host '{}'", host_names_[index])});
    }
  }
}

void HostOrder::assign_pg_tasks(const engine::DatasetReader& reader, uint64_t record_count,
                                engine::StageSpec& stage) const {
  if (!is_worth_pg_tasks(reader, record_count)) return;
  stage.loaded_host_count = metadata_host_count_;
  for (const HostRange& range : ranges_) {
    stage.tasks.push_back({.range = range.keys,
                           .preferred_host = host_names_[range.host_index],
                           .description = "PG " + store::format_pg_id(range.pool, range.pg_index)});
  }
}

}  // namespace nsrebuild::plan
