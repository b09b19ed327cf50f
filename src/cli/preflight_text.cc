#include "cli/preflight_text.h"

#include <fmt/format.h>

#include "cli/units.h"

namespace nsrebuild::cli {
namespace {

std::string format_row(std::string_view label, std::string_view text) {
  return fmt::format("  {:<13} {}\n", label, text);
}

std::string describe_pgs(const admin::Preflight& preflight) {
  constexpr size_t kMaxNamedPgCount = 5;
  size_t pg_count = 0;
  std::vector<std::string_view> inactive_pgs;
  for (const admin::PoolReport& survey : preflight.pools) {
    pg_count += survey.placements.size();
    for (const store::PgPlacement& pg : survey.placements) {
      if (pg.is_inactive) inactive_pgs.push_back(pg.pg_id);
    }
  }
  if (inactive_pgs.empty()) return fmt::format("all {} have enough OSDs up", pg_count);
  return fmt::format(
      "WARNING: {} of {} are inactive, and the scan will wait for them: {}{}", inactive_pgs.size(), pg_count,
      fmt::join(std::span(inactive_pgs).first(std::min(inactive_pgs.size(), kMaxNamedPgCount)), ", "),
      inactive_pgs.size() > kMaxNamedPgCount ? ", ..." : "");
}

std::string describe_space(const admin::Preflight& preflight) {
  if (preflight.available_bytes) return format_bytes(*preflight.available_bytes) + " available";
  if (preflight.has_full_osd) return "WARNING: an OSD is full";
  return preflight.has_manager ? "ceph-mgr has not reported the free space"
                               : "free space is unknown without ceph-mgr";
}

std::string format_device_rows(const admin::Preflight& preflight) {
  constexpr size_t kMaxNamedHostCount = 5;
  if (preflight.unreadable_hosts.empty())
    return format_row("devices", "this process reads every primary OSD");
  std::vector<std::string_view> hosts(preflight.unreadable_hosts.begin(), preflight.unreadable_hosts.end());
  const size_t host_count = hosts.size();
  if (host_count > kMaxNamedHostCount) {
    hosts.resize(kMaxNamedHostCount);
    hosts.emplace_back("...");
  }
  return format_row(
             "devices",
             fmt::format("this process has no access on {} of {} storage servers ({});", host_count,
                         std::max<uint64_t>(host_count, preflight.count_hosts()), fmt::join(hosts, ", "))) +
         format_row("", "agents report theirs as the scan starts");
}

std::string format_time_rows(const admin::Preflight& preflight, uint32_t thread_count) {
  const uint64_t host_count = preflight.count_hosts();
  const auto format_estimate = [&](uint64_t process_count, bool reads_devices) {
    return format_duration(preflight.estimate_seconds(process_count * thread_count, reads_devices));
  };
  const bool has_access = preflight.unreadable_hosts.empty();
  const std::string own_duration = format_estimate(1, has_access);
  const std::string gain =
      has_access ? "" : fmt::format(" ({} with device access)", format_estimate(host_count, true));
  if (host_count == 1) return format_row("time", fmt::format("roughly {}{}", own_duration, gain));
  return format_row("time", fmt::format("roughly {} with agents on all {} storage servers{},",
                                        format_estimate(host_count, has_access), host_count, gain)) +
         format_row("", fmt::format("{} with none", own_duration));
}

}  // namespace

std::string format_preflight(const admin::Preflight& preflight, uint32_t thread_count) {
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
  return text + format_device_rows(preflight) + format_time_rows(preflight, thread_count);
}

}  // namespace nsrebuild::cli
