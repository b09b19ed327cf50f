#include "publish/snapshot_repair_log.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>

#include "cephfs/backtrace.h"
#include "engine/envelope.h"
#include "engine/groups.h"
#include "evidence/inode_key.h"
#include "evidence/plausibility.h"
#include "publish/log_shard_writer.h"
#include "store/omap_paging.h"

namespace nsrebuild::publish {
namespace {

constexpr char kListStage[] = "list_repair_parts";
constexpr char kWriteStage[] = "write_snapshot_repair_log";
constexpr char kSnapshotDentriesCounter[] = "snapshot_dentries";
// Key: evidence::get_inode_key(inode).
constexpr Dataset<InodeRepair> kRepairPartsDataset{"repair_parts"};

// Returns 0 if `value` is absent or corrupt.
cephfs::InodeNumber decode_linked_inode(const std::optional<std::string>& value, cephfs::SnapId last) {
  cephfs::Dentry dentry;
  return value && evidence::try_decode_dentry(*value, last, dentry) ? dentry.get_inode_number() : 0;
}

void list_repair_parts(engine::TaskContext& context) {
  engine::GroupReader changes(context, plan::kObjectChangesDataset);
  const auto emit_part = [&](const InodeRepair& part) {
    context.get_output(kRepairPartsDataset).append_record(evidence::get_inode_key(part.inode), part);
    if (part.has_snapshot_dentry()) context.add_counter(kSnapshotDentriesCounter, 1);
  };
  engine::for_each_key_batch(context, {plan::kObjectChangesDataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys)
      changes.read_group(key,
                         [&](const plan::ObjectChange& change) { for_each_repair_part(change, emit_part); });
  });
}

// The stage's parameter is the list of shards.
void write_log_range(engine::TaskContext& context) {
  LogShardWriter writer(context.get_store(),
                        deserialize<std::vector<store::ObjectId>>(context.get_stage_parameters()));
  engine::GroupReader parts(context, kRepairPartsDataset);
  engine::for_each_key_batch(context, {kRepairPartsDataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      InodeRepair repair;
      parts.read_group(key, [&](InodeRepair&& part) { repair.add_part(std::move(part)); });
      if (repair.has_snapshot_dentry())
        writer.add_entry(key, fmt::format("{:x}", repair.inode), engine::encode_record(repair));
    }
    writer.flush_entries();
  });
}

}  // namespace

void InodeRepair::add_part(InodeRepair part) {
  inode = part.inode;
  std::ranges::move(part.dentries, std::back_inserter(dentries));
  std::ranges::move(part.backtraces, std::back_inserter(backtraces));
}

bool InodeRepair::has_snapshot_dentry() const {
  return std::ranges::any_of(
      dentries, [](const PlannedDentry& dentry) { return dentry.planned && !dentry.parse_key().is_head(); });
}

uint64_t hash_stored_value(std::string_view value) { return XXH3_64bits(value.data(), value.size()); }

void for_each_repair_part(const plan::ObjectChange& change, const std::function<void(InodeRepair)>& consume) {
  const auto backtrace = change.xattrs.find(cephfs::kBacktraceXattr);
  if (backtrace != change.xattrs.end() && backtrace->second.prior && backtrace->second.planned)
    consume({.inode = change.inode,
             .backtraces = {{change.object, hash_stored_value(*backtrace->second.planned)}}});
  for (const auto& [omap_key, value] : change.omap) {
    const std::optional<cephfs::DentryKey> key = cephfs::parse_dentry_key(omap_key);
    if (!key) continue;
    const DentryPosition position{change.inode, {static_cast<uint32_t>(change.index)}, omap_key};
    const auto prior_hash = value.prior ? std::optional(hash_stored_value(*value.prior)) : std::nullopt;
    const cephfs::InodeNumber planned_inode = decode_linked_inode(value.planned, key->last);
    const cephfs::InodeNumber prior_inode = decode_linked_inode(value.prior, key->last);
    if (planned_inode != 0) consume({planned_inode, {{position, prior_hash, value.planned}}});
    if (prior_inode != 0 && prior_inode != planned_inode) consume({prior_inode, {{position, prior_hash}}});
  }
}

void register_snapshot_repair_log_tasks(engine::TaskRegistry& registry) {
  registry[kListStage] = list_repair_parts;
  registry[kWriteStage] = write_log_range;
}

void write_snapshot_repair_log(engine::StageRunner& runner, const job::RecoveryJob& job,
                               const std::string& progress_label) {
  if (!runner.open_cursor(plan::kSnapshotsDataset, {})->is_valid()) return;
  const engine::StageResult listed = runner.run_stage({.name = kListStage,
                                                       .progress_label = progress_label,
                                                       .inputs = {plan::kObjectChangesDataset},
                                                       .record_cost_us = 10});
  if (!listed.counters.contains(kSnapshotDentriesCounter)) return;
  runner.run_stage({.name = kWriteStage,
                    .progress_label = progress_label,
                    .parameters = serialize(list_snapshot_repair_shards(job)),
                    .inputs = {kRepairPartsDataset},
                    .record_cost_us = 10});
}

std::vector<store::ObjectId> list_snapshot_repair_shards(const job::RecoveryJob& job) {
  std::vector<store::ObjectId> shards = list_move_log_shards(job);
  for (size_t index = 0; index < shards.size(); ++index)
    shards[index].name = fmt::format("snapshot_repairs.{}", index);
  return shards;
}

void for_each_logged_repair(store::ObjectReader& reader, const store::ObjectId& shard,
                            const std::function<void(InodeRepair)>& consume) {
  store::for_each_omap_entry(reader, shard, "", [&](const std::string& key, const std::string& value) {
    if (std::optional<InodeRepair> repair = engine::decode_record<InodeRepair>(value))
      return consume(std::move(*repair));
    spdlog::warn("the snapshot repair of inode 0x{} in object {}/{} is corrupt", key, shard.rados_namespace,
                 shard.name);
  });
}

}  // namespace nsrebuild::publish
