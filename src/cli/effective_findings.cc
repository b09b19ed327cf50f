#include "cli/effective_findings.h"

#include <dirent.h>
#include <spdlog/spdlog.h>

#include <filesystem>

#include "recovery/inherited_evidence.h"
#include "report/path_lookup.h"

namespace nsrebuild::cli {
namespace {

using audit::Finding;
using merge::AuditRecord;
using PlanReaders = std::vector<std::unique_ptr<engine::DatasetReader>>;

// Returns the part of `path` from "/.snap/" on, or an empty string.
std::string_view get_snapshot_suffix(std::string_view path) {
  return path.substr(std::min(path.find("/.snap/"), path.size()));
}

// The findings of all snapshots of a directory have the directory's inode.
bool is_repeated(const AuditRecord& record, const PlanReaders& later_plans) {
  bool is_found = false;
  for (const auto& later_plan : later_plans) {
    report::for_each_audit_record(
        *later_plan, {{record.finding}, record.inode}, [&](const AuditRecord& later) {
          is_found |= get_snapshot_suffix(later.path) == get_snapshot_suffix(record.path);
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
bool is_move_superseded(const AuditRecord& record, const report::InodeLocation& location) {
  using std::filesystem::path;
  if (audit::get_finding_info(record.finding).severity == audit::Severity::kLostFound)
    return path(location.path).parent_path() != path(record.path).parent_path();
  if (record.finding != Finding::kMoved) return false;
  return location.path == record.previous_path || !record.winner || record.winner->parent != location.parent;
}

// Returns nullopt if `record`, of an earlier job, does not apply to the repaired tree of `plan`.
std::optional<std::string> find_effective_path(const AuditRecord& record, const CommittedPlan& plan) {
  store::ObjectReader& reader = plan.job.get_backend().store;
  const merge::Settings& settings = plan.job.get_parameters().settings;
  if (record.path.empty() || is_snapshot_record(record) ||
      report::find_path_inode(*plan.datasets, reader, settings.metadata_pool, record.path,
                              report::TreeVersion::kRepaired) == record.inode) {
    return record.path;
  }
  const std::optional<report::InodeLocation> location =
      report::find_inode_location(*plan.datasets, reader, settings, record.inode, record.file_type == DT_DIR);
  if (!location || is_move_superseded(record, *location)) return std::nullopt;
  return location->path;
}

// Calls `read`. Damage to its state is a reason for replacing a job, so it causes only a warning.
void read_replaced_state(std::string_view subject, const std::function<void()>& read) {
  try {
    read();
  } catch (const store::StoreError&) {
    throw;
  } catch (const Error& error) {
    spdlog::warn("the report may lack findings of {}: {}", subject, error.what());
  }
}

}  // namespace

void for_each_inherited_record(const CommittedPlan& plan, const report::AuditFilter& filter,
                               const report::RecordConsumer& consume) {
  PlanReaders later_plans;
  later_plans.push_back(plan.job.get_engine_job().open_datasets());
  std::vector<job::RecoveryJob> predecessors;
  read_replaced_state("replaced jobs",
                      [&] { predecessors = recovery::list_required_predecessors(plan.job); });
  for (const job::RecoveryJob& predecessor : predecessors) {
    read_replaced_state(fmt::format("the replaced job {}", predecessor.get_number()), [&] {
      std::unique_ptr<engine::DatasetReader> earlier_plan = predecessor.get_engine_job().open_datasets();
      report::for_each_audit_record(*earlier_plan, filter, [&](AuditRecord record) {
        if (is_repeated(record, later_plans)) return;
        std::optional<std::string> path = find_effective_path(record, plan);
        if (!path) return;
        record.path = std::move(*path);
        consume(record);
      });
      later_plans.push_back(std::move(earlier_plan));
    });
  }
}

void for_each_effective_record(const CommittedPlan& plan, const report::AuditFilter& filter,
                               const report::RecordConsumer& consume) {
  report::for_each_audit_record(*plan.datasets, filter, consume);
  for_each_inherited_record(plan, filter, consume);
}

}  // namespace nsrebuild::cli
