// What the generate, damage, check and synthetic commands share: their options, and the parameters that they
// keep in the monitors' key-value store.
#pragma once

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "lab/cluster/monitor_client.h"
#include "lab/damage/parameters.h"
#include "lab/generator/parameters.h"

namespace nsrebuild::lab {

// Each of these classes registers its options in its constructor, and must outlive the parsing.
class NamespaceOptions {
 public:
  explicit NamespaceOptions(CLI::App& command);
  // Leaves the pools and the rank count at their defaults.
  NamespaceParameters get_parameters() const;

 private:
  NamespaceParameters parameters_;
  uint64_t object_count_ = 100'000;
  double objects_per_file_ = 1.25;
  std::optional<uint64_t> file_count_;
  std::optional<uint64_t> largest_directory_;
};

class DamageOptions {
 public:
  explicit DamageOptions(CLI::App& command);
  bool has_explicit_option() const { return group_->count_all() > 0; }
  // Counts that were not given are proportional to the size of the namespace.
  DamageParameters get_parameters(const NamespaceParameters& namespace_parameters) const;

 private:
  CLI::App* group_;
  DamageParameters parameters_;
};

class OutputOptions {
 public:
  explicit OutputOptions(CLI::App& command);
  // Prints one JSON object, or one "key: value" line per member.
  void print_result(const nlohmann::ordered_json& result) const;

 private:
  std::string format_ = "text";
};

struct ShardOptions {
  explicit ShardOptions(CLI::App& command);
  std::string filesystem_name = "cephfs";
  Shard shard;
};

// A filesystem of a lab cluster.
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

nlohmann::ordered_json describe_namespace(const NamespaceParameters& parameters);
nlohmann::ordered_json describe_damage(const DamageParameters& damage);

}  // namespace nsrebuild::lab
