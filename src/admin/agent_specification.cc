#include "admin/agent_specification.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "admin/key_roles.h"
#include "base/text.h"

namespace nsrebuild::admin {
namespace {

using Json = nlohmann::ordered_json;

constexpr char kNamePrefix[] = "nsrebuild-agent-";
constexpr char kMountPath[] = "/etc/ceph";
constexpr int kCephUserId = 167;  // Also the group's, in Ceph's images.

void require_characters(std::string_view subject, const std::string& value, std::string_view punctuation) {
  const auto is_allowed = [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.find(character) != std::string_view::npos;
  };
  if (!value.empty() && absl::c_all_of(value, is_allowed)) return;
  throw Error(fmt::format("{} '{}' must consist of letters, digits and the characters {}", subject,
                          escape_name(value), punctuation),
              ExitCode::kUsage);
}

// cephadm splits an argument at spaces and writes it to a shell script, and Kubernetes expands $(NAME).
std::vector<std::string> list_agent_arguments(const AgentDeployment& deployment) {
  require_characters("the image", deployment.image, "_.-/:@");
  require_characters("the filesystem name", deployment.filesystem_name, "_.-");
  std::vector<std::string> arguments = {
      "agent", "--fs=" + deployment.filesystem_name, fmt::format("--id={}", kAgentEntityName),
      fmt::format("--conf={}/ceph.conf", kMountPath), fmt::format("--keyring={}/keyring", kMountPath)};
  for (const std::string& option : deployment.agent_options) {
    require_characters("the agent option", option, "_.-=");
    arguments.push_back(option);
  }
  return arguments;
}

// Returns an RFC 1123 label. A hash keeps the names of two filesystems distinct.
std::string make_kubernetes_name(const std::string& filesystem_name) {
  constexpr size_t kMaxLength = 32;
  std::string name = absl::AsciiStrToLower(filesystem_name.substr(0, kMaxLength));
  absl::c_replace_if(
      name, [](char character) { return !absl::ascii_isalnum(character); }, '-');
  if (name != filesystem_name || name.ends_with('-'))
    name += fmt::format("-{:08x}", XXH32(filesystem_name.data(), filesystem_name.size(), 0));
  return kNamePrefix + name;
}

Json make_node_selector(const std::string& label) {
  if (label.empty()) return Json::object();
  const size_t separator = label.find('=');
  if (separator == 0 || separator == std::string::npos) {
    throw Error(fmt::format("the node label '{}' must have the form KEY=VALUE", escape_name(label)),
                ExitCode::kUsage);
  }
  return {{label.substr(0, separator), label.substr(separator + 1)}};
}

// Rook names a CRUSH host after its node, with a dash for each dot. Without resource requests, the kernel
// kills the agent before an OSD if memory runs out.
Json make_container(const AgentDeployment& deployment) {
  const Json node_name = {{"name", "NODE_NAME"},
                          {"valueFrom", {{"fieldRef", {{"fieldPath", "spec.nodeName"}}}}}};
  const Json mount = {{"name", "config"}, {"mountPath", kMountPath}, {"readOnly", true}};
  return {{"name", "agent"},
          {"image", deployment.image},
          {"command", {"bash", "-c", R"(exec nsrebuild "$@" --host="${NODE_NAME//./-}")", "nsrebuild"}},
          {"args", list_agent_arguments(deployment)},
          {"env", Json::array({node_name})},
          {"volumeMounts", Json::array({mount})},
          {"securityContext",
           {{"allowPrivilegeEscalation", false},
            {"readOnlyRootFilesystem", true},
            {"capabilities", {{"drop", Json::array({"ALL"})}}}}}};
}

// Kubernetes gives a host's block devices only to a privileged container. The user stays that of the OSDs.
void add_device_access(Json& pod) {
  Json& container = pod["containers"].front();
  container["securityContext"].erase("allowPrivilegeEscalation");  // It would contradict `privileged`.
  container["securityContext"]["privileged"] = true;
  // It is writable, because the container runtime mounts /dev/termination-log below it.
  pod["volumes"].push_back({{"name", "devices"}, {"hostPath", {{"path", "/dev"}}}});
  container["volumeMounts"].push_back({{"name", "devices"}, {"mountPath", "/dev"}});
}

// The affinity keeps the key off nodes without an OSD. Storage nodes often have a taint.
Json make_pod_specification(const AgentDeployment& deployment, const std::string& secret_name) {
  const Json osd_term = {{"labelSelector", {{"matchLabels", {{"app", "rook-ceph-osd"}}}}},
                         {"topologyKey", "kubernetes.io/hostname"}};
  const Json toleration = {{"operator", "Exists"}, {"effect", "NoSchedule"}};
  const Json volume = {{"name", "config"}, {"secret", {{"secretName", secret_name}, {"defaultMode", 0440}}}};
  return {{"nodeSelector", make_node_selector(deployment.label)},
          {"affinity",
           {{"podAffinity", {{"requiredDuringSchedulingIgnoredDuringExecution", Json::array({osd_term})}}}}},
          {"tolerations", Json::array({toleration})},
          {"automountServiceAccountToken", false},
          {"securityContext",
           {{"runAsNonRoot", true},
            {"runAsUser", kCephUserId},
            {"runAsGroup", kCephUserId},
            {"fsGroup", kCephUserId},
            {"seccompProfile", {{"type", "RuntimeDefault"}}}}},
          {"containers", Json::array({make_container(deployment)})},
          {"volumes", Json::array({volume})}};
}

}  // namespace

// The limit on file descriptors and the OOM score are those of packaging/nsrebuild-agent@.service.
Json make_cephadm_specification(const AgentDeployment& deployment) {
  Json service = {
      {"service_type", "container"},
      {"service_id", kNamePrefix + deployment.filesystem_name},
      {"placement",
       deployment.label.empty() ? Json{{"host_pattern", "*"}} : Json{{"label", deployment.label}}},
      {"extra_entrypoint_args", list_agent_arguments(deployment)},
      {"spec",
       {{"image", deployment.image},
        {"entrypoint", "nsrebuild"},
        {"uid", kCephUserId},
        {"gid", kCephUserId},
        {"args",
         {"--net=host", fmt::format("--user={0}:{0}", kCephUserId), "--read-only", "--cap-drop=ALL",
          "--security-opt=no-new-privileges", "--ulimit=nofile=524288:524288", "--oom-score-adj=500"}},
        {"dirs", Json::array({"etc"})},
        {"files", {{"etc/ceph.conf", deployment.conf_text}, {"etc/keyring", deployment.keyring_text}}},
        {"volume_mounts", {{"etc", fmt::format("{}:ro,z", kMountPath)}}}}}};
  if (deployment.has_device_access) {
    service["spec"]["privileged"] = true;
    service["spec"]["volume_mounts"]["/dev"] = "/dev";
  }
  return service;
}

Json make_kubernetes_specification(const AgentDeployment& deployment) {
  require_characters("the namespace", deployment.kubernetes_namespace, "-");
  const std::string name = make_kubernetes_name(deployment.filesystem_name);
  const Json labels = {{"app.kubernetes.io/name", "nsrebuild-agent"}, {"app.kubernetes.io/instance", name}};
  const Json metadata = {{"name", name}, {"namespace", deployment.kubernetes_namespace}, {"labels", labels}};
  const Json secret = {
      {"apiVersion", "v1"},
      {"kind", "Secret"},
      {"metadata", metadata},
      {"stringData", {{"ceph.conf", deployment.conf_text}, {"keyring", deployment.keyring_text}}}};
  // A rolling update of one pod at a time would stop at the first node without an OSD.
  const Json strategy = {{"type", "RollingUpdate"}, {"rollingUpdate", {{"maxUnavailable", "100%"}}}};
  Json pod = {{"metadata", {{"labels", labels}}}, {"spec", make_pod_specification(deployment, name)}};
  if (deployment.has_device_access) add_device_access(pod["spec"]);
  const Json daemon_set = {
      {"apiVersion", "apps/v1"},
      {"kind", "DaemonSet"},
      {"metadata", metadata},
      {"spec", {{"selector", {{"matchLabels", labels}}}, {"updateStrategy", strategy}, {"template", pod}}}};
  return {{"apiVersion", "v1"}, {"kind", "List"}, {"items", Json::array({secret, daemon_set})}};
}

}  // namespace nsrebuild::admin
