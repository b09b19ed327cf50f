#include "recovery/inherited_evidence.h"

#include <spdlog/spdlog.h>

#include "evidence/records.h"
#include "evidence/system_evidence.h"
#include "planner/object_writers.h"
#include "recovery/inherited/damaged_ranges.h"
#include "recovery/inherited/deleted_job_writers.h"
#include "recovery/inherited/earlier_plan.h"
#include "recovery/inherited/inferred_owners.h"
#include "recovery/inherited/lost_attributes.h"
#include "recovery/inherited/lost_objects.h"
#include "recovery/inherited/mount_changes.h"
#include "recovery/inherited/overwritten_files.h"
#include "recovery/inherited/published_directories.h"
#include "recovery/inherited/purged_files.h"
#include "recovery/inherited/snapshot_repairs.h"
#include "recovery/inherited/uncertain_entries.h"
#include "recovery/inherited/unfinished_moves.h"
#include "scan/diverged_journal.h"
#include "scan/journal_diagnosis.h"

namespace nsrebuild::recovery {
namespace {

// The parameter of each stage is the metadata pool.
constexpr char kMovesStage[] = "scan_unfinished_moves";
constexpr char kOrphansStage[] = "scan_mount_orphans";
constexpr char kNamesStage[] = "scan_mount_names";
constexpr char kOwnersStage[] = "scan_inferred_owners";
constexpr char kPurgesStage[] = "scan_purged_files";
constexpr char kEntriesStage[] = "scan_uncertain_entries";
constexpr char kAttributesStage[] = "scan_lost_attributes";
constexpr char kRangesStage[] = "scan_damaged_ranges";
constexpr char kPublishedStage[] = "scan_published_directories";
constexpr char kOverwrittenStage[] = "scan_overwritten_files";
// The parameter of its task is the number of the earlier job, or 0.
constexpr char kWritersStage[] = "copy_writer_datasets";
constexpr char kLostObjectsStage[] = "scan_lost_objects";

// Calls `consume` if `job` requires the job with `number`. Returns whether it may require an earlier one.
bool visit_predecessor(const job::RecoveryJob& job, uint64_t number,
                       const std::function<void(const job::RecoveryJob&)>& consume) {
  const job::Control control =
      job::ControlObject(job.get_store(), job.get_counter().get_job_location(number)).read_control();
  if (!control.may_hold_evidence()) return !control.has_ended_incident();
  if (const auto predecessor = job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), number))
    consume(*predecessor);
  return true;
}

// Returns the number of the newest job before `job` that has a plan and since which no MDS has run, or 0.
// Calls `visit` for each job on the way, including that one.
uint64_t find_planned_predecessor(
    const job::RecoveryJob& job,
    const std::function<void(const job::RecoveryJob&)>& visit = [](const auto& /*earlier*/) {}) {
  const store::FilesystemInfo filesystem =
      job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name);
  for (uint64_t number = job.get_number() - 1; number > 0; --number) {
    try {
      const auto earlier = job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), number);
      if (!earlier) continue;
      if (earlier->get_parameters().format_version < 3 || earlier->has_mds_run(filesystem)) break;
      visit(*earlier);
      if (earlier->get_engine_job().get_value(job::kPlanValue)) return number;
    } catch (const store::StoreError&) {
      throw;
    } catch (const Error& error) {
      // Damage to its state is a reason for replacing a job.
      spdlog::debug("job {} is unreadable: {}", number, error.what());
    }
  }
  return 0;
}

void copy_writer_datasets(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto number = deserialize<uint64_t>(context.get_task_parameters());
  const auto emit_record = [&](const std::string& dataset, uint64_t key, std::string_view payload) {
    context.get_output(dataset).append_payload(key, payload);
  };
  if (read_writers_of_deleted_job(job, number, emit_record) || number == 0) return;
  EarlierPlan plan(job, number);
  for (const std::string& dataset : list_writer_datasets())
    plan.read_entries(dataset, {}, std::bind_front(emit_record, dataset));
}

// It runs without a predecessor too, as in inherit_writer_datasets.
void find_lost_objects(engine::StageRunner& runner, const job::RecoveryJob& job) {
  if (job.get_number() == 1) return;
  engine::StageSpec stage{.name = kLostObjectsStage,
                          .function = kLostObjectsStage,
                          .progress_label = "scan",
                          .side_inputs = {scan::kManifestDataset}};
  std::vector<store::ObjectId> control_objects;
  find_planned_predecessor(job, [&](const job::RecoveryJob& predecessor) {
    add_lost_object_tasks(job, predecessor, control_objects, stage.tasks);
  });
  runner.run_stage(stage);
}

}  // namespace

std::vector<job::RecoveryJob> list_required_predecessors(const job::RecoveryJob& job) {
  std::vector<job::RecoveryJob> predecessors;
  for (uint64_t number = job.get_number() - 1; number > 0; --number) {
    if (!visit_predecessor(job, number, [&](const auto& required) { predecessors.push_back(required); }))
      break;
  }
  return predecessors;
}

void for_each_readable_predecessor(const job::RecoveryJob& job,
                                   const std::function<void(const job::RecoveryJob&)>& read_findings) {
  for (uint64_t number = job.get_number() - 1; number > 0; --number) {
    try {
      if (!visit_predecessor(job, number, read_findings)) break;
    } catch (const store::StoreError&) {
      throw;
    } catch (const Error& error) {
      // The message of `error` may advise --restart, although the job is already replaced.
      spdlog::warn("the state of the replaced job {} is unreadable, so some of its findings may be omitted",
                   number);
      spdlog::debug("{}", error.what());
    }
  }
}

bool ignores_predecessors(const job::RecoveryJob& job) {
  return job.get_parameters().format_version == 1 && !list_required_predecessors(job).empty();
}

void register_inherited_evidence_tasks(engine::TaskRegistry& registry, const job::RecoveryJob& job) {
  registry[kMovesStage] = [job](engine::TaskContext& context) { scan_unfinished_moves(context, job); };
  registry[kOwnersStage] = [job](engine::TaskContext& context) { scan_inferred_owners(context, job); };
  registry[kPurgesStage] = [job](engine::TaskContext& context) { scan_purged_files(context, job); };
  registry[kEntriesStage] = [job](engine::TaskContext& context) { scan_uncertain_entries(context, job); };
  registry[kWritersStage] = [job](engine::TaskContext& context) { copy_writer_datasets(context, job); };
  registry[kLostObjectsStage] = [job](engine::TaskContext& context) { scan_lost_objects(context, job); };
  registry[kAttributesStage] = [job](engine::TaskContext& context) { scan_lost_attributes(context, job); };
  registry[kPublishedStage] = [job](engine::TaskContext& context) {
    scan_published_directories(context, job);
  };
  registry[kRangesStage] = [job](engine::TaskContext& context) { scan_damaged_ranges(context, job); };
  register_snapshot_repair_tasks(registry, job);
  register_mount_search_task(registry);
  registry[kOrphansStage] = scan_mount_orphans;
  registry[kOverwrittenStage] = scan_overwritten_files;
  registry[kNamesStage] = scan_mount_names;
}

std::vector<std::string> list_writer_datasets() {
  return engine::DatasetNames{scan::kDivergedEntriesDataset, scan::kRevertedJournalsDataset,
                              planner::kObjectWritersDataset};
}

// The stage also runs without a predecessor, because `cleanup` may delete one before the job is resumed.
void inherit_writer_datasets(engine::StageRunner& runner, const job::RecoveryJob& job) {
  if (job.get_number() == 1) return;
  runner.run_stage(
      {.name = kWritersStage,
       .function = kWritersStage,
       .progress_label = "scan",
       .tasks = {{serialize(find_planned_predecessor(job)), {0, 0}, "", "last writers of objects"}}});
}

void scan_predecessors(engine::StageRunner& runner, const job::RecoveryJob& job) {
  engine::StageSpec moves{.name = kMovesStage, .side_inputs = {std::string(evidence::kEvidenceDataset)}};
  engine::StageSpec orphans{.name = kOrphansStage};
  engine::StageSpec entries{.name = kEntriesStage};
  engine::StageSpec owners{.name = kOwnersStage, .side_inputs = {std::string(evidence::kEvidenceDataset)}};
  engine::StageSpec purges{.name = kPurgesStage, .side_inputs = {std::string(evidence::kEvidenceDataset)}};
  engine::StageSpec attributes{.name = kAttributesStage,
                               .side_inputs = {std::string(evidence::kEvidenceDataset)}};
  engine::StageSpec ranges{.name = kRangesStage};
  engine::StageSpec published{.name = kPublishedStage,
                              .side_inputs = {evidence::kEvidenceDataset, evidence::kSystemEvidenceDataset}};
  engine::StageSpec overwritten{.name = kOverwrittenStage, .side_inputs = {evidence::kEvidenceDataset}};
  std::vector<job::RecoveryJob> unserved_jobs;
  std::set<uint64_t> directory_keys;
  std::map<uint64_t, std::vector<job::CommitBand>> successors;
  for (const job::RecoveryJob& predecessor : list_required_predecessors(job)) {
    const bool has_mds_run = predecessor.has_mds_run(
        job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name));
    const std::vector<job::CommitBand> bands = predecessor.get_control_object().read_control().commit_bands;
    add_owner_tasks(predecessor, successors, owners.tasks);
    // The evidence of earlier formats has no uid.
    if (predecessor.get_parameters().format_version >= 3) successors[predecessor.get_number()] = bands;
    std::ranges::move(make_move_tasks(job, predecessor, has_mds_run), std::back_inserter(moves.tasks));
    if (has_mds_run) {
      // The keys that this job stores must not hide that from its successors.
      predecessor.get_control_object().update_control(
          [](job::Control& control) { control.holds_interlock = false; });
    }
    if (!has_mds_run) {
      add_uncertain_entry_tasks(predecessor, entries.tasks);
      add_damaged_range_tasks(predecessor, ranges.tasks);
      add_published_directory_tasks(predecessor, published.tasks);
      add_overwritten_file_tasks(predecessor, overwritten.tasks);
      unserved_jobs.push_back(predecessor);
    }
    add_lost_attribute_tasks(predecessor, attributes.tasks);
    add_purge_tasks(predecessor, has_mds_run, purges.tasks);
    collect_mount_changes(runner, predecessor, directory_keys, orphans.tasks);
  }
  engine::StageSpec names{.name = kNamesStage,
                          .side_inputs = {std::string(evidence::kEvidenceDataset)},
                          .tasks = make_name_tasks(directory_keys)};
  for (engine::StageSpec* stage : {&names, &orphans, &owners, &moves, &purges, &entries, &attributes, &ranges,
                                   &published, &overwritten}) {
    stage->function = stage->name;
    stage->progress_label = "scan";
    stage->parameters = serialize(job.get_parameters().settings.metadata_pool);
    if (!stage->tasks.empty()) runner.run_stage(*stage);
  }
  inherit_snapshot_repairs(runner, job, unserved_jobs);
  find_lost_objects(runner, job);
}

}  // namespace nsrebuild::recovery
