// Finds an object of the filesystem that was written, created or removed since its PG had a given version.
// journal/outside-writers.md explains the method.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "engine/stage.h"
#include "merge/settings.h"
#include "store/cluster.h"

namespace nsrebuild::scan {

// The result of Cluster::query_pg_versions for each pool of a filesystem.
using PoolVersions = std::map<store::PoolId, std::vector<uint64_t>>;

// The state of a filesystem's pools at one time.
struct PoolBaseline {
  uint64_t osd_map_epoch = 0;  // Queried before `versions`.
  PoolVersions versions;
  std::string manifest_dataset;  // Listed after `versions` were queried.
  NSREBUILD_FIELDS(osd_map_epoch, versions, manifest_dataset)
};

void register_comparison_tasks(engine::TaskRegistry& registry);

// Returns the ids of the PGs of `current` that may have been written since `recorded`, by any application.
std::vector<std::string> list_changed_pgs(const PoolVersions& recorded, const PoolVersions& current);

// The stages of one driver run, for pools that had `versions` just before its construction. A later driver
// run resumes them if it finds the same versions.
class PoolComparison {
 public:
  PoolComparison(engine::StageRunner& runner, store::Cluster& cluster, merge::Settings settings,
                 std::string phase, PoolVersions versions);

  // Lists the filesystem's objects, and returns the dataset with their manifests.
  std::string write_manifests() const;
  // Reads only the changed PGs, and returns a phrase such as "removed object 1.00000000 in pool 'metadata'".
  std::optional<std::string> find_changed_object(const PoolBaseline& baseline) const;

 private:
  std::string make_stage_name(std::string_view function) const;

  engine::StageRunner& runner_;
  store::Cluster& cluster_;
  merge::Settings settings_;
  std::string phase_;
  PoolVersions versions_;
};

}  // namespace nsrebuild::scan
