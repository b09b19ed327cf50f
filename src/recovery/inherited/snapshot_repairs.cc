#include "recovery/inherited/snapshot_repairs.h"

#include <fmt/format.h>

#include "cephfs/backtrace.h"
#include "engine/groups.h"
#include "planner/dirfrag_reader.h"
#include "publish/snapshot_repair_log.h"
#include "recovery/inherited/earlier_plan.h"
#include "recovery/inherited/evidence_access.h"
#include "scan/evidence_writer.h"

namespace nsrebuild::recovery {
namespace {

using cephfs::InodeNumber;
using evidence::InheritedDentry;
using publish::InodeRepair;
using publish::PlannedDentry;

constexpr char kListStage[] = "list_planned_dentries";
constexpr char kListLoggedStage[] = "list_logged_repairs";
constexpr char kInheritStage[] = "scan_snapshot_repairs";
// Version 0 marks a stored snapshot dentry in the wrong dirfrag. A journal's own copy outranks this one.
constexpr uint64_t kSnapshotDentryVersion = 1;

struct RepairPart {
  uint64_t job_number = 0;
  bool is_logged = false;  // It is from the snapshot repair log, which replaces an unreadable plan.
  InodeRepair repair;
  NSREBUILD_FIELDS(job_number, is_logged, repair)
};
// Key: evidence::get_inode_key(inode).
constexpr Dataset<RepairPart> kRepairPartsDataset{"earlier_repair_parts"};

// By job number, newest first.
using InodeRepairs = std::map<uint64_t, InodeRepair, std::greater<>>;

struct LogTask {
  uint64_t job_number = 0;
  store::ObjectId shard;
  NSREBUILD_FIELDS(job_number, shard)
};

struct InheritStage {
  store::PoolId metadata_pool = -1;
  std::set<uint64_t> job_numbers;  // Of the jobs whose whole plan was readable.
  NSREBUILD_FIELDS(metadata_pool, job_numbers)
};

std::string format_damage_counter(uint64_t job_number) {
  return fmt::format("damaged_ranges_of_job_{}", job_number);
}

void emit_part(engine::TaskContext& context, const RepairPart& part) {
  context.get_output(kRepairPartsDataset).append_record(evidence::get_inode_key(part.repair.inode), part);
}

void list_planned_dentries(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto task = deserialize<RangeTask>(context.get_task_parameters());
  const auto emit_change = [&](std::string_view payload) {
    publish::for_each_repair_part(deserialize<plan::ObjectChange>(payload), [&](InodeRepair part) {
      emit_part(context, {task.job_number, false, std::move(part)});
    });
  };
  if (!EarlierPlan(job, task.job_number).read_payloads(plan::kObjectChangesDataset, task.range, emit_change))
    context.add_counter(format_damage_counter(task.job_number), 1);
}

void list_logged_repairs(engine::TaskContext& context) {
  const auto task = deserialize<LogTask>(context.get_task_parameters());
  publish::for_each_logged_repair(context.get_store(), task.shard, [&](InodeRepair repair) {
    emit_part(context, {task.job_number, true, std::move(repair)});
  });
}

class SnapshotRepairScanner {
 public:
  SnapshotRepairScanner(engine::TaskContext& context, const job::RecoveryJob& job)
      : context_(context),
        job_(job),
        stage_(deserialize<InheritStage>(context.get_stage_parameters())),
        parts_(context, kRepairPartsDataset),
        evidence_(context.open_table(evidence::kEvidenceDataset)) {}

  void scan_keys(std::span<const uint64_t> keys) {
    std::map<uint64_t, InodeRepairs> repairs_by_key;
    reads_ = {};
    for (const uint64_t key : keys) {
      InodeRepairs repairs;
      parts_.read_group(key, [&](RepairPart&& part) {
        if (part.is_logged || stage_.job_numbers.contains(part.job_number))
          repairs[part.job_number].add_part(std::move(part.repair));
      });
      if (std::ranges::none_of(repairs, [](const auto& entry) { return entry.second.has_snapshot_dentry(); }))
        continue;
      for (const auto& [job_number, repair] : repairs) {
        for (const PlannedDentry& dentry : repair.dentries)
          reads_.get_request(get_object(dentry)).omap_keys.push_back(dentry.position.omap_key);
        for (const publish::ReplacedBacktrace& backtrace : repair.backtraces)
          reads_.get_request(backtrace.object).xattrs = true;
      }
      repairs_by_key.emplace(key, std::move(repairs));
    }
    reads_.execute(context_.get_store());
    for (const auto& [key, repairs] : repairs_by_key)
      inherit_newest_repair(evidence::get_key_inode(key), repairs);
  }

 private:
  store::ObjectId get_object(const PlannedDentry& dentry) const {
    return planner::get_dirfrag_object(stage_.metadata_pool,
                                       {dentry.position.directory, dentry.position.frag});
  }

  bool is_unwritten(const PlannedDentry& dentry) const {
    const std::string* stored =
        planner::find_omap_value(reads_.get_result(get_object(dentry)), dentry.position.omap_key);
    return stored != nullptr ? dentry.prior_hash == publish::hash_stored_value(*stored) : !dentry.prior_hash;
  }

  bool is_written(const publish::ReplacedBacktrace& backtrace) const {
    const auto& xattrs = reads_.get_result(backtrace.object).xattrs;
    const auto stored = xattrs.find(cephfs::kBacktraceXattr);
    return stored != xattrs.end() && publish::hash_stored_value(stored->second) == backtrace.planned_hash;
  }

  // The operator may also have restored a dirfrag that the job has not written.
  bool is_written(const PlannedDentry& dentry, uint64_t job_number) {
    return !is_unwritten(dentry) &&
           plans_.try_emplace(job_number, job_, job_number)
               .first->second.may_have_written({dentry.position.directory, dentry.position.frag});
  }

  bool is_begun(const InodeRepair& repair, uint64_t job_number) {
    return std::ranges::any_of(repair.dentries,
                               [&](const auto& dentry) { return is_written(dentry, job_number); }) ||
           std::ranges::any_of(repair.backtraces,
                               [&](const auto& backtrace) { return is_written(backtrace); }) ||
           has_inherited_move(repair.inode, job_number);
  }

  bool has_inherited_move(InodeNumber inode, uint64_t job_number) const {
    return std::ranges::any_of(
        read_inode_evidence(*evidence_, inode).inherited_dentries, [&](const InheritedDentry& record) {
          return record.kind == InheritedDentry::kMoved && record.job_number == job_number;
        });
  }

  // A later job has inherited the repair of an earlier one, so its own includes what it has kept of that.
  void inherit_newest_repair(InodeNumber inode, const InodeRepairs& repairs) {
    for (const auto& [job_number, repair] : repairs) {
      if (!is_begun(repair, job_number)) continue;
      for (const PlannedDentry& dentry : repair.dentries) {
        if (dentry.planned && is_unwritten(dentry)) inherit_dentry(inode, dentry, job_number);
      }
      return;
    }
  }

  // A remote head dentry is derived again from the evidence that the replaced job had.
  void inherit_dentry(InodeNumber inode, const PlannedDentry& planned, uint64_t job_number) {
    const cephfs::DentryKey key = planned.parse_key();
    const InodeNumber parent = planned.position.directory;
    const cephfs::Dentry dentry = cephfs::decode_dentry(*planned.planned);
    if (!key.is_head()) {
      scan::EvidenceWriter writer(context_.get_output(evidence::kEvidenceDataset));
      writer.write_record(parent, evidence::JournalSnapshotDentry{std::string(key.name), key.last,
                                                                  kSnapshotDentryVersion, *planned.planned});
      writer.write_record(inode, evidence::make_snapshot_reference(parent, key.name, key.last, dentry));
    } else if (dentry.is_primary()) {
      const uint64_t version = dentry.store.inode.version;
      write_inherited_dentry(context_, inode,
                             {.kind = InheritedDentry::kMoved,
                              .parent = parent,
                              .name = std::string(key.name),
                              .version = version,
                              .source_version = version,
                              .proves_existence = true,
                              .encoded_dentry = *planned.planned,
                              .job_number = job_number});
    }
  }

  engine::TaskContext& context_;
  const job::RecoveryJob& job_;
  std::map<uint64_t, EarlierPlan> plans_;  // By job number.
  const InheritStage stage_;
  engine::GroupReader<RepairPart> parts_;
  std::unique_ptr<engine::Table> evidence_;
  planner::ReadBatch reads_;
};

void scan_snapshot_repairs(engine::TaskContext& context, const job::RecoveryJob& job) {
  SnapshotRepairScanner scanner(context, job);
  engine::for_each_key_batch(context, {kRepairPartsDataset},
                             [&](std::span<const uint64_t> keys) { scanner.scan_keys(keys); });
}

bool has_planned_snapshots(const job::RecoveryJob& job, uint64_t job_number) {
  bool has_snapshots = false;
  EarlierPlan(job, job_number).read_payloads(plan::kSnapshotsDataset, {}, [&](auto) {
    has_snapshots = true;
  });
  return has_snapshots;
}

}  // namespace

void register_snapshot_repair_tasks(engine::TaskRegistry& registry, const job::RecoveryJob& job) {
  registry[kListStage] = [job](engine::TaskContext& context) { list_planned_dentries(context, job); };
  registry[kListLoggedStage] = list_logged_repairs;
  registry[kInheritStage] = [job](engine::TaskContext& context) { scan_snapshot_repairs(context, job); };
}

void inherit_snapshot_repairs(engine::StageRunner& runner, const job::RecoveryJob& job,
                              std::span<const job::RecoveryJob> predecessors) {
  std::vector<job::RecoveryJob> partial_jobs;
  engine::StageSpec list_stage{.name = kListStage, .progress_label = "scan"};
  InheritStage stage{job.get_parameters().settings.metadata_pool};
  for (const job::RecoveryJob& predecessor : predecessors) {
    const job::Control control = predecessor.get_control_object().read_control();
    if (control.phase != job::Phase::kRetired || !control.has_started_publication ||
        control.has_complete_tree)
      continue;
    partial_jobs.push_back(predecessor);
    if (!has_planned_snapshots(job, predecessor.get_number())) continue;
    add_range_tasks(predecessor, list_stage.tasks);
    stage.job_numbers.insert(predecessor.get_number());
  }
  uint64_t part_count = 0;
  const auto run_list_stage = [&](const engine::StageSpec& spec) {
    engine::StageResult result = spec.tasks.empty() ? engine::StageResult{} : runner.run_stage(spec);
    part_count += result.record_counts[std::string(kRepairPartsDataset)];
    return result;
  };
  const engine::StageResult listed = run_list_stage(list_stage);
  // The readable part may have a snapshot dentry without the old_inode that restricts it.
  std::erase_if(stage.job_numbers,
                [&](uint64_t number) { return listed.counters.contains(format_damage_counter(number)); });
  engine::StageSpec log_stage{.name = kListLoggedStage, .progress_label = "scan"};
  for (const job::RecoveryJob& predecessor : partial_jobs) {
    const uint64_t number = predecessor.get_number();
    if (stage.job_numbers.contains(number)) continue;
    for (const store::ObjectId& shard : publish::list_snapshot_repair_shards(predecessor))
      log_stage.tasks.push_back(make_predecessor_task(number, serialize(LogTask{number, shard})));
  }
  run_list_stage(log_stage);
  if (part_count == 0) return;
  runner.run_stage({.name = kInheritStage,
                    .progress_label = "scan",
                    .parameters = serialize(stage),
                    .inputs = {kRepairPartsDataset},
                    .side_inputs = {evidence::kEvidenceDataset},
                    .record_cost_us = 10});
}

}  // namespace nsrebuild::recovery
