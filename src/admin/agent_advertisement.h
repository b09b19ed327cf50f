// What an agent tells `preflight` about itself, in the label of its monitor sessions: see
// journal/agent-discovery.md.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/serialize.h"

namespace nsrebuild::admin {

struct AgentAdvertisement {
  uint64_t process_id = 0;  // Random. A process has several sessions.
  std::string filesystem_name;
  std::string state_pool_name;
  std::string build_id;
  std::string host;
  uint32_t thread_count = 0;
  uint32_t core_count = 0;
  // These two are from the agent's start.
  std::set<int32_t> readable_osds;
  std::set<int32_t> unknown_format_osds;
  NSREBUILD_FIELDS(process_id, filesystem_name, state_pool_name, build_id, host, thread_count, core_count,
                   readable_osds, unknown_format_osds)
};

std::string format_agent_label(const AgentAdvertisement& advertisement);
// Returns one element for each process. Ignores the labels that are not an agent's.
std::vector<AgentAdvertisement> parse_agent_labels(std::span<const std::string> labels);

}  // namespace nsrebuild::admin
