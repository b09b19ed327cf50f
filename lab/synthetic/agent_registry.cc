#include "lab/synthetic/agent_registry.h"

#include "store/omap_paging.h"

namespace nsrebuild::lab {

void AgentRegistry::start_run(const SyntheticParameters& parameters) {
  store_.write_object({.object = object_, .replace_data = serialize(parameters), .clear_omap = true});
}

void AgentRegistry::end_run() { store_.write_object({.object = object_, .replace_data = ""}); }

std::optional<SyntheticParameters> AgentRegistry::read_parameters() {
  const std::string data = store_.read_object({.object = object_, .data = store::ByteRange{}}).data;
  return data.empty() ? std::nullopt : std::optional(deserialize<SyntheticParameters>(data));
}

void AgentRegistry::add_agent(const std::string& name) {
  store_.write_object({.object = object_, .set_omap = {{name, ""}}});
}

void AgentRegistry::report_usage(const std::string& name, const ProcessUsage& usage) {
  store_.write_object({.object = object_, .set_omap = {{name, serialize(usage)}}});
}

std::vector<std::optional<ProcessUsage>> AgentRegistry::list_agents() {
  const auto results = store::read_all_pages(store_, {{.object = object_, .omap_range = store::OmapRange{}}});
  std::vector<std::optional<ProcessUsage>> agents;
  for (const auto& [name, value] : results.front().omap) {
    agents.push_back(value.empty() ? std::nullopt : std::optional(deserialize<ProcessUsage>(value)));
  }
  return agents;
}

}  // namespace nsrebuild::lab
