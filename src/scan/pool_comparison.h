// Finds the objects of a filesystem that were written, created or removed since their PG had a given version.
// journal/outside-writers.md explains the method.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "engine/stage.h"
#include "evidence/settings.h"
#include "scan/scan.h"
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

struct ChangedObject {
  store::ObjectId object;
  bool is_removed = false;
  uint64_t mtime_ns = 0;  // Unless it is removed.
  NSREBUILD_FIELDS(object, is_removed, mtime_ns)
};

// Whether `object`, which was read with `result`, has been written since `baseline`.
bool is_written_since(const PoolBaseline& baseline, const store::ObjectId& object,
                      const store::ReadResult& result);

std::optional<ChangedObject> read_first_change(engine::DatasetReader& reader, std::string_view dataset);

// Returns a phrase such as "removed object 1.00000000 in pool 'metadata'".
std::string describe_change(store::Cluster& cluster, const ChangedObject& change);

void register_comparison_tasks(engine::TaskRegistry& registry, DeviceClient* devices);

// Returns the ids of the PGs of `current` that may have been written since `recorded`, by any application.
std::vector<std::string> list_changed_pgs(const PoolVersions& recorded, const PoolVersions& current);

// The stages of one driver run, for pools that had `versions` just before its construction. A later driver
// run resumes them if it finds the same versions.
class PoolComparison {
 public:
  PoolComparison(engine::StageRunner& runner, store::Cluster& cluster, evidence::Settings settings,
                 ScanOptions options, std::string progress_label, PoolVersions versions);

  // Lists the filesystem's objects, and returns the dataset with their manifests.
  std::string write_manifests() const;
  // Reads only the changed PGs. Returns a dataset of ChangedObject, each under the key that its changes have
  // in a plan. Unless `lists_all` is set, each task ends after the first page that has one.
  std::string list_changed_objects(const PoolBaseline& baseline, bool lists_all) const;

 private:
  std::string make_stage_name(std::string_view function) const;

  engine::StageRunner& runner_;
  store::Cluster& cluster_;
  evidence::Settings settings_;
  ScanOptions options_;
  std::string progress_label_;
  PoolVersions versions_;
};

}  // namespace nsrebuild::scan
