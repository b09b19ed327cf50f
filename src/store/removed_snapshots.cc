// An OSD map lists a removed id only until the OSDs have trimmed its clones. A pool's snap_epoch names the
// map of its latest removal, and the map before that one names the previous removal.
#include "store/removed_snapshots.h"

#include <absl/time/time.h>

#include "store/osd_map_history.h"

namespace nsrebuild::store {
namespace {

// The monitors keep 500 maps of a healthy cluster, and a removal takes two.
constexpr size_t kMaxRemovalEpochCount = 256;

// Returns the element about `pool` of the array osd_map[key], or an empty object.
nlohmann::json find_pool_entry(const nlohmann::json& osd_map, const char* key, PoolId pool) {
  for (const nlohmann::json& entry : osd_map.at(key)) {
    if (entry.at("pool") == pool) return entry;
  }
  return nlohmann::json::object();
}

// Returns seconds since the epoch, or UINT32_MAX if the time has an unknown format.
uint32_t parse_map_time(const nlohmann::json& osd_map) {
  absl::Time time;
  if (!absl::ParseTime("%Y-%m-%dT%H:%M:%E*S%z", osd_map.value("modified", ""), &time, nullptr))
    return UINT32_MAX;
  return static_cast<uint32_t>(absl::ToUnixSeconds(time));
}

std::set<std::pair<uint64_t, uint64_t>> parse_removal_queue(const nlohmann::json& osd_map, PoolId pool) {
  std::set<std::pair<uint64_t, uint64_t>> intervals;
  const nlohmann::json queue = find_pool_entry(osd_map, "removed_snaps_queue", pool);
  for (const nlohmann::json& interval : queue.value("snaps", nlohmann::json::array()))
    intervals.emplace(interval.at("begin"), interval.at("length"));
  return intervals;
}

uint64_t read_clone_count(RadosClient& client, const std::string& pool_name) {
  std::list<std::string> names = {pool_name};
  librados::stats_map statistics;
  return client.get_rados().get_pool_stats(names, statistics) < 0 ? 0
                                                                  : statistics[pool_name].num_object_clones;
}

}  // namespace

PoolSnapshotInfo read_pool_snapshots(RadosClient& client, const PoolInfo& pool) {
  PoolSnapshotInfo info{.clone_count = read_clone_count(client, pool.name),
                        .forgotten_removal_id = pool.snap_seq};
  const auto add_removals = [&](const nlohmann::json& osd_map) {
    for (const auto& interval : parse_removal_queue(osd_map, pool.id))
      info.removed_intervals[interval] = parse_map_time(osd_map);
  };
  std::optional<uint64_t> epoch;
  for (size_t count = 0; count < kMaxRemovalEpochCount && info.forgotten_removal_id != 0; ++count) {
    const nlohmann::json later_map = read_osd_map(client, epoch);
    if (later_map.is_null()) break;
    // The monitors may have trimmed the map of a removal that is still queued.
    if (!epoch) add_removals(later_map);
    const nlohmann::json entry = find_pool_entry(later_map, "pools", pool.id);
    info.forgotten_removal_id = entry.value("snap_seq", uint64_t{0});
    const uint64_t removal_epoch = entry.value("snap_epoch", uint64_t{0});
    if (removal_epoch <= 1) break;
    const nlohmann::json removal_map = read_osd_map(client, removal_epoch);
    if (removal_map.is_null()) break;
    add_removals(removal_map);
    epoch = removal_epoch - 1;
  }
  return info;
}

std::set<std::pair<uint64_t, uint64_t>> read_pending_removals(RadosClient& client, const PoolInfo& pool) {
  if (pool.snap_seq == 0) return {};
  return parse_removal_queue(read_osd_map(client, std::nullopt), pool.id);
}

}  // namespace nsrebuild::store
