#include "store/mds_maps.h"

#include <algorithm>
#include <cerrno>

#include "store/ceph_json.h"
#include "store/standby_daemons.h"

namespace nsrebuild::store {
namespace {

using Json = nlohmann::json;

FilesystemInfo parse_filesystem(const Json& filesystem) {
  constexpr int kNotJoinableFlag = 1;
  constexpr int kAllowStandbyReplayFlag = 1 << 5;
  constexpr int kRefuseClientSessionFlag = 1 << 6;
  const Json& map = filesystem.at("mdsmap");
  FilesystemInfo info{.name = map.at("fs_name"),
                      .id = filesystem.at("id"),
                      .epoch = map.at("epoch"),
                      .last_failure_id = map.at("last_failure_osd_epoch"),
                      .metadata_pool = map.at("metadata_pool"),
                      .data_pools = map.at("data_pools"),
                      .max_mds = map.at("max_mds"),
                      .max_file_size = map.at("max_file_size"),
                      .joinable = (map.at("flags").get<int>() & kNotJoinableFlag) == 0,
                      .in_ranks = map.at("in"),
                      .failed_ranks = map.at("failed"),
                      .damaged_ranks = map.at("damaged"),
                      .stopped_ranks = map.at("stopped"),
                      .refuses_client_sessions = (map.at("flags").get<int>() & kRefuseClientSessionFlag) != 0,
                      .allows_standby_replay = (map.at("flags").get<int>() & kAllowStandbyReplayFlag) != 0};
  // A standby-replay daemon caches the metadata of its rank, and outlives the holder unless `fs fail` is
  // used.
  for (const Json& daemon : map.at("info")) {
    const RankHolder holder{daemon.at("name"), daemon.at("gid"), daemon.at("state"),
                            daemon.contains("laggy_since")};
    if (holder.state != "up:standby-replay" || !info.up_ranks.contains(daemon.at("rank"))) {
      info.up_ranks[daemon.at("rank")] = holder;
    }
  }
  return info;
}

bool has_serving_rank(const FilesystemInfo& filesystem) {
  return std::ranges::any_of(filesystem.up_ranks, [](const auto& entry) {
    const std::string& state = entry.second.state;
    return state == "up:clientreplay" || state == "up:active" || state == "up:stopping";
  });
}

bool has_lost_rank_holder(const FilesystemInfo& older, const FilesystemInfo& newer) {
  return std::any_of(older.up_ranks.begin(), older.up_ranks.end(), [&](const auto& entry) {
    const auto holder = newer.up_ranks.find(entry.first);
    return holder == newer.up_ranks.end() || holder->second.global_id != entry.second.global_id;
  });
}

}  // namespace

std::vector<FilesystemInfo> MdsMapReader::list_filesystems() {
  const Json dump = client_.run_monitor_query({{"prefix", "fs dump"}});
  std::vector<FilesystemInfo> filesystems;
  for (const Json& filesystem : dump.at("filesystems")) {
    filesystems.push_back(parse_filesystem(filesystem));
    add_standbys(dump.at("standbys"), filesystem.at("mdsmap"), filesystems.back());
  }
  return filesystems;
}

// The monitors reset last_failure_osd_epoch to 0 when they remove a standby-replay daemon, as `fs fail` may
// do last, and a clean stop leaves it unchanged. The failure is then identified by its MDS map epoch,
// offset to differ from every OSD map epoch.
FilesystemInfo MdsMapReader::add_failure_id(FilesystemInfo info) {
  if (info.last_failure_id != 0 && !info.in_ranks.empty()) return info;
  const auto [failure_epoch, is_history_start] = find_failure_epoch(info);
  info.is_recreated = is_history_start;
  info.last_failure_id = kMdsEpochFailureIdBase + failure_epoch;
  const std::lock_guard lock(failure_epochs_mutex_);
  failure_epochs_[{info.id, info.epoch}] = {failure_epoch, is_history_start};
  return info;
}

uint64_t MdsMapReader::query_service_failure_id(const FilesystemInfo& filesystem) {
  uint64_t failure_id = filesystem.last_failure_id;
  std::optional<FilesystemInfo> map = filesystem;
  for (; map && !map->in_ranks.empty() && !has_serving_rank(*map);
       map = query_past_filesystem(filesystem.id, map->epoch - 1)) {
    if (map->last_failure_id != 0) failure_id = map->last_failure_id;
  }
  // A clean stop leaves the id of an earlier failure.
  return map && map->last_failure_id == failure_id ? filesystem.last_failure_id : failure_id;
}

// Returns std::nullopt if the filesystem did not exist at `epoch`, or if the monitors have trimmed that
// map.
std::optional<FilesystemInfo> MdsMapReader::query_past_filesystem(int64_t id, uint64_t epoch) {
  try {
    const Json filesystem = find_element(
        client_.run_monitor_query({{"prefix", "fs dump"}, {"epoch", epoch}}).at("filesystems"), "id", id);
    if (!filesystem.is_null()) return parse_filesystem(filesystem);
  } catch (const StoreError& error) {
    if (error.get_error_number() != ENOENT) throw;
  }
  return std::nullopt;
}

// Returns the newest epoch, up to that of `filesystem`, in which a rank lost its holder or the history
// starts, and whether it is the latter.
std::pair<uint64_t, bool> MdsMapReader::find_failure_epoch(FilesystemInfo filesystem) {
  while (true) {
    std::unique_lock lock(failure_epochs_mutex_);
    const auto cached = failure_epochs_.find({filesystem.id, filesystem.epoch});
    if (cached != failure_epochs_.end()) return cached->second;
    lock.unlock();
    std::optional<FilesystemInfo> older = query_past_filesystem(filesystem.id, filesystem.epoch - 1);
    if (!older || has_lost_rank_holder(*older, filesystem)) return {filesystem.epoch, !older};
    filesystem = std::move(*older);
  }
}

}  // namespace nsrebuild::store
