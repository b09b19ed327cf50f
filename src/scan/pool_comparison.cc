#include "scan/pool_comparison.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "scan/manifest.h"
#include "scan/object_key.h"
#include "scan/scan_paths.h"
#include "store/placement.h"

namespace nsrebuild::scan {
namespace {

constexpr char kListFunction[] = "list_objects";
constexpr char kCompareFunction[] = "compare_objects";

struct ListingParameters {
  PathParameters paths;
  std::string output_dataset;
  NSREBUILD_FIELDS(paths, output_dataset)
};

struct ComparisonParameters {
  PoolBaseline baseline;
  std::set<store::PoolId> merged_pools;
  std::string output_dataset;
  bool lists_all = false;
  evidence::Settings settings;
  ScanOptions options;
  NSREBUILD_FIELDS(baseline, merged_pools, output_dataset, lists_all, settings, options)
};

// A PG that splits passes its version on to the new PGs.
uint64_t get_version_at(const std::vector<uint64_t>& versions, uint32_t position) {
  return versions[store::compute_pg_index(position, versions.size())];
}

uint32_t compute_position(const store::ObjectId& object) {
  return store::compute_position(object.rados_namespace, object.name);
}

void run_list_task(engine::TaskContext& context, DeviceClient* devices) {
  const auto parameters = deserialize<ListingParameters>(context.get_stage_parameters());
  const store::PoolId pool = deserialize<PoolTask>(context.get_task_parameters()).pool;
  list_pool_task(context, devices, parameters.paths, [&](const VersionedPage& page) {
    if (page.objects.empty()) return true;
    std::string manifest;
    for (const store::ObjectId& object : page.objects) {
      if (const auto id = cephfs::parse_object_name(object.name)) {
        append_to_manifest(manifest, object.rados_namespace, *id);
      } else {
        append_to_manifest(manifest, object.rados_namespace, object.name);
      }
    }
    context.get_output(parameters.output_dataset)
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

  std::vector<ChangedObject> compare_page(const VersionedPage& page) {
    load_manifests(page.next_position);
    std::vector<store::ReadRequest> requests;
    for (size_t index = 0; const store::ObjectId& object : page.objects) {
      expected_objects_.erase({compute_position(object), object});
      // RADOS confirms each change that a device shows.
      const std::optional<ObjectVersion>& stored = page.versions[index++];
      if (stored && !is_written_since(baseline_, object,
                                      {.version = stored->user_version,
                                       .write_epoch = is_merged_ ? stored->write_epoch : 0}))
        continue;
      requests.push_back({.object = object, .truncate_sequence = is_merged_});
    }
    std::vector<ChangedObject> changes;
    while (!expected_objects_.empty() && expected_objects_.begin()->first < page.next_position)
      changes.push_back({expected_objects_.extract(expected_objects_.begin()).value().second, true});
    // A listed object that reads as absent is a whiteout, and has the version of its removal.
    std::vector<store::ReadRequest> whiteout_requests;
    for (auto request = requests.begin(); const store::ReadResult& result : reader_.read_batch(requests)) {
      const store::ObjectId& object = (request++)->object;
      if (!result.exists) {
        whiteout_requests.push_back({.object = object, .snap_set = true});
      } else if (is_written_since(baseline_, object, result)) {
        changes.push_back({object, false, result.mtime_ns});
      }
    }
    for (auto request = whiteout_requests.begin();
         const store::ReadResult& result : reader_.read_batch(whiteout_requests)) {
      const store::ObjectId& object = (request++)->object;
      if (is_written_since(baseline_, object, result)) changes.push_back({object, true});
    }
    return changes;
  }

 private:
  void load_manifests(uint64_t end_position) {
    for (; loaded_position_ < end_position && manifests_->is_valid(); manifests_->advance()) {
      loaded_position_ = (manifests_->get_key() & UINT32_MAX) + 1;
      for (store::ObjectId& object : decode_manifest(pool_, manifests_->get_payload())) {
        const uint32_t position = compute_position(object);
        if (position >= first_position_) expected_objects_.emplace(position, std::move(object));
      }
    }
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

uint64_t get_plan_key(const evidence::Settings& settings, const store::ObjectId& object) {
  const ObjectKind kind =
      classify_object(object.pool == settings.metadata_pool, object.rados_namespace, object.name).kind;
  if (kind == ObjectKind::kLog || kind == ObjectKind::kTable) return get_system_object_key(object.name);
  return get_object_key(settings, object);
}

void run_compare_task(engine::TaskContext& context, DeviceClient* devices) {
  const auto parameters = deserialize<ComparisonParameters>(context.get_stage_parameters());
  PageComparator comparator(context, parameters);
  const PathParameters paths = make_path_parameters(parameters.settings, parameters.options);
  list_pool_task(context, devices, paths, [&](const VersionedPage& page) {
    const std::vector<ChangedObject> changes = comparator.compare_page(page);
    for (const ChangedObject& change : changes) {
      context.get_output(parameters.output_dataset)
          .append_record(get_plan_key(parameters.settings, change.object), change);
    }
    return changes.empty() || parameters.lists_all;
  });
}

}  // namespace

// A merged PG may continue from the lower of its two versions, but only in a later OSD map epoch.
bool is_written_since(const PoolBaseline& baseline, const store::ObjectId& object,
                      const store::ReadResult& result) {
  return result.version > get_version_at(baseline.versions.at(object.pool), compute_position(object)) ||
         result.write_epoch > baseline.osd_map_epoch;
}

std::optional<ChangedObject> read_first_change(engine::DatasetReader& reader, std::string_view dataset) {
  const auto changes = reader.open_cursor(dataset, {});
  if (!changes->is_valid()) return std::nullopt;
  return deserialize<ChangedObject>(changes->get_payload());
}

std::string describe_change(store::Cluster& cluster, const ChangedObject& change) {
  const store::ObjectId& object = change.object;
  return fmt::format(
      "{} object {} in {}pool '{}'", change.is_removed ? "removed" : "written", escape_name(object.name),
      object.rados_namespace.empty() ? ""
                                     : fmt::format("namespace '{}' of ", escape_name(object.rados_namespace)),
      cluster.get_pool(object.pool).name);
}

void register_comparison_tasks(engine::TaskRegistry& registry, DeviceClient* devices) {
  registry[kListFunction] = [devices](engine::TaskContext& context) { run_list_task(context, devices); };
  registry[kCompareFunction] = [devices](engine::TaskContext& context) {
    run_compare_task(context, devices);
  };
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

PoolComparison::PoolComparison(engine::StageRunner& runner, store::Cluster& cluster,
                               evidence::Settings settings, ScanOptions options, std::string progress_label,
                               PoolVersions versions)
    : runner_(runner),
      cluster_(cluster),
      settings_(std::move(settings)),
      options_(options),
      progress_label_(std::move(progress_label)),
      versions_(std::move(versions)) {}

std::string PoolComparison::make_stage_name(std::string_view function) const {
  const std::string bytes = serialize(versions_);
  return fmt::format("{}.{:016x}", function, XXH3_64bits(bytes.data(), bytes.size()));
}

std::string PoolComparison::write_manifests() const {
  std::string name = make_stage_name(kListFunction);
  runner_.run_stage(
      {.name = name,
       .function = kListFunction,
       .progress_label = progress_label_,
       .parameters = serialize(ListingParameters{make_path_parameters(settings_, options_), name}),
       .outputs = {name},
       .tasks = make_pool_tasks(cluster_, settings_),
       .get_task_osd = make_osd_getter(options_.path)});
  return name;
}

std::string PoolComparison::list_changed_objects(const PoolBaseline& baseline, bool lists_all) const {
  const std::vector<std::string> pg_ids = list_changed_pgs(baseline.versions, versions_);
  const std::set changed_pgs(pg_ids.begin(), pg_ids.end());
  std::vector<engine::TaskSpec> tasks = make_pool_tasks(cluster_, settings_);
  // The PGs may have split or merged again since versions_.
  std::erase_if(tasks, [&](const engine::TaskSpec& task) {
    const store::PoolId pool = deserialize<PoolTask>(task.parameters).pool;
    const uint32_t index = store::compute_pg_index(task.range.first, versions_.at(pool).size());
    return index == store::compute_pg_index(task.range.last, versions_.at(pool).size()) &&
           !changed_pgs.contains(store::format_pg_id(pool, index));
  });
  ComparisonParameters parameters{
      .baseline = baseline,
      .output_dataset = make_stage_name(kCompareFunction) + (lists_all ? ".all" : ""),
      .lists_all = lists_all,
      .settings = settings_,
      .options = options_};
  for (const auto& [pool, versions] : baseline.versions) {
    if (versions_.at(pool).size() < versions.size()) parameters.merged_pools.insert(pool);
  }
  runner_.run_stage({.name = parameters.output_dataset,
                     .function = kCompareFunction,
                     .progress_label = progress_label_,
                     .parameters = serialize(parameters),
                     .side_inputs = {baseline.manifest_dataset},
                     .outputs = {parameters.output_dataset},
                     .tasks = std::move(tasks),
                     .get_task_osd = make_osd_getter(options_.path)});
  return parameters.output_dataset;
}

}  // namespace nsrebuild::scan
