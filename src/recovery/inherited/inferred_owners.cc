#include "recovery/inherited/inferred_owners.h"

#include "planner/dirfrag_reader.h"
#include "publish/commit_table.h"
#include "recovery/inherited/earlier_plan.h"
#include "recovery/inherited/evidence_access.h"
#include "rules/attributes.h"
#include "rules/audit_record.h"
#include "rules/dentry_builder.h"
#include "rules/location/inherited_dentries.h"

namespace nsrebuild::recovery {
namespace {

using cephfs::InodeNumber;
using evidence::InheritedDentry;

struct OwnerTask {
  uint64_t job_number = 0;
  audit::Finding finding = audit::Finding::kOwnerInferred;
  engine::KeyRange range;
  std::map<uint64_t, std::vector<job::CommitBand>> successors;
  NSREBUILD_FIELDS(job_number, finding, range, successors)
};

class InferredOwnerScanner {
 public:
  InferredOwnerScanner(engine::TaskContext& context, const job::RecoveryJob& job)
      : context_(context),
        job_(job),
        pool_(deserialize<store::PoolId>(context.get_stage_parameters())),
        evidence_(context.open_table(evidence::kEvidenceDataset)) {}

  void scan_range() {
    const auto task = deserialize<OwnerTask>(context_.get_task_parameters());
    std::vector<std::pair<InodeNumber, evidence::Ownership>> owners;
    EarlierPlan(job_, task.job_number)
        .read_records(rules::kAuditDataset, task.range, [&](const rules::AuditRecord& record) {
          if (record.finding == task.finding && record.likely_ownership &&
              !cephfs::is_base_inode(record.inode))
            owners.emplace_back(record.inode, *record.likely_ownership);
        });
    for (const auto& [number, bands] : task.successors) {
      EarlierPlan plan(job_, number);
      const publish::CommitTable commits(context_.get_store(), job_.get_counter().get_job_location(number));
      const std::span<const job::CommitBand> commit_bands = bands;
      std::erase_if(owners, [&](const auto& owner) {
        return is_owner_replaced(plan, commits, commit_bands, owner.first, owner.second.uid);
      });
    }
    for (const auto& [inode, inferred] : owners) revoke_owner(inode, inferred);
  }

 private:
  // Whether the job of `plan` has found another owner than `uid`, or has published the revocation. If `inode`
  // has that uid again, a client has set it.
  static bool is_owner_replaced(EarlierPlan& plan, const publish::CommitTable& commits,
                                std::span<const job::CommitBand> bands, InodeNumber inode, uint32_t uid) {
    evidence::InodeEvidence evidence;
    evidence.reset(inode);
    const uint64_t key = evidence::get_inode_key(inode);
    const bool is_complete =
        plan.read_payloads(evidence::kEvidenceDataset, {key, key},
                           [&](std::string_view payload) { add_payload(payload, evidence); });
    const evidence::InodeSummary* summary = rules::choose_attributes(evidence).summary;
    if (!is_complete || summary == nullptr) return false;
    return summary->uid != uid || std::ranges::any_of(evidence.inherited_dentries, [&](const auto& record) {
             if (record.kind != InheritedDentry::kMoved) return false;
             const cephfs::Dentry dentry = cephfs::decode_dentry(record.encoded_dentry);
             return dentry.is_primary() && (record.has_lost_ownership || dentry.store.inode.uid != uid) &&
                    record.version > summary->version && commits.is_committed(bands, record.parent);
           });
  }

  void revoke_owner(InodeNumber inode, const evidence::Ownership& inferred) {
    evidence::InodeEvidence evidence = read_inode_evidence(*evidence_, inode);
    rules::adopt_inherited_dentries(evidence);
    const rules::AttributeChoice newest = rules::choose_attributes(evidence);
    if (newest.summary == nullptr || newest.summary->uid != inferred.uid) return;
    InheritedDentry record{.version = newest.summary->version + 1};
    if (newest.stored == nullptr) {
      record.parent = evidence.journal_primary->parent;
      record.name = evidence.journal_primary->name;
      record.encoded_dentry = evidence.journal_primary->encoded_dentry;
    } else {
      const evidence::DentryAddress& address = newest.stored->address;
      const store::ReadResult stored = context_.get_store().read_object(
          {.object = planner::get_dirfrag_object(pool_, {address.parent, address.frag}),
           .omap_keys = {cephfs::format_dentry_key(address.name)}});
      if (stored.omap.empty()) return;
      record.parent = address.parent;
      record.name = address.name;
      record.encoded_dentry = stored.omap.front().second;
    }
    if (cephfs::is_stray_directory(record.parent) && evidence.stored_remotes.empty() &&
        evidence.journal_remotes.empty())
      return;
    // The inferred owner may have set the group or the mode, so they cannot stay.
    const cephfs::Inode stored_inode = cephfs::decode_dentry(record.encoded_dentry).store.inode;
    cephfs::Inode inferred_inode = stored_inode;
    rules::apply_ownership(inferred, inferred_inode);
    record.has_lost_ownership = stored_inode != inferred_inode;
    if (!record.has_lost_ownership) rules::restrict_to_root(record.encoded_dentry);
    write_inherited_dentry(context_, inode, record);
  }

  engine::TaskContext& context_;
  const job::RecoveryJob& job_;
  store::PoolId pool_;
  std::unique_ptr<engine::Table> evidence_;
};

}  // namespace

void add_owner_tasks(const job::RecoveryJob& job,
                     const std::map<uint64_t, std::vector<job::CommitBand>>& successors,
                     std::vector<engine::TaskSpec>& tasks) {
  const job::JobParameters& parameters = job.get_parameters();
  if (parameters.format_version >= 3 || !parameters.settings.infer_owners) return;
  // Format 1 applied every likely owner.
  const audit::Finding finding =
      parameters.format_version == 1 ? audit::Finding::kAttributesLost : audit::Finding::kOwnerInferred;
  for (const engine::KeyRange range : list_task_ranges())
    tasks.push_back(make_predecessor_task(
        job.get_number(), serialize(OwnerTask{job.get_number(), finding, range, successors})));
}

void scan_inferred_owners(engine::TaskContext& context, const job::RecoveryJob& job) {
  InferredOwnerScanner(context, job).scan_range();
}

}  // namespace nsrebuild::recovery
