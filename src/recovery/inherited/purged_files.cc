#include "recovery/inherited/purged_files.h"

#include <dirent.h>

#include <map>

#include "planner/records.h"
#include "publish/commit_table.h"
#include "recovery/inherited/earlier_plan.h"
#include "recovery/inherited/evidence_access.h"
#include "rules/attributes.h"
#include "rules/audit_record.h"
#include "rules/location/inherited_dentries.h"
#include "scan/evidence_writer.h"

namespace nsrebuild::recovery {
namespace {

using cephfs::InodeNumber;
using evidence::InheritedDentry;

struct PurgeTask {
  uint64_t job_number = 0;
  engine::KeyRange range;
  bool has_mds_run = false;
  job::Control control;
  NSREBUILD_FIELDS(job_number, range, has_mds_run, control)
};

}  // namespace

void scan_purged_files(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto task = deserialize<PurgeTask>(context.get_task_parameters());
  std::map<InodeNumber, uint64_t> planned_versions;
  EarlierPlan(job, task.job_number)
      .read_records(rules::kAuditDataset, task.range, [&](const rules::AuditRecord& record) {
        if (record.finding != audit::Finding::kDeleted || (record.file_type != DT_REG && task.has_mds_run))
          return;
        uint64_t max_version = 0;
        for (const evidence::Claim& claim : record.claims) max_version = std::max(max_version, claim.version);
        planned_versions[record.inode] = max_version + 1;
      });
  const std::unique_ptr<engine::Table> table = context.open_table(evidence::kEvidenceDataset);
  const auto write_record = [&](InodeNumber inode, const auto& record) {
    scan::EvidenceWriter(context.get_output(evidence::kEvidenceDataset)).write_record(inode, record);
  };
  const publish::CommitTable commits(context.get_store(),
                                     job.get_counter().get_job_location(task.job_number));
  const auto is_uncommitted = [&](InodeNumber directory) {
    return task.control.phase == job::Phase::kRetired && !task.control.has_complete_tree &&
           !task.control.is_recreated && !commits.is_committed(task.control.commit_bands, directory);
  };
  for (const auto& [inode, version] : planned_versions) {
    evidence::InodeEvidence evidence = read_inode_evidence(*table, inode);
    rules::adopt_inherited_dentries(evidence);
    const rules::AttributeChoice newest = rules::choose_attributes(evidence);
    const uint64_t stored_version = newest.stored != nullptr ? newest.summary->version : 0;
    // Its backtrace creates an object, whose absence may have been the only trace of the purge.
    const bool is_written =
        !evidence.claims.empty() &&
        std::ranges::max(evidence.claims, {}, &evidence::Claim::version).version >= version;
    if (task.has_mds_run) {
      if (stored_version == version && evidence.backtraces.empty() && evidence.data_objects.empty())
        write_record(inode, evidence::Deletion{});
    } else if (stored_version == version && newest.summary->directory && is_uncommitted(inode)) {
      // No mount has changed it. Its entries may not be repaired yet, and depend on its deletion.
      write_record(inode, evidence::Deletion{});
      // The job may have replaced the backtraces that showed that it exists.
      context.get_output(planner::kRequiredParentsDataset)
          .append_record(evidence::get_inode_key(inode), planner::ParentRequirement{});
    } else if (evidence.is_unlinked_by_mount ||
               (evidence.is_deleted ? task.control.has_client_writes && stored_version >= version
                                    : is_written)) {
      write_record(inode, InheritedDentry{.kind = InheritedDentry::kCancelledPurge});
    }
  }
}

void add_purge_tasks(const job::RecoveryJob& job, bool has_mds_run, std::vector<engine::TaskSpec>& tasks) {
  const job::Control control = job.get_control_object().read_control();
  if (!has_planned_finding(job, audit::Finding::kDeleted)) return;
  for (const engine::KeyRange range : list_task_ranges())
    tasks.push_back(make_predecessor_task(
        job.get_number(), serialize(PurgeTask{job.get_number(), range, has_mds_run, control})));
}

}  // namespace nsrebuild::recovery
