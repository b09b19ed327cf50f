#include "cli/preflight_text.h"

#include <fmt/format.h>

#include <thread>

#include "base/text.h"
#include "cli/units.h"

namespace nsrebuild::cli {
namespace {

std::string format_row(std::string_view label, std::string_view text) {
  return fmt::format("  {:<13} {}\n", label, text);
}

std::string describe_pgs(const admin::Preflight& preflight) {
  size_t pg_count = 0;
  std::vector<std::string> inactive_pgs;
  for (const admin::PoolReport& survey : preflight.pools) {
    pg_count += survey.placements.size();
    for (const store::PgPlacement& pg : survey.placements) {
      if (pg.is_inactive) inactive_pgs.push_back(pg.pg_id);
    }
  }
  if (inactive_pgs.empty()) return fmt::format("all {} have enough OSDs up", pg_count);
  return fmt::format("WARNING: {} of {} are inactive, and the scan will wait for them: {}",
                     inactive_pgs.size(), pg_count, format_first_names(inactive_pgs));
}

std::string describe_space(const admin::Preflight& preflight) {
  if (preflight.lacks_space())
    return "WARNING: only " + format_bytes(*preflight.available_bytes) + " available";
  if (preflight.available_bytes) return format_bytes(*preflight.available_bytes) + " available";
  if (preflight.has_full_osd) return "WARNING: an OSD is full";
  return preflight.has_manager ? "ceph-mgr has not reported the free space"
                               : "free space is unknown without ceph-mgr";
}

std::string format_time_rows(const admin::Preflight& preflight, uint32_t thread_count) {
  const uint64_t host_count = preflight.count_hosts();
  admin::ScanSetup with_devices;
  for (const admin::PoolReport& survey : preflight.pools) {
    for (const store::PgPlacement& pg : survey.placements) with_devices.device_osds.insert(pg.primary_osd);
  }
  const auto format_estimate = [&](uint64_t process_count, const admin::ScanSetup& setup) {
    return format_duration(preflight.estimate_seconds(process_count * thread_count, setup));
  };
  const std::string durations =
      fmt::format("roughly {} with device access and {} without", format_estimate(host_count, with_devices),
                  format_estimate(host_count, {}));
  if (host_count == 1) return format_rows("time", {durations, describe_assumed_damage(preflight)});
  return format_rows("time", {durations + ",",
                              fmt::format("with agents on all {} storage servers; {} with none", host_count,
                                          format_estimate(1, {})),
                              describe_assumed_damage(preflight)});
}

}  // namespace

std::string format_rows(std::string_view label, const std::vector<std::string>& lines) {
  std::string text;
  for (const std::string& line : lines) text += format_row(text.empty() ? label : "", line);
  return text;
}

std::string describe_assumed_damage(const admin::Preflight& preflight) {
  return fmt::format("(if the repair rewrites {} objects)", format_count(preflight.count_assumed_changes()));
}

std::string format_first_names(std::span<const std::string> names) {
  constexpr size_t kMaxNameCount = 5;
  if (names.size() <= kMaxNameCount) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names.first(kMaxNameCount), ", "),
                     names.size() - kMaxNameCount);
}

std::vector<std::string> describe_slow_hosts(std::span<const admin::SlowHost> hosts) {
  std::vector<std::string> descriptions;
  std::set<int32_t> osds;
  for (const admin::SlowHost& host : hosts) {
    descriptions.push_back(fmt::format("{} ({:.1f} times)", escape_name(host.name), host.slowdown));
    osds.insert(host.primary_osds.begin(), host.primary_osds.end());
  }
  return {fmt::format("reads take longer than on a typical server on {}", fmt::join(descriptions, ", ")),
          "this takes their primaries away and moves no data; set 1 again after the recovery:",
          fmt::format("for osd in {}; do ceph osd primary-affinity $osd 0; done", fmt::join(osds, " "))};
}

std::string format_check_rows(const admin::Preflight& preflight) {
  std::string text = "Preflight:\n" + format_row("capabilities", "sufficient");
  text += format_row("PGs", describe_pgs(preflight));
  for (const admin::PoolReport& survey : preflight.pools) {
    if (survey.timeout_message)
      text += format_row("", "WARNING: the scan will wait: " + *survey.timeout_message);
  }
  for (const std::string& warning : preflight.health_warnings) text += format_row("health", warning);
  if (preflight.refuses_client_sessions)
    text += format_row("clients", "WARNING: refuse_client_session is set, and nsrebuild leaves it set");
  std::vector<std::string> sizes;
  for (const admin::PoolReport& survey : preflight.pools) {
    sizes.push_back(fmt::format("{} in {}", format_count(survey.object_count), survey.pool.name));
  }
  text += format_row("objects", fmt::format("about {}", fmt::join(sizes, ", ")));
  text += format_row("state pool", fmt::format("needs about {}; {}", format_bytes(preflight.state_bytes),
                                               describe_space(preflight)));
  return text;
}

std::string format_preflight(const admin::Preflight& preflight, uint32_t thread_count) {
  return format_check_rows(preflight) +
         format_time_rows(preflight,
                          std::min(thread_count, std::max(1U, std::thread::hardware_concurrency())));
}

}  // namespace nsrebuild::cli
