// The object through which a synthetic run reaches its agent processes, which may be on other hosts.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lab/synthetic/synthetic_filesystem.h"

namespace nsrebuild::lab {

// The object's data is the run's parameters, or empty between runs. Its omap has one key per agent, whose
// value is empty until the agent has stopped.
class AgentRegistry {
 public:
  AgentRegistry(store::ObjectStore& store, store::PoolId pool)
      : store_(store), object_{pool, "lab", "registry"} {}

  void start_run(const SyntheticParameters& parameters);
  void end_run();
  // Returns nullopt between runs.
  std::optional<SyntheticParameters> read_parameters();

  void add_agent(const std::string& name);
  void report_usage(const std::string& name, const ProcessUsage& usage);
  // Returns one element per agent: nullopt while it is running.
  std::vector<std::optional<ProcessUsage>> list_agents();

 private:
  store::ObjectStore& store_;
  store::ObjectId object_;
};

}  // namespace nsrebuild::lab
