#include "store/standby_daemons.h"

#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "base/text.h"

namespace nsrebuild::store {
namespace {

using Json = nlohmann::json;

// A daemon may write only if it has each incompat and ro_compat feature of the MDS map.
std::vector<std::string> list_unsupported_features(const Json& daemon, const Json& mds_map) {
  std::vector<std::string> features;
  if (!daemon.contains("compat")) return features;  // Early monitors of Ceph 16 have no set per daemon.
  for (const char* kind : {"incompat", "ro_compat"}) {
    for (const auto& [key, name] : mds_map.at("compat").at(kind).items()) {
      if (daemon.at("compat").at(kind).contains(key)) continue;
      features.push_back(fmt::format("{} ({})", std::string(absl::StripPrefix(key, "feature_")),
                                     escape_name(name.get<std::string>())));
    }
  }
  return features;
}

// The monitors prefer the first standby whose mds_join_fs names the filesystem, then the last one without
// that option, and then the first of another filesystem.
std::string find_next_standby(const std::vector<Json>& standbys, int64_t filesystem_id) {
  std::string address;
  for (const Json& daemon : standbys) {
    if (daemon.contains("laggy_since")) continue;
    const int64_t preferred_id = daemon.at("join_fscid");
    if (preferred_id == filesystem_id) return daemon.at("addr");
    if (preferred_id < 0 || address.empty()) address = daemon.at("addr");
  }
  return address;
}

}  // namespace

void add_standbys(const Json& standbys, const Json& mds_map, FilesystemInfo& filesystem) {
  std::vector<Json> compatible_standbys;
  for (const Json& daemon : standbys) {
    if (list_unsupported_features(daemon, mds_map).empty()) compatible_standbys.push_back(daemon);
  }
  filesystem.standby_count = static_cast<int32_t>(compatible_standbys.size());
  filesystem.next_standby_address = find_next_standby(compatible_standbys, filesystem.id);
  if (compatible_standbys.empty() && !standbys.empty())
    filesystem.unsupported_features = list_unsupported_features(standbys.front(), mds_map);
}

}  // namespace nsrebuild::store
