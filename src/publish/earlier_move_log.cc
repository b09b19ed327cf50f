#include "publish/earlier_move_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "engine/groups.h"
#include "engine/run.h"
#include "publish/move_log.h"

namespace nsrebuild::publish {
namespace {

using plan::DentryChange;
using plan::ObjectChange;

constexpr char kListStage[] = "list_dentry_changes";
constexpr char kWriteStage[] = "write_move_log";
// DentryChange, under the hash of its identity.
constexpr std::string_view kDentryChangesDataset = "dentry_changes";
constexpr uint64_t kSalvageSliceCount = 256;
constexpr char kDamagedSlicesCounter[] = "damaged_slices";

void emit_dentry_changes(const ObjectChange& change, bool is_plan_damaged, engine::Output& output) {
  for (const DentryChange& record : plan::list_dentry_changes(change, {is_plan_damaged}))
    output.append_record(plan::hash_identity(record.identity), record);
}

// A cursor cannot pass a damaged block, so the range is read in slices.
void salvage_dentry_changes(engine::TaskContext& context) {
  const engine::KeyRange range = context.get_range();
  const uint64_t max_slice_length = (range.last - range.first) / kSalvageSliceCount;
  for (engine::KeyRange slice = range;; slice.first = slice.last + 1) {
    slice.last = slice.first + std::min(max_slice_length, range.last - slice.first);
    try {
      for (auto cursor = context.open_cursor(plan::kObjectChangesDataset, slice); cursor->is_valid();
           cursor->advance()) {
        emit_dentry_changes(deserialize<ObjectChange>(cursor->get_payload()), true,
                            context.get_output(kDentryChangesDataset));
      }
    } catch (const engine::CorruptRunError&) {
      context.add_counter(kDamagedSlicesCounter, 1);
    }
    if (slice.last == range.last) return;
  }
}

// The stage's parameter says whether the plan is damaged.
void list_dentry_changes(engine::TaskContext& context) {
  if (deserialize<bool>(context.get_stage_parameters())) return salvage_dentry_changes(context);
  engine::GroupReader<ObjectChange> changes(context, plan::kObjectChangesDataset);
  engine::for_each_key_batch(context, {plan::kObjectChangesDataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      changes.read_group(key, [&](const ObjectChange& change) {
        emit_dentry_changes(change, false, context.get_output(kDentryChangesDataset));
      });
    }
  });
}

struct WriteStage {
  uint64_t shard_count = 0;
  bool is_plan_damaged = false;
  NSREBUILD_FIELDS(shard_count, is_plan_damaged)
};

void write_move_log(engine::TaskContext& context, const engine::JobLocation& location) {
  const auto stage = deserialize<WriteStage>(context.get_stage_parameters());
  engine::GroupReader<DentryChange> changes(context, kDentryChangesDataset);
  MoveLogWriter writer(context.get_store(), location, stage.shard_count);
  engine::for_each_key_batch(context, {kDentryChangesDataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      plan::MoveCollector moves;
      changes.read_group(key, [&](DentryChange&& change) { moves.add_change(std::move(change)); });
      for (const plan::IdentifiedMove& move : moves.take_moves(stage.is_plan_damaged)) writer.add_move(move);
    }
    writer.flush_moves();
  });
}

}  // namespace

void register_move_log_tasks(engine::TaskRegistry& registry, const engine::JobLocation& location) {
  registry[kListStage] = list_dentry_changes;
  registry[kWriteStage] = [location](engine::TaskContext& context) { write_move_log(context, location); };
}

void write_missing_move_log(engine::StageRunner& runner, const job::RecoveryJob& job,
                            const std::string& progress_label, bool is_plan_damaged) {
  if (job.get_parameters().format_version == job::kJobFormatVersion) return;
  engine::StageResult result = runner.run_stage({.name = kListStage,

                                                 .progress_label = progress_label,
                                                 .parameters = serialize(is_plan_damaged),
                                                 .inputs = {plan::kObjectChangesDataset},
                                                 .outputs = {kDentryChangesDataset},
                                                 .record_cost_us = 10});
  if (result.counters[kDamagedSlicesCounter] > 0) {
    spdlog::warn(
        "job {} has no move log, so inodes that the damaged part of its plan was moving may lose their "
        "attributes",
        job.get_number());
  }
  runner.run_stage({.name = kWriteStage,

                    .progress_label = progress_label,
                    .parameters = serialize(WriteStage{count_move_log_shards(job), is_plan_damaged}),
                    .inputs = {std::string(kDentryChangesDataset)},
                    .record_cost_us = 10});
}

}  // namespace nsrebuild::publish
