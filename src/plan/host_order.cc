#include "plan/host_order.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "engine/range_set.h"
#include "store/placement.h"

namespace nsrebuild::plan {
namespace {

// Merges cut the key space evenly, and most changes are to dirfrags.
constexpr uint64_t kDataKeyCount = uint64_t{1} << 62;
constexpr uint64_t kMetadataKeyCount = 3 * kDataKeyCount;
constexpr uint64_t kMinRecordsPerHost = 32;  // A task reads about as many runs.
constexpr uint64_t kMaxTasksPerHost = 64;

bool has_enough_records(const engine::DatasetReader& reader, const PrimaryHosts& hosts,
                        uint64_t record_count) {
  return record_count >= reader.scale_batch_size(kMinRecordsPerHost * hosts.names.size());
}

}  // namespace

PrimaryHosts find_primary_hosts(const evidence::Settings& settings, const store::OsdPlacement& placement) {
  PrimaryHosts hosts{.metadata_pool = settings.metadata_pool};
  absl::flat_hash_map<std::string_view, uint32_t> indexes_by_name;
  const auto add_pool = [&](store::PoolId pool) {
    std::vector<uint32_t>& indexes = hosts.name_indexes[pool];
    indexes.resize(std::max(1U, placement.count_pgs(pool)));
    for (uint32_t pg_index = 0; pg_index < indexes.size(); ++pg_index) {
      const uint32_t position = store::compute_pg_range(pg_index, indexes.size()).first;
      const auto [entry, is_new] =
          indexes_by_name.try_emplace(placement.find_primary_host(pool, position), hosts.names.size());
      if (is_new) hosts.names.emplace_back(entry->first);
      indexes[pg_index] = entry->second;
    }
  };
  add_pool(settings.metadata_pool);
  std::ranges::for_each(settings.data_pools, add_pool);
  return hosts.names.size() - indexes_by_name.count("") > 1 ? hosts : PrimaryHosts{};
}

PrimaryHosts choose_primary_hosts(engine::Coordinator& coordinator, std::string_view value_name,
                                  const evidence::Settings& settings, uint64_t record_count) {
  return deserialize<PrimaryHosts>(coordinator.memoize_value(value_name, [&] {
    const PrimaryHosts hosts = find_primary_hosts(settings, coordinator.get_placement());
    return serialize(
        !hosts.is_empty() && has_enough_records(coordinator, hosts, record_count) ? hosts : PrimaryHosts{});
  }));
}

HostOrder::HostOrder(const PrimaryHosts& hosts) : hosts_(hosts), host_first_keys_(hosts.names.size()) {
  uint64_t data_pg_count = 0;
  for (const auto& [pool, indexes] : hosts.name_indexes)
    data_pg_count += pool == hosts.metadata_pool ? 0 : indexes.size();
  std::vector<uint64_t> key_counts(hosts.names.size());
  for (const auto& [pool, indexes] : hosts.name_indexes) {
    PoolKeys& keys = pools_[pool];
    keys.keys_per_pg = pool == hosts.metadata_pool ? kMetadataKeyCount / indexes.size()
                                                   : kDataKeyCount / std::max<uint64_t>(1, data_pg_count);
    for (const uint32_t host_index : indexes)
      keys.first_keys.push_back(
          std::exchange(key_counts[host_index], key_counts[host_index] + keys.keys_per_pg));
  }
  std::exclusive_scan(key_counts.begin(), key_counts.end(), host_first_keys_.begin(), uint64_t{0});
  for (const auto& [pool, indexes] : hosts.name_indexes) {
    std::vector<uint64_t>& first_keys = pools_[pool].first_keys;
    for (size_t pg_index = 0; pg_index < indexes.size(); ++pg_index)
      first_keys[pg_index] += host_first_keys_[indexes[pg_index]];
  }
}

uint64_t HostOrder::get_key(const store::ObjectId& object) const {
  const uint32_t position = store::compute_position(object.rados_namespace, object.name);
  const auto pool = pools_.find(object.pool);
  if (pool == pools_.end()) return uint64_t{position} << 32;
  const auto& [keys_per_pg, first_keys] = pool->second;
  const uint32_t pg_index = store::compute_pg_index(position, first_keys.size());
  const store::HashRange range = store::compute_pg_range(pg_index, first_keys.size());
  const uint64_t keys_per_position = keys_per_pg / (uint64_t{range.last} - range.first + 1);
  return first_keys[pg_index] + (position - range.first) * keys_per_position;
}

void HostOrder::assign_tasks(const engine::DatasetReader& reader, uint64_t record_count,
                             engine::StageSpec& stage, uint64_t records_per_task) const {
  if (!has_enough_records(reader, hosts_, record_count)) return;
  stage.loaded_host_count = std::ranges::max(hosts_.name_indexes.at(hosts_.metadata_pool)) + 1;
  const double tasks_per_key = static_cast<double>(record_count) /
                               static_cast<double>(reader.scale_batch_size(records_per_task)) * 0x1p-64;
  for (size_t index = 0; index < hosts_.names.size(); ++index) {
    const engine::KeyRange keys{host_first_keys_[index], index + 1 < hosts_.names.size()
                                                             ? host_first_keys_[index + 1] - 1
                                                             : UINT64_MAX};
    const auto task_count =
        static_cast<uint64_t>(std::ceil(tasks_per_key * static_cast<double>(keys.last - keys.first)));
    for (const engine::KeyRange range : engine::split_range(keys, std::min(task_count, kMaxTasksPerHost))) {
      stage.tasks.push_back({.range = range,
                             .preferred_host = hosts_.names[index],
                             .description = fmt::format("objects of host '{}'", hosts_.names[index])});
    }
  }
}

}  // namespace nsrebuild::plan
