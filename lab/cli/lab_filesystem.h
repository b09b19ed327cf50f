// A filesystem of a lab cluster, and its generation parameters in the monitors' key-value store.
#pragma once

#include <optional>
#include <string>

#include "lab/cluster/monitor_client.h"
#include "lab/damage/parameters.h"
#include "lab/generator/parameters.h"

namespace nsrebuild::lab {

class LabFilesystem {
 public:
  // Throws Error with ExitCode::kRefused if the cluster is not a lab or has no such filesystem.
  LabFilesystem(const ConnectionOptions& options, const std::string& name);

  store::ObjectStore& get_store() { return *connection_.store; }
  const store::FilesystemInfo& get_info() const { return info_; }
  // Returns `shard` with find_primary_osd set, if there are several shards.
  Shard add_placement(Shard shard);
  // Runs `ceph fs fail` unless the filesystem is down already.
  void fail_filesystem();

  // Throws Error with ExitCode::kRefused if nothing was generated.
  NamespaceParameters load_namespace_parameters();
  std::optional<DamageParameters> load_damage_parameters();
  void store_parameters(const NamespaceParameters& parameters, const std::optional<DamageParameters>& damage);

 private:
  using StoredParameters = std::pair<NamespaceParameters, std::optional<DamageParameters>>;

  std::string get_key() const;
  StoredParameters load_parameters();

  MonitorClient monitor_;
  store::RadosConnection connection_;
  store::FilesystemInfo info_;
};

}  // namespace nsrebuild::lab
