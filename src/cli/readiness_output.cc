#include "cli/readiness_output.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "backup/selection.h"
#include "base/text.h"
#include "cli/preflight_text.h"
#include "cli/units.h"

namespace nsrebuild::cli {
namespace {

using admin::StorageServer;
using Json = nlohmann::ordered_json;

std::string format_key_rows(const KeyStates& states) {
  const auto list_keys = [&](KeyState expected_state) {
    std::vector<std::string> names;
    for (const auto& [name, state] : states) {
      if (state == expected_state) names.push_back(name);
    }
    return names;
  };
  std::vector<std::string> lines;
  if (const auto names = list_keys(KeyState::kAbsent); !names.empty())
    lines.push_back(names.size() == states.size() ? "WARNING: none exists"
                                                  : "WARNING: absent: " + format_first_names(names));
  if (const auto names = list_keys(KeyState::kIncomplete); !names.empty())
    lines.push_back("WARNING: capabilities are missing in " + format_first_names(names));
  if (!lines.empty()) lines.emplace_back("`nsrebuild create-keys` corrects that, with the admin key");
  if (const auto names = list_keys(KeyState::kUnreadable); !names.empty())
    lines.push_back(fmt::format("{} of {} are not checked, since only the admin key may read them",
                                names.size(), states.size()));
  if (lines.empty()) lines.push_back(fmt::format("all {} have their capabilities", states.size()));
  return format_rows("keys", lines);
}

template <class Predicate>
std::vector<std::string> list_servers(const admin::Readiness& readiness, Predicate predicate) {
  std::vector<std::string> names;
  for (const auto& [name, server] : readiness.servers) {
    if (predicate(server)) names.push_back(escape_name(name));
  }
  return names;
}

std::string format_agent_rows(const admin::Readiness& readiness) {
  const auto list_by_state = [&](StorageServer::AgentState state) {
    return list_servers(readiness, [&](const StorageServer& server) { return server.agent_state == state; });
  };
  std::vector lines{fmt::format("on {} of {} storage servers", list_by_state(StorageServer::kRunning).size(),
                                readiness.servers.size())};
  for (const auto& [state, text] :
       {std::pair{StorageServer::kNone, "none on "},
        {StorageServer::kOtherBuild, "WARNING: another build, which gets no tasks, on "},
        {StorageServer::kOtherStatePool, "WARNING: another --state-pool on "}}) {
    if (const auto names = list_by_state(state); !names.empty())
      lines.push_back(text + format_first_names(names));
  }
  return format_rows("agents", lines);
}

std::string format_device_rows(const admin::Readiness& readiness) {
  size_t readable_count = 0;
  size_t osd_count = 0;
  for (const auto& [name, server] : readiness.servers) {
    readable_count += server.readable_osds.size();
    osd_count +=
        server.readable_osds.size() + server.unknown_format_osds.size() + server.inaccessible_osds.size();
  }
  std::vector lines{fmt::format("readable for {} of {} primary OSDs", readable_count, osd_count)};
  if (const auto names =
          list_servers(readiness, [](const auto& server) { return !server.inaccessible_osds.empty(); });
      !names.empty())
    lines.push_back("no access on " + format_first_names(names));
  if (const auto names =
          list_servers(readiness, [](const auto& server) { return !server.unknown_format_osds.empty(); });
      !names.empty()) {
    lines.push_back("WARNING: an unknown BlueStore format on " + format_first_names(names));
    lines.push_back(
        fmt::format("the scan reads those OSDs through librados, which adds about {}",
                    format_duration(std::max(0.0, readiness.seconds - readiness.known_format_seconds))));
  }
  return format_rows("devices", lines);
}

std::string format_time_rows(const admin::Readiness& readiness) {
  constexpr double kMinShownGain = 1.1;
  std::vector lines{fmt::format("roughly {} until all ranks are active", format_duration(readiness.seconds))};
  if (readiness.seconds > kMinShownGain * readiness.best_seconds) {
    lines.push_back(fmt::format("{} with an agent and device access on every storage server",
                                format_duration(readiness.best_seconds)));
  }
  lines.push_back(describe_assumed_damage(readiness.preflight));
  return format_rows("time", lines);
}

Json make_server_json(const std::string& name, const StorageServer& server) {
  constexpr std::array kStateNames = {"none", "other-state-pool", "other-build", "running"};
  return {{"name", escape_name(name)},
          {"agent", kStateNames.at(server.agent_state)},
          {"readable_osds", server.readable_osds},
          {"unknown_format_osds", server.unknown_format_osds},
          {"inaccessible_osds", server.inaccessible_osds}};
}

Json make_pool_json(const admin::PoolReport& pool) {
  Json inactive_pgs = Json::array();
  for (const store::PgPlacement& pg : pool.placements) {
    if (pg.is_inactive) inactive_pgs.push_back(pg.pg_id);
  }
  return {{"name", escape_name(pool.pool.name)},
          {"object_count", pool.object_count},
          {"objects_per_second",
           pool.measured_objects_per_second ? Json(*pool.measured_objects_per_second) : Json()},
          {"pg_count", pool.placements.size()},
          {"inactive_pgs", std::move(inactive_pgs)},
          {"timeout", pool.timeout_message ? Json(*pool.timeout_message) : Json()}};
}

}  // namespace

std::string format_readiness(const ReadinessReport& report) {
  const admin::Readiness& readiness = report.readiness;
  return format_check_rows(readiness.preflight) + format_key_rows(report.key_states) +
         format_rows(
             "backup",
             {report.newest_backup
                  ? backup::describe_backup(*report.newest_backup)
                  : "none; `nsrebuild backup` saves the owners, modes and ACLs that a repair lacks"}) +
         format_agent_rows(readiness) + format_device_rows(readiness) +
         (readiness.slow_hosts.empty()
              ? format_rows("slow servers", {"none found"})
              : format_rows("slow servers", describe_slow_hosts(readiness.slow_hosts))) +
         format_time_rows(readiness);
}

Json make_readiness_json(const ReadinessReport& report) {
  constexpr std::array kKeyStateNames = {"complete", "absent", "incomplete", "unreadable"};
  const admin::Readiness& readiness = report.readiness;
  const admin::Preflight& preflight = readiness.preflight;
  Json document = {{"keys", Json::object()},
                   {"pools", Json::array()},
                   {"health_warnings", preflight.health_warnings},
                   {"state_bytes", preflight.state_bytes},
                   {"available_bytes", preflight.available_bytes ? Json(*preflight.available_bytes) : Json()},
                   {"newest_backup", report.newest_backup ? Json(report.newest_backup->get_id()) : Json()},
                   {"servers", Json::array()},
                   {"slow_servers", Json::array()},
                   {"assumed_changed_objects", preflight.count_assumed_changes()},
                   {"estimated_seconds", readiness.seconds},
                   {"known_format_seconds", readiness.known_format_seconds},
                   {"best_seconds", readiness.best_seconds}};
  for (const auto& [name, state] : report.key_states)
    document["keys"][name] = kKeyStateNames.at(static_cast<size_t>(state));
  for (const admin::PoolReport& pool : preflight.pools) document["pools"].push_back(make_pool_json(pool));
  for (const auto& [name, server] : readiness.servers)
    document["servers"].push_back(make_server_json(name, server));
  for (const admin::SlowHost& host : readiness.slow_hosts) {
    document["slow_servers"].push_back(
        {{"name", escape_name(host.name)}, {"slowdown", host.slowdown}, {"primary_osds", host.primary_osds}});
  }
  return document;
}

}  // namespace nsrebuild::cli
