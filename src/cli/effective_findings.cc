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

// A batch takes one read for each dirfrag on the paths of its records.
constexpr size_t kRecordsPerBatch = 16384;

// Returns the part of `path` from "/.snap/" on, or an empty string.
std::string_view get_snapshot_suffix(std::string_view path) {
  return path.substr(std::min(path.find("/.snap/"), path.size()));
}

// `later` is a record of the same inode. The findings of all snapshots of a directory have the directory's
// inode.
bool is_repeated(const AuditRecord& record, const AuditRecord& later) {
  // A job that finds no attributes decides the owner anew.
  if (later.finding != record.finding &&
      (record.finding != Finding::kOwnerInferred || later.finding != Finding::kAttributesLost)) {
    return false;
  }
  return record.finding == Finding::kLinkRemoved
             ? later.path == record.path
             : get_snapshot_suffix(later.path) == get_snapshot_suffix(record.path);
}

std::vector<uint64_t> list_sorted_keys(const std::set<cephfs::InodeNumber>& inodes) {
  std::vector<uint64_t> keys(inodes.size());
  std::ranges::transform(inodes, keys.begin(), evidence::get_inode_key);
  std::ranges::sort(keys);
  return keys;
}

void remove_repeated_records(engine::DatasetReader& later_plan, std::vector<AuditRecord>& records) {
  std::set<cephfs::InodeNumber> inodes;
  for (const AuditRecord& record : records) inodes.insert(record.inode);
  std::map<cephfs::InodeNumber, std::vector<AuditRecord>> later_records;
  later_plan.open_table(rules::kAuditDataset)
      ->lookup_records(list_sorted_keys(inodes), [&](uint64_t /*key*/, AuditRecord&& later) {
        later_records[later.inode].push_back({.finding = later.finding, .path = std::move(later.path)});
      });
  std::erase_if(records, [&](const AuditRecord& record) {
    return std::ranges::any_of(later_records[record.inode],
                               [&](const AuditRecord& later) { return is_repeated(record, later); });
  });
}

bool is_snapshot_record(const AuditRecord& record) {
  return !get_snapshot_suffix(record.path).empty() || record.finding == Finding::kSnapshotEntriesLost ||
         record.finding == Finding::kSnapshotEntryInferred;
}

bool describes_move(const AuditRecord& record) {
  return record.finding == Finding::kMoved ||
         audit::get_finding_info(record.finding).severity == audit::Severity::kLostFound;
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

// Returns the inode at each of `paths` in the repaired tree of `datasets`, or 0.
std::map<std::string, cephfs::InodeNumber> resolve_paths(const std::set<std::string>& paths,
                                                         engine::DatasetReader& datasets,
                                                         const job::RecoveryJob& job) {
  const std::vector<std::string> path_list(paths.begin(), paths.end());
  const auto inodes =
      report::look_up_paths(datasets, job.get_backend().store, job.get_parameters().settings.metadata_pool,
                            path_list, report::TreeVersion::kRepaired);
  std::map<std::string, cephfs::InodeNumber> inodes_by_path;
  for (size_t index = 0; index < inodes.size(); ++index)
    inodes_by_path[path_list[index]] = inodes[index].value_or(0);
  return inodes_by_path;
}

// A result is nullopt if that one of `records`, of `earlier_plan`, does not apply to the repaired tree of
// `plan`.
std::vector<std::optional<std::string>> find_effective_paths(std::span<const AuditRecord> records,
                                                             engine::DatasetReader& earlier_plan,
                                                             const CommittedPlan& plan,
                                                             InheritedPaths inherited_paths) {
  const auto follows_inode = [](const AuditRecord& record) {
    return !record.path.empty() && !is_snapshot_record(record) && record.finding != Finding::kLinkRemoved;
  };
  std::set<std::string> paths;
  for (const AuditRecord& record : records) {
    if (follows_inode(record)) paths.insert(record.path);
  }
  const auto path_inodes = resolve_paths(paths, *plan.datasets, plan.job);
  const auto has_left_path = [&](const AuditRecord& record) {
    return follows_inode(record) && path_inodes.at(record.path) != record.inode;
  };
  // An MDS stores a renamed directory's backtrace later than its dentry, so a live inode may not be found.
  const bool has_reopened = plan.job.get_control_object().read_control().has_reopened;
  std::set<cephfs::InodeNumber> unconfirmed_inodes;
  report::InodeLocations locations;
  for (const bool is_directory : {false, true}) {
    std::set<cephfs::InodeNumber> inodes;
    for (const AuditRecord& record : records) {
      if (has_left_path(record) && (record.file_type == DT_DIR) == is_directory) inodes.insert(record.inode);
    }
    locations.merge(report::find_inode_locations(*plan.datasets, plan.job.get_backend().store,
                                                 plan.job.get_parameters().settings, inodes, is_directory,
                                                 &unconfirmed_inodes));
  }
  std::vector<std::optional<std::string>> effective_paths;
  for (const AuditRecord& record : records) {
    std::optional<std::string>& path = effective_paths.emplace_back();
    if (!has_left_path(record) ||
        (has_reopened && unconfirmed_inodes.contains(record.inode) && !describes_move(record))) {
      path = record.path;
    } else if (const auto found = locations.find(record.inode);
               found != locations.end() &&
               !is_move_superseded(record, found->second, earlier_plan, plan.job)) {
      const bool has_same_parent = record.winner && record.winner->parent == found->second.parent;
      path = has_same_parent && inherited_paths == InheritedPaths::kRecordedInSameParent ? record.path
                                                                                         : found->second.path;
    }
  }
  return effective_paths;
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

// Returns nullopt if `record` belongs to no single directory.
std::optional<std::string> find_parent_path(const AuditRecord& record) {
  const std::filesystem::path path = record.path.empty() ? record.previous_path : record.path;
  if (!path.is_absolute() || !get_snapshot_suffix(path.native()).empty()) return std::nullopt;
  return path.parent_path();
}

// A publisher that was killed just before a write leaves the same job state as one that was killed just after
// it. `records` are of `job`, whose datasets `plan` reads.
void mark_unconfirmed_records(const job::RecoveryJob& job, engine::DatasetReader& plan,
                              std::span<AuditRecord> records) {
  std::set<std::string> parent_paths;
  std::set<cephfs::InodeNumber> inodes;
  for (const AuditRecord& record : records) {
    if (std::optional<std::string> path = find_parent_path(record)) {
      parent_paths.insert(std::move(*path));
      inodes.insert(record.inode);
    }
  }
  const auto parents = resolve_paths(parent_paths, plan, job);
  for (const auto& [path, parent] : parents) inodes.insert(parent);
  std::vector<plan::PlannedDirectory> directories;
  plan.open_table(plan::kPlannedDirectoriesDataset)
      ->lookup_records(list_sorted_keys(inodes), [&](uint64_t /*key*/, plan::PlannedDirectory&& directory) {
        directories.push_back(std::move(directory));
      });
  if (directories.empty()) return;
  const std::vector<bool> is_published =
      publish::CommitTable(job.get_store(), job.get_location()).are_published(directories);
  absl::flat_hash_set<cephfs::InodeNumber> uncommitted_inodes;
  for (size_t index = 0; index < directories.size(); ++index) {
    if (!is_published[index]) uncommitted_inodes.insert(directories[index].inode);
  }
  for (AuditRecord& record : records) {
    const std::optional<std::string> path = find_parent_path(record);
    if (path &&
        (uncommitted_inodes.contains(record.inode) || uncommitted_inodes.contains(parents.at(*path)))) {
      record.detail +=
          fmt::format("{}unconfirmed: job {} did not commit the directory, so this may not apply",
                      record.detail.empty() ? "" : "; ", job.get_number());
    }
  }
}

// The readers of the recorded path may not be allowed to see `path`.
void replace_path(AuditRecord& record, std::string path) {
  if (path == record.path) return;
  if (record.previous_path.empty()) {
    record.previous_path = std::move(record.path);
    record.previous_readers = record.readers;
  }
  record.path = std::move(path);
  record.readers = {};
}

}  // namespace

void for_each_inherited_record(const CommittedPlan& plan, const report::AuditFilter& filter,
                               const report::RecordConsumer& consume, InheritedPaths inherited_paths) {
  PlanReaders later_plans;  // Of the replaced jobs.
  recovery::for_each_readable_predecessor(plan.job, [&](const job::RecoveryJob& predecessor) {
    const WrittenDirectories written(predecessor);
    const bool has_complete_tree = predecessor.get_control_object().read_control().has_complete_tree;
    std::unique_ptr<engine::DatasetReader> earlier_plan = predecessor.get_engine_job().open_datasets();
    std::vector<AuditRecord> batch;
    const auto flush_batch = [&] {
      std::vector<AuditRecord> records = std::exchange(batch, {});
      remove_repeated_records(*plan.datasets, records);
      for (const auto& later_plan : later_plans) remove_repeated_records(*later_plan, records);
      if (!has_complete_tree) mark_unconfirmed_records(predecessor, *earlier_plan, records);
      std::vector<std::optional<std::string>> paths =
          find_effective_paths(records, *earlier_plan, plan, inherited_paths);
      for (size_t index = 0; index < records.size(); ++index) {
        if (!paths[index]) continue;
        replace_path(records[index], std::move(*paths[index]));
        consume(records[index]);
      }
    };
    try {
      report::for_each_audit_record(*earlier_plan, filter, [&](const AuditRecord& record) {
        if (written.may_have_applied(record)) batch.push_back(record);
        if (batch.size() == kRecordsPerBatch) flush_batch();
      });
    } catch (const Error&) {
      flush_batch();  // The records before a damaged block still apply.
      throw;
    }
    flush_batch();
    later_plans.push_back(std::move(earlier_plan));
  });
}

void for_each_effective_record(const CommittedPlan& plan, const report::AuditFilter& filter,
                               const report::RecordConsumer& consume, InheritedPaths inherited_paths) {
  report::for_each_audit_record(*plan.datasets, filter, consume);
  for_each_inherited_record(plan, filter, consume, inherited_paths);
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
