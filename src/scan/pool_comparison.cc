#include "scan/pool_comparison.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "scan/manifest.h"
#include "scan/pool_walker.h"
#include "store/placement.h"

namespace nsrebuild::scan {
namespace {

constexpr char kListFunction[] = "list_objects";
constexpr char kCompareFunction[] = "compare_objects";

struct ComparisonParameters {
  PoolBaseline baseline;
  std::set<store::PoolId> merged_pools;
  std::string output_dataset;
  NSREBUILD_FIELDS(baseline, merged_pools, output_dataset)
};

struct ChangedObject {
  store::ObjectId object;
  bool is_removed = false;
  NSREBUILD_FIELDS(object, is_removed)
};

// A PG that splits passes its version on to the new PGs.
uint64_t get_version_at(const std::vector<uint64_t>& versions, uint32_t position) {
  return versions[store::compute_pg_index(position, versions.size())];
}

uint32_t compute_position(const store::ObjectId& object) {
  return store::compute_position(object.rados_namespace, object.name);
}

// Passes each page of the task's range to `consume`, without other applications' objects, until it returns
// false.
void list_filesystem_objects(engine::TaskContext& context,
                             const std::function<bool(const store::ListPage&)>& consume) {
  const auto task = deserialize<PoolTask>(context.get_task_parameters());
  const store::HashRange range{static_cast<uint32_t>(context.get_range().first),
                               static_cast<uint32_t>(context.get_range().last)};
  context.get_store().list_objects(task.pool, range, [&](store::ListPage& page) {
    std::erase_if(page.objects, [&](const store::ObjectId& object) {
      return classify_object(task.is_metadata_pool, object.rados_namespace, object.name).kind ==
             ObjectKind::kUnrecognized;
    });
    return consume(page) && page.next_position <= range.last && context.checkpoint(page.next_position);
  });
}

void run_list_task(engine::TaskContext& context) {
  const store::PoolId pool = deserialize<PoolTask>(context.get_task_parameters()).pool;
  list_filesystem_objects(context, [&](const store::ListPage& page) {
    if (page.objects.empty()) return true;
    std::string manifest;
    for (const store::ObjectId& object : page.objects) {
      if (const auto id = cephfs::parse_object_name(object.name)) {
        append_to_manifest(manifest, object.rados_namespace, *id);
      } else {
        append_to_manifest(manifest, object.rados_namespace, object.name);
      }
    }
    context.get_output(context.get_stage_parameters())
        .append_payload(get_manifest_key(pool, page.next_position - 1), manifest);
    return true;
  });
}

// Compares the consecutive pages of one task with the baseline.
class PageComparator {
 public:
  PageComparator(engine::TaskContext& context, const ComparisonParameters& parameters)
      : reader_(context.get_store()),
        baseline_(parameters.baseline),
        pool_(deserialize<PoolTask>(context.get_task_parameters()).pool),
        is_merged_(parameters.merged_pools.contains(pool_)),
        first_position_(context.get_range().first),
        manifests_(context.open_cursor(baseline_.manifest_dataset, {get_manifest_key(pool_, first_position_),
                                                                    get_manifest_key(pool_, UINT32_MAX)})) {}

  std::optional<ChangedObject> compare_page(const store::ListPage& page) {
    load_manifests(page.next_position);
    std::vector<store::ReadRequest> requests;
    for (const store::ObjectId& object : page.objects) {
      expected_objects_.erase({compute_position(object), object});
      requests.push_back({.object = object, .truncate_sequence = is_merged_});
    }
    if (!expected_objects_.empty() && expected_objects_.begin()->first < page.next_position) {
      return ChangedObject{expected_objects_.begin()->second, true};
    }
    // A listed object that reads as absent is a whiteout, and has the version of its removal.
    std::vector<store::ReadRequest> whiteout_requests;
    for (auto request = requests.begin(); const store::ReadResult& result : reader_.read_batch(requests)) {
      const store::ObjectId& object = (request++)->object;
      if (is_written(object, result)) return ChangedObject{object};
      if (!result.exists) whiteout_requests.push_back({.object = object, .snap_set = true});
    }
    for (auto request = whiteout_requests.begin();
         const store::ReadResult& result : reader_.read_batch(whiteout_requests)) {
      const store::ObjectId& object = (request++)->object;
      if (is_written(object, result)) return ChangedObject{object, true};
    }
    return std::nullopt;
  }

 private:
  void load_manifests(uint64_t end_position) {
    for (; loaded_position_ < end_position && manifests_->is_valid(); manifests_->advance()) {
      loaded_position_ = (manifests_->get_key() & UINT32_MAX) + 1;
      for (auto& [object, mtime_hash] : decode_manifest(pool_, manifests_->get_payload())) {
        const uint32_t position = compute_position(object);
        if (position >= first_position_) expected_objects_.emplace(position, std::move(object));
      }
    }
  }

  // A merged PG may continue from the lower of its two versions, but only in a later OSD map epoch.
  bool is_written(const store::ObjectId& object, const store::ReadResult& result) const {
    return result.version > get_version_at(baseline_.versions.at(pool_), compute_position(object)) ||
           result.write_epoch > baseline_.osd_map_epoch;
  }

  store::ObjectReader& reader_;
  const PoolBaseline& baseline_;
  store::PoolId pool_;
  bool is_merged_;
  uint32_t first_position_;
  std::unique_ptr<engine::Cursor> manifests_;
  uint64_t loaded_position_ = 0;
  std::set<std::pair<uint32_t, store::ObjectId>> expected_objects_;  // Loaded and not yet listed.
};

void run_compare_task(engine::TaskContext& context) {
  const auto parameters = deserialize<ComparisonParameters>(context.get_stage_parameters());
  PageComparator comparator(context, parameters);
  list_filesystem_objects(context, [&](const store::ListPage& page) {
    const std::optional<ChangedObject> change = comparator.compare_page(page);
    if (change)
      context.get_output(parameters.output_dataset).append_record(compute_position(change->object), *change);
    return !change;
  });
}

}  // namespace

void register_comparison_tasks(engine::TaskRegistry& registry) {
  registry[kListFunction] = run_list_task;
  registry[kCompareFunction] = run_compare_task;
}

std::vector<std::string> list_changed_pgs(const PoolVersions& recorded, const PoolVersions& current) {
  std::vector<std::string> pg_ids;
  for (const auto& [pool, recorded_versions] : recorded) {
    const std::vector<uint64_t>& versions = current.at(pool);
    for (uint32_t index = 0; index < versions.size(); ++index) {
      const store::HashRange range = store::compute_pg_range(index, versions.size());
      const bool is_merged = store::compute_pg_index(range.first, recorded_versions.size()) !=
                             store::compute_pg_index(range.last, recorded_versions.size());
      if (is_merged || versions[index] != get_version_at(recorded_versions, range.first)) {
        pg_ids.push_back(store::format_pg_id(pool, index));
      }
    }
  }
  return pg_ids;
}

PoolComparison::PoolComparison(engine::StageRunner& runner, store::Cluster& cluster, merge::Settings settings,
                               std::string phase, PoolVersions versions)
    : runner_(runner),
      cluster_(cluster),
      settings_(std::move(settings)),
      phase_(std::move(phase)),
      versions_(std::move(versions)) {}

std::string PoolComparison::make_stage_name(std::string_view function) const {
  const std::string bytes = serialize(versions_);
  return fmt::format("{}.{:016x}", function, XXH3_64bits(bytes.data(), bytes.size()));
}

std::string PoolComparison::write_manifests() const {
  std::string name = make_stage_name(kListFunction);
  runner_.run_stage({.name = name,
                     .function = kListFunction,
                     .phase = phase_,
                     .parameters = name,
                     .tasks = make_pool_tasks(cluster_, settings_)});
  return name;
}

std::optional<std::string> PoolComparison::find_changed_object(const PoolBaseline& baseline) const {
  const std::vector<std::string> pg_ids = list_changed_pgs(baseline.versions, versions_);
  if (pg_ids.empty()) return std::nullopt;
  const std::set changed_pgs(pg_ids.begin(), pg_ids.end());
  std::vector<engine::TaskSpec> tasks = make_pool_tasks(cluster_, settings_);
  // The PGs may have split or merged again since versions_.
  std::erase_if(tasks, [&](const engine::TaskSpec& task) {
    const store::PoolId pool = deserialize<PoolTask>(task.parameters).pool;
    const uint32_t index = store::compute_pg_index(task.range.first, versions_.at(pool).size());
    return index == store::compute_pg_index(task.range.last, versions_.at(pool).size()) &&
           !changed_pgs.contains(store::format_pg_id(pool, index));
  });
  ComparisonParameters parameters{.baseline = baseline, .output_dataset = make_stage_name(kCompareFunction)};
  for (const auto& [pool, versions] : baseline.versions) {
    if (versions_.at(pool).size() < versions.size()) parameters.merged_pools.insert(pool);
  }
  runner_.run_stage({.name = parameters.output_dataset,
                     .function = kCompareFunction,
                     .phase = phase_,
                     .parameters = serialize(parameters),
                     .joined_inputs = {baseline.manifest_dataset},
                     .tasks = std::move(tasks)});
  const auto changes = runner_.open_cursor(parameters.output_dataset, {});
  if (!changes->is_valid()) return std::nullopt;
  const auto [object, is_removed] = deserialize<ChangedObject>(changes->get_payload());
  return fmt::format(
      "{} object {} in {}pool '{}'", is_removed ? "removed" : "written", escape_name(object.name),
      object.rados_namespace.empty() ? ""
                                     : fmt::format("namespace '{}' of ", escape_name(object.rados_namespace)),
      cluster_.get_pool(object.pool).name);
}

}  // namespace nsrebuild::scan
