// The sentences that describe a running request. Each function returns an empty string if it has nothing to
// say.
#pragma once

#include <string>

#include "engine/status.h"

namespace nsrebuild::cli {

// Returns the stage that is running, or null.
const engine::StageStatus* find_running_stage(const engine::Progress& progress);

// For example "scan: 45% of stage scan, 1.20M objects/s, ETA 15 s, 8 agents".
std::string describe_running_stage(const engine::Progress& progress);
// For example "slowest hosts: a (12%), b (20%)".
std::string describe_slowest_hosts(const engine::Progress& progress);
// For example "agents: none on 2 of 640 storage servers (a, b); ...".
std::string describe_agent_coverage(const engine::Progress& progress);
// For example "devices: no access for the agents of 2 storage servers (a, b)".
std::string describe_device_access(const engine::Progress& progress);
// For example "agents: 2 excluded after repeated errors (a, b); on a: Permission denied".
std::string describe_excluded_agents(const engine::Progress& progress);
// "waiting: ", the first reasons, and the number of the others.
std::string describe_waiting(const engine::Progress& progress);

}  // namespace nsrebuild::cli
