#include "lab/synthetic/agent_roster.h"

#include "store/omap_paging.h"

namespace nsrebuild::lab {

void AgentRoster::start_run(const SyntheticParameters& parameters) {
  store_.write_object({.object = object_, .replace_data = serialize(parameters), .clear_omap = true});
}

void AgentRoster::end_run() { store_.write_object({.object = object_, .replace_data = ""}); }

std::optional<SyntheticParameters> AgentRoster::read_parameters() {
  const std::string data = store_.read_object({.object = object_, .data = store::ByteRange{}}).data;
  return data.empty() ? std::nullopt : std::optional(deserialize<SyntheticParameters>(data));
}

void AgentRoster::add_agent(const std::string& name) {
  store_.write_object({.object = object_, .set_omap = {{name, ""}}});
}

void AgentRoster::report_usage(const std::string& name, const ProcessUsage& usage) {
  store_.write_object({.object = object_, .set_omap = {{name, serialize(usage)}}});
}

std::vector<std::optional<ProcessUsage>> AgentRoster::list_agents() {
  const auto results = store::read_all_pages(store_, {{.object = object_, .omap_range = store::OmapRange{}}});
  std::vector<std::optional<ProcessUsage>> agents;
  for (const auto& [name, value] : results.front().omap) {
    agents.push_back(value.empty() ? std::nullopt : std::optional(deserialize<ProcessUsage>(value)));
  }
  return agents;
}

}  // namespace nsrebuild::lab
