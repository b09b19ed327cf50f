#include "planner/stages/check_snapshot_entries.h"

#include <fmt/format.h>

#include <set>

#include "base/text.h"
#include "check/dentry_values.h"
#include "check/snapshot_entries.h"
#include "engine/groups.h"
#include "planner/losses.h"
#include "planner/path_readers.h"

namespace nsrebuild::planner {
namespace {

using check::EntryViolation;

void apply_correction(const check::Correction& correction, plan::ObjectChange& change) {
  const auto entry = change.omap.find(correction.omap_key);
  if (correction.directory != change.inode || correction.frag.value != change.index ||
      entry == change.omap.end()) {
    return;
  }
  auto& [prior, planned] = entry->second;
  planned = check::apply_correction(correction, planned.value());
  if (planned == prior) change.omap.erase(entry);
}

std::string_view describe_violation(EntryViolation::Kind kind) {
  switch (kind) {
    case EntryViolation::kRestricted:
      return "no dentry records it, so it belongs to root";
    case EntryViolation::kWithdrawn:
      return "no dentry records it, so it is omitted";
    default:
      return "its stored dentry is not kept";
  }
}

class ViolationReporter {
 public:
  explicit ViolationReporter(engine::TaskContext& context)
      : context_(context),
        emitter_(context),
        ancestry_(context, context.get_memory_budget() / 2),
        audit_log_(context.open_table(rules::kAuditDataset)),
        snapshots_(context, plan::kSnapshotsDataset),
        violations_(context, check::kEntryViolationsDataset) {}

  void report_snapshot(cephfs::SnapId id) {
    const cephfs::SnapInfo snapshot = snapshots_.read_last(id).value();
    const std::string label = fmt::format("snapshot {} ({})", id, escape_name(snapshot.name));
    const std::set<Finding> findings = list_findings(snapshot.inode, label);
    const bool is_incomplete = findings.contains(Finding::kSnapshotIncomplete);
    uint64_t missing_count = 0;
    violations_.read_group(id, [&](const EntryViolation& violation) {
      if (violation.kind == EntryViolation::kLost &&
          (is_incomplete || (findings.contains(Finding::kSnapshotUncertain) &&
                             list_findings(violation.inode, "").contains(Finding::kSnapshotEntryInferred)))) {
        return;
      }
      ++missing_count;
      emit_finding(violation.parent, violation.name,
                   {.finding = Finding::kPlanCorrected,
                    .inode = violation.inode,
                    .file_type = violation.file_type,
                    .detail = fmt::format("{}: {}", label, describe_violation(violation.kind))});
    });
    if (missing_count == 0 || is_incomplete) return;
    emit_finding(snapshot.inode, ".snap/" + snapshot.name,
                 {.finding = Finding::kSnapshotIncomplete,
                  .inode = snapshot.inode,
                  .file_type = DT_DIR,
                  .detail = fmt::format("{}: affected inodes: {}", label, missing_count)});
  }

 private:
  std::set<Finding> list_findings(InodeNumber inode, std::string_view detail_prefix) {
    std::set<Finding> findings;
    const uint64_t key = get_inode_key(inode);
    audit_log_->lookup_records({&key, 1}, [&](uint64_t, const rules::AuditRecord& record) {
      if (record.detail.starts_with(detail_prefix)) findings.insert(record.finding);
    });
    return findings;
  }

  void emit_finding(InodeNumber directory, std::string_view name, rules::AuditRecord record) {
    ancestry_.load_ancestors(std::array{get_inode_key(directory)});
    record.path = format_path(ancestry_.list_chain(directory), name);
    record.readers = find_path_readers(ancestry_, directory, {});
    emitter_.emit_audit_record(record);
    append_project_summary({get_project_name(record.path, record.file_type == DT_DIR), {{record.finding, 1}}},
                           context_);
  }

  engine::TaskContext& context_;
  Emitter emitter_;
  Ancestry ancestry_;
  std::unique_ptr<engine::RecordTable<rules::AuditRecord>> audit_log_;
  engine::GroupReader<cephfs::SnapInfo> snapshots_;
  engine::GroupReader<EntryViolation> violations_;
};

}  // namespace

void submit_object_change(const plan::ObjectChange& change, const StageParameters& parameters,
                          engine::TaskContext& context) {
  bool is_unchecked = false;
  if (const rules::SnapshotHistory& history = parameters.snapshot_history; history.has_snapshots) {
    const cephfs::DirfragId dirfrag{change.inode, {static_cast<uint32_t>(change.index)}};
    for (const auto& [omap_key, value] : change.omap) {
      is_unchecked |= check::record_value_change(context, dirfrag, omap_key, value.prior, value.planned,
                                                 history.last_snap_id);
    }
  }
  context.get_output(is_unchecked ? kUncheckedChangesDataset : plan::kObjectChangesDataset)
      .append_record(evidence::get_object_key(change.inode, change.index), change);
}

void check_snapshot_entries(engine::TaskContext& context) {
  const auto parameters = deserialize<StageParameters>(context.get_stage_parameters());
  check::check_snapshot_entries(
      context, {.snapshots_dataset = plan::kSnapshotsDataset,
                .max_first = parameters.snapshot_history.max_first,
                .are_journals_complete = parameters.settings.incomplete_journal_ranks.empty(),
                .renumbering_masks = parameters.renumbering_masks});
}

void release_checked_changes(engine::TaskContext& context) {
  engine::GroupReader changes(context, kUncheckedChangesDataset);
  engine::GroupReader correction_reader(context, check::kCorrectionsDataset);
  engine::for_each_key_batch(context, {kUncheckedChangesDataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      std::vector<check::Correction> corrections;
      correction_reader.read_group(key, [&](check::Correction&& record) { corrections.push_back(record); });
      changes.read_group(key, [&](plan::ObjectChange&& change) {
        for (const check::Correction& correction : corrections) apply_correction(correction, change);
        context.get_output(plan::kObjectChangesDataset).append_record(key, change);
      });
    }
  });
}

void report_entry_violations(engine::TaskContext& context) {
  ViolationReporter reporter(context);
  engine::for_each_key_batch(context, {check::kEntryViolationsDataset}, [&](std::span<const uint64_t> ids) {
    for (const cephfs::SnapId id : ids) reporter.report_snapshot(id);
  });
}

}  // namespace nsrebuild::planner
