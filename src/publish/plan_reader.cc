#include "publish/plan_reader.h"

#include "evidence/inode_key.h"
#include "scan/object_key.h"

namespace nsrebuild::publish {

PlanReader::PlanReader(job::RecoveryJob job, plan::PlanSummary summary)
    : job_(std::move(job)),
      summary_(std::move(summary)),
      commits_(job_.get_store(), job_.get_location()),
      datasets_(job_.get_engine_job().open_datasets()),
      directories_(datasets_->open_table(plan::kPlannedDirectoriesDataset)),
      changes_(datasets_->open_table(plan::kObjectChangesDataset)) {
  for (auto cursor = datasets_->open_cursor(plan::kSnapshotsDataset, {}); cursor->is_valid();
       cursor->advance()) {
    snapshot_directories_.insert(deserialize<cephfs::SnapInfo>(cursor->get_payload()).inode);
  }
}

std::shared_ptr<const plan::PlannedDirectory> PlanReader::find_directory(cephfs::InodeNumber inode) {
  if (auto cached = cached_directories_.find_value(inode)) return std::move(*cached);
  const uint64_t key = evidence::get_inode_key(inode);
  std::shared_ptr<const plan::PlannedDirectory> directory;
  size_t heap_bytes = 0;
  const std::lock_guard lock(directories_mutex_);
  directories_->lookup_keys({&key, 1}, [&](uint64_t, std::string_view payload) {
    directory = std::make_shared<plan::PlannedDirectory>(deserialize<plan::PlannedDirectory>(payload));
    heap_bytes = sizeof(*directory) + 2 * payload.size();
  });
  cached_directories_.insert_value(inode, directory, heap_bytes);
  return directory;
}

void PlanReader::read_changes(const store::ObjectId& object,
                              const std::function<void(plan::ObjectChange&)>& consume) {
  const uint64_t key = scan::get_object_key(job_.get_parameters().settings, object);
  const std::lock_guard lock(changes_mutex_);
  changes_->lookup_keys({&key, 1}, [&](uint64_t, std::string_view payload) {
    auto change = deserialize<plan::ObjectChange>(payload);
    if (change.object == object) consume(change);
  });
}

void PlanReader::read_changes(cephfs::InodeNumber inode, uint64_t index,
                              const std::function<void(plan::ObjectChange&)>& consume) {
  const evidence::Settings& settings = job_.get_parameters().settings;
  for (const store::PoolId pool : scan::list_pools_in_key_order(settings))
    read_changes({pool, "", cephfs::format_object_name(inode, index)}, consume);
  if (index == 0 && cephfs::is_base_inode(inode))
    read_changes({settings.metadata_pool, "", cephfs::format_base_inode_object_name(inode)}, consume);
}

std::optional<plan::DentryPosition> PlanReader::find_move_source(cephfs::InodeNumber inode) {
  if (auto cached = move_sources_.find_value(inode)) return std::move(*cached);
  std::optional<plan::DentryPosition> source = publish::find_move_source(job_, inode);
  move_sources_.insert_value(inode, source, source ? source->omap_key.size() : 0);
  return source;
}

bool PlanReader::may_be_unpublished(cephfs::InodeNumber directory) {
  return find_directory(directory) && !published_directories_.find_value(directory);
}

bool PlanReader::is_unpublished(cephfs::InodeNumber directory) {
  if (!may_be_unpublished(directory)) return false;
  if (!commits_.is_published(*find_directory(directory))) return true;
  published_directories_.insert_value(directory, true);
  return false;
}

}  // namespace nsrebuild::publish
