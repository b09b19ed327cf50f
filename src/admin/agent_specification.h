// Specifications that run one agent in a container on each storage server. Both are JSON, which is also YAML.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace nsrebuild::admin {

struct AgentDeployment {
  std::string filesystem_name;
  std::string image;  // It has nsrebuild and bash in its PATH.
  std::string label;  // Restricts the hosts unless it is empty. For Kubernetes it is KEY=VALUE.
  std::string kubernetes_namespace = "rook-ceph";
  std::vector<std::string> agent_options;  // Each is one word, such as "--threads=8".
  bool has_device_access = false;  // Off by default, because it bypasses cephx: see journal/device-scan.md.
  std::string conf_text;
  std::string keyring_text;
};

// Both throw Error(kUsage) if a value of `deployment` is invalid in that format.

// A custom container service, for `ceph orch apply`.
nlohmann::ordered_json make_cephadm_specification(const AgentDeployment& deployment);
// A list of a Secret and a DaemonSet, for `kubectl apply`.
nlohmann::ordered_json make_kubernetes_specification(const AgentDeployment& deployment);

}  // namespace nsrebuild::admin
