#include "recovery/inherited/published_directories.h"

#include "mount/write_log.h"
#include "planner/published_directories.h"
#include "publish/commit_table.h"
#include "publish/view_switch.h"
#include "recovery/inherited/earlier_plan.h"

namespace nsrebuild::recovery {
namespace {

constexpr size_t kDirectoriesPerRead = 1024;

void emit_directory(cephfs::InodeNumber inode, engine::TaskContext& context) {
  context.get_output(planner::kPublishedDirectoriesDataset).append_key(evidence::get_inode_key(inode));
}

// A mount writes only to directories that are published or need no repair.
void emit_modified_directories(const job::RecoveryJob& earlier, engine::TaskContext& context) {
  bool has_orphans = false;
  for (const cephfs::InodeNumber inode : mount::read_modified_directories(
           context.get_store(), earlier.get_control_object().get_object_id(), has_orphans)) {
    emit_directory(inode, context);
  }
}

}  // namespace

void add_published_directory_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks) {
  if (job.get_control_object().read_control().phase == job::Phase::kRetired) add_range_tasks(job, tasks);
}

void scan_published_directories(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto task = deserialize<RangeTask>(context.get_task_parameters());
  const auto earlier =
      job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), task.job_number);
  if (!earlier) return;
  if (task.range.first == 0) emit_modified_directories(*earlier, context);
  if (!earlier->get_control_object().read_control().has_partial_publication) return;
  const publish::SwitchedDirectories switched = publish::are_switched_directories_written(*earlier)
                                                    ? publish::read_switched_directories(*earlier)
                                                    : publish::SwitchedDirectories{};
  const publish::CommitTable commits(context.get_store(), earlier->get_location());
  std::vector<plan::PlannedDirectory> batch;
  const auto flush_batch = [&] {
    if (batch.empty()) return;
    const std::vector<bool> is_committed = commits.are_published(batch);
    for (size_t index = 0; index < batch.size(); ++index) {
      if (is_committed[index]) emit_directory(batch[index].inode, context);
    }
    batch.clear();
  };
  EarlierPlan(job, task.job_number)
      .read_records(plan::kPlannedDirectoriesDataset, task.range, [&](plan::PlannedDirectory directory) {
        // A switch of all directories by release 0.4.0 may have left the stray directories unwritten.
        if (switched.contains_directory(directory.inode) && directory.path.starts_with('/'))
          return emit_directory(directory.inode, context);
        batch.push_back(std::move(directory));
        if (batch.size() == kDirectoriesPerRead) flush_batch();
      });
  flush_batch();
}

}  // namespace nsrebuild::recovery
