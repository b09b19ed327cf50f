#include "recovery/root_journal.h"

#include "cephfs/journal.h"
#include "plan/whole_object.h"
#include "planner/truncations.h"
#include "publish/object_writer.h"

namespace nsrebuild::recovery {

void update_root_journal(engine::Coordinator& coordinator, const job::FilesystemWriter& writer) {
  const job::RecoveryJob& job = writer.get_job();
  store::ObjectStore& store = coordinator.get_store();
  const job::ControlObject control(store, job.get_location());
  if (!control.read_control().has_client_writes) return;
  const auto inodes = planner::list_truncated_inodes(coordinator, job.read_plan_summary().value(), "reopen");
  if (inodes.empty()) return;

  const auto filesystem = job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name);
  const auto replace_object = [&](const store::ObjectId& object,
                                  const std::optional<plan::ObjectContents>& contents) {
    publish::write_changes(writer,
                           plan::make_replacement(object, plan::read_whole_object(store, object), contents),
                           publish::WriteMode::kApply);
  };
  const auto get_object = [&](uint64_t index) {
    return store::ObjectId{filesystem.metadata_pool, "",
                           cephfs::format_object_name(cephfs::get_journal_inode(0), index)};
  };
  const std::map<std::string, std::string> objects = planner::make_root_journal(store, filesystem, inodes);
  for (const auto& [name, data] : objects) {
    replace_object({filesystem.metadata_pool, "", name}, plan::ObjectContents{.data = data});
  }
  // Surplus objects are removed from the last one down, so that a repeated call finds the remaining ones.
  uint64_t end_index = objects.size();
  while (store.read_object({get_object(end_index)}).exists) ++end_index;
  while (end_index > objects.size()) replace_object(get_object(--end_index), std::nullopt);
}

}  // namespace nsrebuild::recovery
