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

std::string format_time_rows(const admin::Preflight& preflight, uint32_t thread_count) {
  const uint64_t host_count = preflight.count_hosts();
  const std::string own_duration = format_duration(preflight.estimate_seconds(thread_count));
  if (host_count == 1)
    return format_row("time", fmt::format("roughly {}; less with the object class", own_duration));
  return format_row("time",
                    fmt::format("roughly {} with agents on all {} storage servers,",
                                format_duration(preflight.estimate_seconds(host_count * thread_count)),
                                host_count)) +
         format_row("", fmt::format("{} with none; less with the object class", own_duration));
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
  return text + format_time_rows(preflight, thread_count);
}

}  // namespace nsrebuild::cli
