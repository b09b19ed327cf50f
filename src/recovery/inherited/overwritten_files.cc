#include "recovery/inherited/overwritten_files.h"

#include <sys/stat.h>

#include "evidence/plausibility.h"
#include "job/own_writes.h"
#include "job/start_time.h"
#include "mount/write_log.h"
#include "planner/dirfrag_reader.h"
#include "planner/lost_objects.h"
#include "recovery/inherited/evidence_access.h"
#include "store/omap_paging.h"
#include "store/read_queue.h"

namespace nsrebuild::recovery {
namespace {

constexpr size_t kDirectoriesPerTask = 64;

struct DirectoryTask {
  uint64_t start_time_ns = 0;  // Of the replaced job.
  std::vector<cephfs::InodeNumber> directories;
  NSREBUILD_FIELDS(start_time_ns, directories)
};

class OverwrittenFileScanner {
 public:
  explicit OverwrittenFileScanner(engine::TaskContext& context)
      : context_(context),
        task_(deserialize<DirectoryTask>(context.get_task_parameters())),
        evidence_(context.open_table(evidence::kEvidenceDataset)),
        stats_(context.get_store()) {}

  void scan_directories() {
    const auto pool = deserialize<store::PoolId>(context_.get_stage_parameters());
    for (const cephfs::InodeNumber directory : task_.directories) {
      for (const evidence::FragmentSummary& fragment : read_inode_evidence(*evidence_, directory).fragments) {
        store::for_each_omap_entry(context_.get_store(),
                                   planner::get_dirfrag_object(pool, {directory, fragment.frag}), "",
                                   std::bind_front(&OverwrittenFileScanner::scan_dentry, this));
      }
    }
    stats_.finish_reads();
  }

 private:
  void scan_dentry(const std::string& omap_key, const std::string& value) {
    const std::optional<cephfs::DentryKey> key = cephfs::parse_dentry_key(omap_key);
    cephfs::Dentry dentry;
    if (!key || !key->is_head() || !evidence::try_decode_dentry(value, key->last, dentry) ||
        !dentry.is_primary())
      return;
    const cephfs::Inode& inode = dentry.store.inode;
    if (!S_ISREG(inode.mode) || inode.ctime <= evidence::make_time(task_.start_time_ns)) return;
    const evidence::InodeEvidence evidence = read_inode_evidence(*evidence_, inode.number);
    for (const evidence::DataObject& object : evidence.data_objects) {
      for (const auto& [first, count] : evidence.list_indexes(object)) {
        for (uint64_t index = first; index < first + count; ++index)
          check_object(inode.number, {object.pool, object.rados_namespace, index});
      }
    }
  }

  // A publisher keeps an object's mtime, and a mount sets its own.
  void check_object(cephfs::InodeNumber inode, const evidence::DataObject& object) {
    stats_.add_read({{object.pool, object.rados_namespace, cephfs::format_object_name(inode, object.index)}},
                    [this, inode, object](const store::ReadResult& stat) {
                      if (stat.mtime_ns <= task_.start_time_ns || job::has_own_mtime(stat.mtime_ns)) return;
                      context_.get_output(planner::kLostObjectsDataset)
                          .append_record(evidence::get_inode_key(inode),
                                         planner::LostObject{.object = object, .is_overwritten = true});
                    });
  }

  engine::TaskContext& context_;
  const DirectoryTask task_;
  std::unique_ptr<engine::Table> evidence_;
  store::ReadQueue stats_;
};

}  // namespace

void add_overwritten_file_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks) {
  bool has_orphans = false;
  const std::vector<cephfs::InodeNumber> directories = mount::read_modified_directories(
      job.get_store(), job.get_control_object().get_object_id(), has_orphans);
  const std::optional<int64_t> start_time_ns =
      directories.empty() ? std::nullopt : job::read_start_time_ns(job);
  if (!start_time_ns) return;
  DirectoryTask task{static_cast<uint64_t>(*start_time_ns)};
  for (const cephfs::InodeNumber directory : directories) {
    task.directories.push_back(directory);
    if (task.directories.size() < kDirectoriesPerTask && directory != directories.back()) continue;
    tasks.push_back(make_predecessor_task(job.get_number(), serialize(task)));
    task.directories.clear();
  }
}

void scan_overwritten_files(engine::TaskContext& context) {
  OverwrittenFileScanner(context).scan_directories();
}

}  // namespace nsrebuild::recovery
