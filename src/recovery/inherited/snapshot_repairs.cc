#include "recovery/inherited/snapshot_repairs.h"

#include <fmt/format.h>

#include "engine/groups.h"
#include "evidence/plausibility.h"
#include "planner/dirfrag_reader.h"
#include "publish/move_log.h"
#include "recovery/inherited/earlier_plan.h"
#include "recovery/inherited/evidence_access.h"
#include "scan/evidence_writer.h"

namespace nsrebuild::recovery {
namespace {

using cephfs::InodeNumber;
using evidence::InheritedDentry;

constexpr char kListStage[] = "list_planned_dentries";
constexpr char kInheritStage[] = "scan_snapshot_repairs";
// Version 0 marks a stored snapshot dentry in the wrong dirfrag. A journal's own copy outranks this one.
constexpr uint64_t kSnapshotDentryVersion = 1;

// An omap key whose prior or planned dentry links the inode.
struct PlannedDentry {
  uint64_t job_number = 0;
  publish::DentryPosition position;
  std::optional<std::string> prior;
  std::optional<std::string> planned;  // Set only if it links the inode.
  NSREBUILD_FIELDS(job_number, position, prior, planned)

  cephfs::DentryKey parse_key() const { return cephfs::parse_dentry_key(position.omap_key).value(); }
};
// Key: evidence::get_inode_key(inode).
constexpr Dataset<PlannedDentry> kPlannedDentriesDataset{"planned_dentries"};

// By job number, newest first.
using InodeRepairs = std::map<uint64_t, std::vector<PlannedDentry>, std::greater<>>;

struct InheritStage {
  store::PoolId metadata_pool = -1;
  std::set<uint64_t> job_numbers;  // Of the jobs whose whole plan was readable.
  NSREBUILD_FIELDS(metadata_pool, job_numbers)
};

std::string format_damage_counter(uint64_t job_number) {
  return fmt::format("damaged_ranges_of_job_{}", job_number);
}

// Returns 0 if `value` is absent or corrupt.
InodeNumber decode_linked_inode(const std::optional<std::string>& value, cephfs::SnapId last) {
  cephfs::Dentry dentry;
  return value && evidence::try_decode_dentry(*value, last, dentry) ? dentry.get_inode_number() : 0;
}

void list_planned_dentries(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto task = deserialize<RangeTask>(context.get_task_parameters());
  const auto emit_dentry = [&](InodeNumber inode, const PlannedDentry& dentry) {
    if (inode != 0)
      context.get_output(kPlannedDentriesDataset).append_record(evidence::get_inode_key(inode), dentry);
  };
  const auto emit_change = [&](std::string_view payload) {
    const auto change = deserialize<plan::ObjectChange>(payload);
    for (const auto& [omap_key, value] : change.omap) {
      const std::optional<cephfs::DentryKey> key = cephfs::parse_dentry_key(omap_key);
      if (!key) continue;
      const publish::DentryPosition position{change.inode, {static_cast<uint32_t>(change.index)}, omap_key};
      const InodeNumber planned_inode = decode_linked_inode(value.planned, key->last);
      const InodeNumber prior_inode = decode_linked_inode(value.prior, key->last);
      emit_dentry(planned_inode, {task.job_number, position, value.prior, value.planned});
      if (prior_inode != planned_inode) emit_dentry(prior_inode, {task.job_number, position, value.prior});
    }
  };
  if (!EarlierPlan(job, task.job_number).read_payloads(plan::kObjectChangesDataset, task.range, emit_change))
    context.add_counter(format_damage_counter(task.job_number), 1);
}

bool has_snapshot_insertion(const InodeRepairs& repairs) {
  return std::ranges::any_of(repairs, [](const auto& repair) {
    return std::ranges::any_of(repair.second, [](const PlannedDentry& dentry) {
      return dentry.planned && !dentry.parse_key().is_head();
    });
  });
}

class SnapshotRepairScanner {
 public:
  SnapshotRepairScanner(engine::TaskContext& context, const job::RecoveryJob& job)
      : context_(context),
        job_(job),
        stage_(deserialize<InheritStage>(context.get_stage_parameters())),
        dentries_(context, kPlannedDentriesDataset),
        evidence_(context.open_table(evidence::kEvidenceDataset)) {}

  void scan_keys(std::span<const uint64_t> keys) {
    std::map<uint64_t, InodeRepairs> repairs_by_key;
    reads_ = {};
    for (const uint64_t key : keys) {
      InodeRepairs repairs;
      dentries_.read_group(key, [&](PlannedDentry&& dentry) {
        if (stage_.job_numbers.contains(dentry.job_number))
          repairs[dentry.job_number].push_back(std::move(dentry));
      });
      if (!has_snapshot_insertion(repairs)) continue;
      for (const auto& [job_number, dentries] : repairs) {
        for (const PlannedDentry& dentry : dentries)
          reads_.get_request(get_object(dentry)).omap_keys.push_back(dentry.position.omap_key);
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
    return stored != nullptr ? dentry.prior == *stored : !dentry.prior;
  }

  // The operator may also have restored a dirfrag that the job has not written.
  bool is_written_by_job(const PlannedDentry& dentry) {
    return !is_unwritten(dentry) &&
           plans_.try_emplace(dentry.job_number, job_, dentry.job_number)
               .first->second.may_have_written({dentry.position.directory, dentry.position.frag});
  }

  bool has_inherited_move(InodeNumber inode, uint64_t job_number) const {
    return std::ranges::any_of(
        read_inode_evidence(*evidence_, inode).inherited_dentries, [&](const InheritedDentry& record) {
          return record.kind == InheritedDentry::kMoved && record.job_number == job_number;
        });
  }

  // A later job has inherited the repair of an earlier one, so its own includes what it has kept of that.
  void inherit_newest_repair(InodeNumber inode, const InodeRepairs& repairs) {
    const auto is_written = [this](const PlannedDentry& dentry) { return is_written_by_job(dentry); };
    for (const auto& [job_number, dentries] : repairs) {
      if (std::ranges::none_of(dentries, is_written) && !has_inherited_move(inode, job_number)) continue;
      for (const PlannedDentry& dentry : dentries) {
        if (dentry.planned && is_unwritten(dentry)) inherit_dentry(inode, dentry);
      }
      return;
    }
  }

  // A remote head dentry is derived again from the evidence that the replaced job had.
  void inherit_dentry(InodeNumber inode, const PlannedDentry& planned) {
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
                              .job_number = planned.job_number});
    }
  }

  engine::TaskContext& context_;
  const job::RecoveryJob& job_;
  std::map<uint64_t, EarlierPlan> plans_;  // By job number.
  const InheritStage stage_;
  engine::GroupReader<PlannedDentry> dentries_;
  std::unique_ptr<engine::Table> evidence_;
  planner::ReadBatch reads_;
};

void scan_snapshot_repairs(engine::TaskContext& context, const job::RecoveryJob& job) {
  SnapshotRepairScanner scanner(context, job);
  engine::for_each_key_batch(context, {kPlannedDentriesDataset},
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
  registry[kInheritStage] = [job](engine::TaskContext& context) { scan_snapshot_repairs(context, job); };
}

void inherit_snapshot_repairs(engine::StageRunner& runner, const job::RecoveryJob& job,
                              std::span<const job::RecoveryJob> predecessors) {
  engine::StageSpec list_stage{.name = kListStage, .progress_label = "scan"};
  InheritStage stage{job.get_parameters().settings.metadata_pool};
  for (const job::RecoveryJob& predecessor : predecessors) {
    const job::Control control = predecessor.get_control_object().read_control();
    if (control.phase != job::Phase::kRetired || !control.has_started_publication ||
        control.has_complete_tree || !has_planned_snapshots(job, predecessor.get_number())) {
      continue;
    }
    add_range_tasks(predecessor, list_stage.tasks);
    stage.job_numbers.insert(predecessor.get_number());
  }
  if (list_stage.tasks.empty()) return;
  const engine::StageResult listed = runner.run_stage(list_stage);
  // The readable part may have a snapshot dentry without the old_inode that restricts it.
  std::erase_if(stage.job_numbers,
                [&](uint64_t number) { return listed.counters.contains(format_damage_counter(number)); });
  runner.run_stage({.name = kInheritStage,
                    .progress_label = "scan",
                    .parameters = serialize(stage),
                    .inputs = {kPlannedDentriesDataset},
                    .side_inputs = {evidence::kEvidenceDataset},
                    .record_cost_us = 10});
}

}  // namespace nsrebuild::recovery
