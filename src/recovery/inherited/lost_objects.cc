#include "recovery/inherited/lost_objects.h"

#include <algorithm>

#include "mount/change_marks.h"
#include "planner/lost_objects.h"
#include "recovery/inherited/earlier_plan.h"
#include "recovery/outside_writes.h"
#include "scan/manifest.h"
#include "store/placement.h"

namespace nsrebuild::recovery {
namespace {

using planner::LostObject;

constexpr uint64_t kMaxTasksPerPool = 64;
constexpr size_t kMinManifestBytes = 16 << 10;

struct LostObjectTask {
  uint64_t job_number = 0;
  std::string dataset;  // Manifests, or planner::kLostObjectsDataset.
  engine::KeyRange range;
  bool may_trim_clones = false;
  std::vector<store::ObjectId> control_objects;  // Of the jobs whose mounts may have truncated files since.
  NSREBUILD_FIELDS(job_number, dataset, range, may_trim_clones, control_objects)
};

uint64_t compute_manifest_key(const store::ObjectId& object) {
  return scan::get_manifest_key(object.pool, store::compute_position(object.rados_namespace, object.name));
}

class LostObjectScanner {
 public:
  LostObjectScanner(engine::TaskContext& context, const job::RecoveryJob& job)
      : context_(context),
        task_(deserialize<LostObjectTask>(context.get_task_parameters())),
        plan_(job, task_.job_number) {}

  void scan_range() {
    // Each comparison decodes a whole manifest of this job, so small manifests are concatenated.
    std::string manifest;
    uint64_t last_key = 0;
    plan_.read_entries(task_.dataset, task_.range, [&](uint64_t key, std::string_view payload) {
      if (task_.dataset == planner::kLostObjectsDataset)
        return emit_unless_truncated(evidence::get_key_inode(key), deserialize<LostObject>(payload));
      last_key = key;
      manifest += payload;
      if (manifest.size() >= kMinManifestBytes) compare_manifest(key, std::exchange(manifest, {}));
    });
    if (!manifest.empty() && !failure_) compare_manifest(last_key, manifest);
    if (failure_) std::rethrow_exception(failure_);
  }

 private:
  // Calls must have ascending keys.
  void compare_manifest(uint64_t key, std::string_view manifest) {
    const auto pool = static_cast<store::PoolId>(key >> 32);
    std::map<store::ObjectId, uint64_t> versions;
    for (scan::ManifestEntry& entry : scan::decode_manifest(pool, manifest)) {
      if (entry.version != scan::kRemovedVersion) versions.emplace(std::move(entry.object), entry.version);
    }
    try {
      erase_listed_objects(pool, key, versions);
    } catch (const Error&) {
      // EarlierPlan ignores damage, but the engine must recompute a damaged run of this job.
      failure_ = std::current_exception();
      throw;
    }
    for (const auto& [object, version] : versions) {
      const std::optional<cephfs::ObjectId> id = cephfs::parse_object_name(object.name);
      if (!id) continue;
      emit_unless_truncated(id->inode, {{pool, object.rados_namespace, id->index},
                                        task_.may_trim_clones && version == 0 && !has_read_version(object)});
    }
  }

  // The two jobs may have paged their listings differently, so the cursor stays at the manifest that has the
  // position of `last_key`.
  void erase_listed_objects(store::PoolId pool, uint64_t last_key,
                            std::map<store::ObjectId, uint64_t>& versions) {
    if (!manifests_) {
      engine::KeyRange range{last_key, scan::get_manifest_key(pool, UINT32_MAX)};
      for (const auto& [object, version] : versions)
        range.first = std::min(range.first, compute_manifest_key(object));
      manifests_ = context_.open_cursor(scan::kManifestDataset, range);
    }
    for (; manifests_->is_valid(); manifests_->advance()) {
      for (const scan::ManifestEntry& entry : scan::decode_manifest(pool, manifests_->get_payload()))
        versions.erase(entry.object);
      if (manifests_->get_key() > last_key) break;
    }
  }

  bool has_read_version(const store::ObjectId& object) {
    const uint64_t key = compute_manifest_key(object);
    bool is_found = false;
    plan_.read_payloads(scan::kReadVersionsDataset, {key, key}, [&](std::string_view manifest) {
      is_found |= scan::decode_manifest(object.pool, manifest).at(0).object == object;
    });
    return is_found;
  }

  void emit_unless_truncated(cephfs::InodeNumber inode, const LostObject& lost) {
    if (std::ranges::none_of(task_.control_objects, [&](const store::ObjectId& control_object) {
          return mount::is_marked_as_removed(context_.get_store(), control_object,
                                             {inode, lost.object.index});
        })) {
      context_.get_output(planner::kLostObjectsDataset).append_record(evidence::get_inode_key(inode), lost);
    }
  }

  engine::TaskContext& context_;
  const LostObjectTask task_;
  EarlierPlan plan_;
  std::unique_ptr<engine::Cursor> manifests_;
  std::exception_ptr failure_;
};

}  // namespace

void add_lost_object_tasks(const job::RecoveryJob& job, const job::RecoveryJob& predecessor,
                           std::vector<store::ObjectId>& control_objects,
                           std::vector<engine::TaskSpec>& tasks) {
  const auto add_task = [&](std::string_view dataset, engine::KeyRange range) {
    const LostObjectTask task{predecessor.get_number(), std::string(dataset), range,
                              may_trim_clones(predecessor), control_objects};
    tasks.push_back(make_predecessor_task(task.job_number, serialize(task)));
  };
  const auto add_manifest_tasks = [&](std::string_view dataset) {
    for (const store::PoolId pool : job.get_parameters().settings.data_pools) {
      const uint64_t count =
          std::min<uint64_t>(job.get_backend().cluster.get_pool(pool).pg_count, kMaxTasksPerPool);
      const uint64_t first_key = scan::get_manifest_key(pool, 0);
      for (uint64_t index = 0; index < count; ++index)
        add_task(dataset, {first_key + (index << 32) / count, first_key + ((index + 1) << 32) / count - 1});
    }
  };
  const job::Control control = predecessor.get_control_object().read_control();
  // These manifests include the objects that its repair and its mounts have created. A rollback outdates
  // them.
  if (control.phase == job::Phase::kFinished) {
    if (const auto dataset = find_repaired_manifests(predecessor)) add_manifest_tasks(*dataset);
  }
  if (control.has_client_writes) control_objects.push_back(predecessor.get_control_object().get_object_id());
  add_manifest_tasks(scan::kManifestDataset);
  add_task(planner::kLostObjectsDataset, {});
}

void scan_lost_objects(engine::TaskContext& context, const job::RecoveryJob& job) {
  LostObjectScanner(context, job).scan_range();
}

}  // namespace nsrebuild::recovery
