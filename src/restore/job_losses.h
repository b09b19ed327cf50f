// Collects the lost inodes from the audit records and the plans of any format.
#pragma once

#include "engine/task.h"
#include "plan/inode_context.h"
#include "restore/lost_inode.h"
#include "rules/audit_record.h"

namespace nsrebuild::restore {

class JobLosses {
 public:
  enum Origin {
    kOwnJob,
    kOwnJobWithAppliedHints,  // With --infer-owners, format 1 applied every likely ownership.
    kReplacedJob,
  };

  static std::vector<audit::Finding> list_relevant_findings();

  void add_record(const rules::AuditRecord& record, Origin origin);
  // Call it after the last record, for the job's plan and then for those that it has replaced.
  void add_ancestors(engine::DatasetReader& plan);
  LostInodes take_inodes();
  plan::AncestorModes take_ancestor_modes() { return std::move(ancestor_modes_); }

 private:
  LostInodes inodes_;  // Those without a path have only other findings.
  std::map<uint64_t, std::vector<uint64_t>> children_by_parent_key_;
  plan::AncestorModes ancestor_modes_;
};

}  // namespace nsrebuild::restore
