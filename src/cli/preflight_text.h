// The result of the preflight, for the operator.
#pragma once

#include "admin/slow_hosts.h"

namespace nsrebuild::cli {

// Returns `lines` in the second column of a table, with `label` before the first one.
std::string format_rows(std::string_view label, const std::vector<std::string>& lines);
// Returns the first few of `names`.
std::string format_first_names(std::span<const std::string> names);

// The heading, and the rows about the capabilities, the PGs and the space.
std::string format_check_rows(const admin::Preflight& preflight);
// Returns lines with the hosts, and with the commands that take their primaries away and give them back.
std::vector<std::string> describe_slow_hosts(std::span<const admin::SlowHost> hosts);

// For the start of a job. The time estimates assume that each storage server runs as many threads as this
// process: `thread_count`.
std::string format_preflight(const admin::Preflight& preflight, uint32_t thread_count);

// The line that follows a time estimate.
std::string describe_assumed_damage(const admin::Preflight& preflight);

}  // namespace nsrebuild::cli
