#include "store/monitor_sessions.h"

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <rados/librados.h>

#include <cerrno>
#include <system_error>

#include "store/ceph_json.h"

namespace nsrebuild::store {
namespace {

using Json = nlohmann::json;

// Returns the global id of each rank's holder by its entity name, from the newest MDS map with the metadata
// pool of `filesystem` in which a rank could serve clients. Returns nothing if the monitors have no such map.
std::map<std::string, uint64_t> query_last_rank_holders(RadosClient& client,
                                                        const FilesystemInfo& filesystem) {
  for (uint64_t epoch = filesystem.epoch; epoch > 0; --epoch) {
    Json dump;
    try {
      dump = parse_ceph_json(
          client.run_monitor_command({{"prefix", "fs dump"}, {"epoch", epoch}, {"format", "json"}}));
    } catch (const StoreError& error) {
      if (error.get_error_number() != ENOENT) throw;
      break;
    }
    std::map<std::string, uint64_t> holders;
    bool is_serving = false;
    for (const Json& entry : dump.at("filesystems")) {
      if (entry.at("mdsmap").at("metadata_pool") != filesystem.metadata_pool) continue;
      for (const Json& daemon : entry.at("mdsmap").at("info")) {
        const std::string state = daemon.at("state");
        if (state == "up:standby-replay") continue;
        holders["mds." + daemon.at("name").get<std::string>()] = daemon.at("gid");
        is_serving |= state != "up:replay" && state != "up:resolve";
      }
    }
    if (!is_serving) continue;
    // Without mds_enforce_unique_name, an older standby may have a holder's name.
    for (const Json& daemon : dump.at("standbys"))
      holders.erase("mds." + daemon.at("name").get<std::string>());
    return holders;
  }
  return {};
}

Json query_quorum(RadosClient& client) {
  return parse_ceph_json(client.run_monitor_command({{"prefix", "quorum_status"}, {"format", "json"}}));
}

bool has_cephx_status(const Json& session) { return session.value("global_id_status", "none") != "none"; }

bool have_members_changed(RadosClient& client, const Json& monitor_map) {
  const auto list_names = [](const Json& map) {
    std::vector<std::string> names;  // By rank.
    for (const Json& member : map.at("mons")) names.push_back(member.at("name"));
    return names;
  };
  for (uint64_t epoch = monitor_map.at("epoch").get<uint64_t>(); epoch-- > 1;) {
    try {
      if (list_names(client.run_monitor_query({{"prefix", "mon dump"}, {"epoch", epoch}})) !=
          list_names(monitor_map))
        return true;
    } catch (const StoreError& error) {
      if (error.get_error_number() != ENOENT) throw;
      return true;
    }
  }
  return false;
}

}  // namespace

// Without cephx, only the remainder of the id names its monitor.
bool MonitorSessions::has_allocated_id(const Json& session) const {
  if (has_cephx_status(session)) return session.at("global_id_status").get<std::string>().starts_with("new_");
  return has_stable_rank && session.at("global_id").get<uint64_t>() % monitor_count == rank;
}

// Only the C API can address one monitor, and it needs a connection of its own.
std::vector<MonitorSessions> query_monitor_sessions(RadosClient& client) {
  const auto check_result = [](int result, std::string_view subject) {
    if (result >= 0) return;
    throw StoreError(
        fmt::format("cannot list the sessions of {}: {}", subject, std::generic_category().message(-result)),
        result == -EACCES ? EPERM : -result);
  };
  const Json quorum = query_quorum(client);
  rados_t connection = nullptr;
  check_result(rados_create_with_context(&connection, client.get_rados().cct()), "the monitors");
  const absl::Cleanup close_connection = [connection] { rados_shutdown(connection); };
  const int connect_result = rados_connect(connection);
  check_result(connect_result > 0 ? -ETIMEDOUT : connect_result, "the monitors");
  const uint64_t own_id = rados_get_instance_id(connection);
  const Json& members = quorum.at("monmap").at("mons");
  std::vector<MonitorSessions> monitors;
  for (const Json& member : members) {
    if (!absl::c_linear_search(quorum.at("quorum"), member.at("rank"))) continue;
    MonitorSessions monitor{member.at("name"), member.at("rank"), members.size()};
    const char* command = R"({"prefix": "sessions", "format": "json"})";
    char* output = nullptr;
    size_t size = 0;
    const absl::Cleanup free_output = [&output] { rados_buffer_free(output); };
    // librados would take a numeric name for a rank.
    int result = rados_mon_command_target(connection, std::to_string(monitor.rank).c_str(), &command, 1, "",
                                          0, &output, &size, nullptr, nullptr);
    if (result == -ENXIO) result = -ETIMEDOUT;  // librados has used up mon_client_directed_command_retry.
    // The clients of a monitor that has left the quorum move to the others, where a retry finds them.
    if (result == -ETIMEDOUT &&
        absl::c_linear_search(query_quorum(client).at("quorum_names"), monitor.name)) {
      monitor.is_unreachable = true;
      monitors.push_back(std::move(monitor));
      continue;
    }
    if (result == -ENOENT) result = -ETIMEDOUT;  // The monitor map has changed.
    check_result(result, "mon." + monitor.name);
    for (Json& session : parse_ceph_json(std::string(output, size))) {
      // The command has a session of its own, with another global id.
      const bool is_own =
          session.at("global_id") == own_id || session.at("name") == fmt::format("client.{}", own_id);
      (is_own ? monitor.query_sessions : monitor.sessions).push_back(std::move(session));
    }
    monitors.push_back(std::move(monitor));
  }
  if (have_members_changed(client, quorum.at("monmap"))) {
    for (MonitorSessions& monitor : monitors) monitor.has_stable_rank = false;
  }
  return monitors;
}

std::chrono::seconds query_client_move_delay(RadosClient& client) {
  // Ceph's defaults of mon_client_ping_timeout and mon_client_ping_interval, and 5 s for the new session.
  constexpr int64_t kMoveSeconds = 30 + 10 + 5;
  const Json quorum = query_quorum(client);
  const std::chrono::seconds delay(kMoveSeconds - quorum.value("quorum_age", int64_t{0}));
  if (delay.count() <= 0) return {};
  const auto has_failed_member = [&](const Json& monitor_map) {
    return absl::c_any_of(monitor_map.at("mons"), [&](const Json& member) {
      return !absl::c_linear_search(quorum.at("quorum_names"), member.at("name"));
    });
  };
  if (has_failed_member(quorum.at("monmap"))) return delay;
  // A hung monitor cannot tell its clients that it has been removed.
  const uint64_t epoch = quorum.at("monmap").at("epoch");
  try {
    if (epoch > 1 &&
        has_failed_member(client.run_monitor_query({{"prefix", "mon dump"}, {"epoch", epoch - 1}})))
      return delay;
  } catch (const StoreError& error) {
    if (error.get_error_number() != ENOENT) throw;
  }
  return {};
}

// A monitor does not record when a session began. But an MDS daemon restarts when it loses its rank, and then
// gets a new global id.
IdWatermarks query_id_watermarks(RadosClient& client, const FilesystemInfo& filesystem) {
  const std::map<std::string, uint64_t> holders = query_last_rank_holders(client, filesystem);
  const bool may_have_rebuilt_store = holders.empty() && filesystem.is_recreated;
  // A hung predecessor of a holder keeps its session, but is no longer in the map.
  const Json standbys =
      parse_ceph_json(client.run_monitor_command({{"prefix", "fs dump"}, {"format", "json"}})).at("standbys");
  IdWatermarks watermarks;
  for (const MonitorSessions& monitor : query_monitor_sessions(client)) {
    const auto add_session = [&](const Json& session) {
      // The ids start again in a rebuilt store, and only cephx shows which clients kept an older one.
      if (!monitor.has_allocated_id(session) || (may_have_rebuilt_store && !has_cephx_status(session)))
        return;
      uint64_t& watermark = watermarks.try_emplace(monitor.name, UINT64_MAX).first->second;
      watermark = std::min(watermark, session.at("global_id").get<uint64_t>());
    };
    absl::c_for_each(monitor.query_sessions, add_session);
    for (const Json& session : monitor.sessions) {
      const auto is_session_daemon = [&](const Json& daemon) {
        return daemon.at("gid") == session.at("global_id");
      };
      if (holders.contains(session.at("entity_name")) && absl::c_any_of(standbys, is_session_daemon))
        add_session(session);
    }
  }
  return watermarks;
}

}  // namespace nsrebuild::store
