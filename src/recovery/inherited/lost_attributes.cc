#include "recovery/inherited/lost_attributes.h"

#include <dirent.h>

#include "recovery/inherited/earlier_plan.h"
#include "recovery/inherited/evidence_access.h"
#include "scan/evidence_writer.h"

namespace nsrebuild::recovery {
namespace {

std::optional<plan::PlannedDirectory> read_planned_directory(EarlierPlan& plan, cephfs::InodeNumber inode) {
  std::optional<plan::PlannedDirectory> planned;
  const uint64_t key = evidence::get_inode_key(inode);
  plan.read_records(plan::kPlannedDirectoriesDataset, {key, key},
                    [&](plan::PlannedDirectory directory) { planned = std::move(directory); });
  return planned;
}

// Whether a user owns the directory by a dentry that the job of `plan` cannot have stored. `table` has the
// evidence of the new job.
bool has_restored_dentry(engine::Table& table, EarlierPlan& plan, cephfs::InodeNumber inode) {
  const evidence::InodeEvidence current = read_inode_evidence(table, inode);
  const auto has_user = [](const auto& primary) { return primary.summary.uid != 0; };
  if (std::ranges::none_of(current.stored_primaries, has_user) &&
      !(current.journal_primary && has_user(*current.journal_primary))) {
    return false;
  }
  const std::optional<plan::PlannedDirectory> directory = read_planned_directory(plan, inode);
  if (!directory || directory->ancestors.empty()) return false;
  const std::optional<plan::PlannedDirectory> parent =
      read_planned_directory(plan, directory->ancestors.front());
  return parent && std::ranges::none_of(parent->frag_tree.get_leaves(), [&](cephfs::Frag frag) {
           return plan.may_have_written({parent->inode, frag});
         });
}

}  // namespace

void add_lost_attribute_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks) {
  if (has_planned_finding(job, audit::Finding::kAttributesLost)) add_range_tasks(job, tasks);
}

void scan_lost_attributes(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto task = deserialize<RangeTask>(context.get_task_parameters());
  scan::EvidenceWriter writer(context.get_output(evidence::kEvidenceDataset));
  const std::unique_ptr<engine::Table> table = context.open_table(evidence::kEvidenceDataset);
  EarlierPlan plan(job, task.job_number);
  plan.read_records(rules::kAuditDataset, task.range, [&](const rules::AuditRecord& record) {
    if (record.finding == audit::Finding::kAttributesLost && record.file_type == DT_DIR &&
        !has_restored_dentry(*table, plan, record.inode)) {
      writer.write_record(record.inode,
                          evidence::InheritedDentry{.kind = evidence::InheritedDentry::kLostAttributes});
    }
  });
}

}  // namespace nsrebuild::recovery
