#include "cli/effective_findings.h"

#include <dirent.h>
#include <fmt/format.h>

#include <filesystem>

#include "evidence/inode_key.h"
#include "mount/write_log.h"
#include "publish/commit_table.h"
#include "publish/write_intent.h"
#include "recovery/inherited_evidence.h"
#include "report/path_lookup.h"

namespace nsrebuild::cli {
namespace {

using audit::Finding;
using rules::AuditRecord;
using PlanReaders = std::vector<std::unique_ptr<engine::DatasetReader>>;

// Returns the part of `path` from "/.snap/" on, or an empty string.
std::string_view get_snapshot_suffix(std::string_view path) {
  return path.substr(std::min(path.find("/.snap/"), path.size()));
}

// The findings of all snapshots of a directory have the directory's inode.
bool is_repeated(const AuditRecord& record, const PlanReaders& later_plans) {
  report::AuditFilter filter{{record.finding}, record.inode};
  // A job that finds no attributes decides the owner anew.
  if (record.finding == Finding::kOwnerInferred) filter.findings.insert(Finding::kAttributesLost);
  bool is_found = false;
  for (const auto& later_plan : later_plans) {
    report::for_each_audit_record(*later_plan, filter, [&](const AuditRecord& later) {
      is_found |= record.finding == Finding::kLinkRemoved
                      ? later.path == record.path
                      : get_snapshot_suffix(later.path) == get_snapshot_suffix(record.path);
    });
  }
  return is_found;
}

bool is_snapshot_record(const AuditRecord& record) {
  return !get_snapshot_suffix(record.path).empty() || record.finding == Finding::kSnapshotEntriesLost ||
         record.finding == Finding::kSnapshotEntryInferred;
}

// Whether `record` describes a move, and the inode is not at its target. A later job can decide an
// unpublished move differently, whereas a rename through the mount keeps the parent.
bool is_move_superseded(const AuditRecord& record, const report::InodeLocation& location,
                        engine::DatasetReader& earlier_plan, const job::RecoveryJob& job) {
  if (audit::get_finding_info(record.finding).severity == audit::Severity::kLostFound) {
    const evidence::Settings& settings = job.get_parameters().settings;
    const store::PoolId pool =
        record.file_type == DT_DIR ? settings.metadata_pool : settings.data_pools.front();
    return location.parent !=
           report::find_backtrace_parent(earlier_plan, job.get_backend().store, pool, record.inode);
  }
  if (record.finding != Finding::kMoved) return false;
  return location.path == record.previous_path || !record.winner || record.winner->parent != location.parent;
}

// Returns nullopt if `record`, of `earlier_plan`, does not apply to the repaired tree of `plan`.
std::optional<std::string> find_effective_path(const AuditRecord& record, engine::DatasetReader& earlier_plan,
                                               const CommittedPlan& plan) {
  store::ObjectReader& reader = plan.job.get_backend().store;
  const evidence::Settings& settings = plan.job.get_parameters().settings;
  if (record.path.empty() || is_snapshot_record(record) || record.finding == Finding::kLinkRemoved ||
      report::find_path_inode(*plan.datasets, reader, settings.metadata_pool, record.path,
                              report::TreeVersion::kRepaired) == record.inode) {
    return record.path;
  }
  const std::optional<report::InodeLocation> location =
      report::find_inode_location(*plan.datasets, reader, settings, record.inode, record.file_type == DT_DIR);
  if (!location || is_move_superseded(record, *location, earlier_plan, plan.job)) return std::nullopt;
  return location->path;
}

// The directories that a replaced job or its mount may have written. A later job has scanned all others as if
// that job had not existed.
class WrittenDirectories {
 public:
  explicit WrittenDirectories(const job::RecoveryJob& job)
      : intents_(publish::read_write_intents(job.get_store(), job.get_location())) {
    const job::ControlObject control_object = job.get_control_object();
    bool has_orphans = false;
    for (const cephfs::InodeNumber inode :
         mount::read_modified_directories(job.get_store(), control_object.get_object_id(), has_orphans))
      modified_inodes_.insert(inode);
  }

  bool may_have_applied(const AuditRecord& record) const {
    // A finding for a journal, a table or a whole snapshot belongs to no single directory.
    if (record.lost_changes || (record.path.empty() && record.previous_path.empty()) ||
        !get_snapshot_suffix(record.path).empty())
      return true;
    const auto has_intent = [&](const std::filesystem::path& path) {
      return publish::has_write_intent(intents_, path.native()) ||
             publish::has_write_intent(intents_, path.parent_path().native());
    };
    const auto is_modified = [&](const evidence::Claim& claim) {
      return modified_inodes_.contains(claim.parent);
    };
    return has_intent(record.path) || has_intent(record.previous_path) ||
           modified_inodes_.contains(record.inode) || std::ranges::any_of(record.claims, is_modified);
  }

 private:
  std::vector<publish::Subtree> intents_;
  absl::flat_hash_set<cephfs::InodeNumber> modified_inodes_;
};

// A publisher that was killed just before a write leaves the same job state as one that was killed just after
// it.
bool is_committed(const AuditRecord& record, const job::RecoveryJob& job, engine::DatasetReader& plan) {
  const std::filesystem::path path = record.path.empty() ? record.previous_path : record.path;
  if (!path.is_absolute() || !get_snapshot_suffix(path.native()).empty()) return true;
  const std::optional<cephfs::InodeNumber> parent =
      report::find_path_inode(plan, job.get_backend().store, job.get_parameters().settings.metadata_pool,
                              path.parent_path().native(), report::TreeVersion::kRepaired);
  std::vector<plan::PlannedDirectory> directories;
  for (const cephfs::InodeNumber inode : {record.inode, parent.value_or(record.inode)}) {
    const uint64_t key = evidence::get_inode_key(inode);
    if (const auto cursor = plan.open_cursor(plan::kPlannedDirectoriesDataset, {key, key});
        cursor->is_valid())
      directories.push_back(cursor->get_record());
  }
  const publish::CommitTable commits(job.get_store(), job.get_location());
  return std::ranges::count(commits.are_published(directories), false) == 0;
}

}  // namespace

void for_each_inherited_record(const CommittedPlan& plan, const report::AuditFilter& filter,
                               const report::RecordConsumer& consume) {
  PlanReaders later_plans;
  later_plans.push_back(plan.job.get_engine_job().open_datasets());
  recovery::for_each_readable_predecessor(plan.job, [&](const job::RecoveryJob& predecessor) {
    const WrittenDirectories written(predecessor);
    const bool has_complete_tree = predecessor.get_control_object().read_control().has_complete_tree;
    std::unique_ptr<engine::DatasetReader> earlier_plan = predecessor.get_engine_job().open_datasets();
    report::for_each_audit_record(*earlier_plan, filter, [&](AuditRecord record) {
      if (!written.may_have_applied(record) || is_repeated(record, later_plans)) return;
      std::optional<std::string> path = find_effective_path(record, *earlier_plan, plan);
      if (!path) return;
      if (!has_complete_tree && !is_committed(record, predecessor, *earlier_plan)) {
        record.detail +=
            fmt::format("{}unconfirmed: job {} did not commit the directory, so this may not apply",
                        record.detail.empty() ? "" : "; ", predecessor.get_number());
      }
      record.path = std::move(*path);
      consume(record);
    });
    later_plans.push_back(std::move(earlier_plan));
  });
}

void for_each_effective_record(const CommittedPlan& plan, const report::AuditFilter& filter,
                               const report::RecordConsumer& consume) {
  report::for_each_audit_record(*plan.datasets, filter, consume);
  for_each_inherited_record(plan, filter, consume);
}

report::UncertainSubtrees read_uncertain_subtrees(const CommittedPlan& plan) {
  report::UncertainSubtrees subtrees;
  const auto add_record = [&](const AuditRecord& record) { subtrees.add_record(record); };
  const auto add_subtrees = [&](const job::RecoveryJob& job) {
    plan::PlanSummary summary = job.read_plan_summary().value_or(plan::PlanSummary{});
    if (!summary.assessment) return;
    if (summary.assessment->subtrees.size() < summary.finding_counts[Finding::kSubtreeUncertain])
      return report::for_each_audit_record(*job.get_engine_job().open_datasets(),
                                           {{Finding::kSubtreeUncertain}}, add_record);
    for (const auto& [path, changes] : summary.assessment->subtrees)
      add_record({.finding = Finding::kSubtreeUncertain, .path = path, .lost_changes = changes});
  };
  add_subtrees(plan.job);
  recovery::for_each_readable_predecessor(plan.job, [&](const job::RecoveryJob& predecessor) {
    if (predecessor.get_control_object().read_control().has_started_publication) add_subtrees(predecessor);
  });
  return subtrees;
}

}  // namespace nsrebuild::cli
