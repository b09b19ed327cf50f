#include "publish/move_log.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>

#include "cephfs/backtrace.h"
#include "engine/envelope.h"
#include "engine/groups.h"
#include "engine/runs/run.h"
#include "evidence/plausibility.h"
#include "planner/dirfrag_reader.h"
#include "publish/log_shard_writer.h"
#include "store/omap_paging.h"

namespace nsrebuild::publish {
namespace {

using plan::ObjectChange;

constexpr char kListStage[] = "list_dentry_changes";
constexpr char kWriteStage[] = "write_move_log";
constexpr char kRewriteFunction[] = "rewrite_move_log";
constexpr uint64_t kObjectChangesPerShard = 8192;
constexpr uint64_t kMaxShardCount = 4096;
constexpr uint64_t kSalvageSliceCount = 256;
constexpr char kDamagedSlicesCounter[] = "damaged_slices";
constexpr size_t kMaxBatchBytes = 2 << 20;
// Every inode with a claim gets a higher version.
constexpr uint64_t kNewDirectoryVersion = 1;

// A primary head dentry is identified by its inode. Any other is identified by its directory and omap key.
using DentryIdentity = std::pair<cephfs::InodeNumber, std::string>;

uint64_t hash_identity(const DentryIdentity& identity) {
  return XXH3_64bits_withSeed(identity.second.data(), identity.second.size(), identity.first);
}

std::string format_move_key(const DentryIdentity& identity) {
  return fmt::format("{:x}/{}", identity.first, identity.second);
}

struct DentryChange {
  enum Kind : uint8_t { kRemoval, kInsertion, kNewBacktrace };
  DentryIdentity identity;
  Kind kind = kRemoval;
  DentryPosition position;
  uint64_t version = 0;
  std::string encoded_dentry;  // A removal has it only if the plan is damaged, and may lack the insertion.
  std::optional<std::string> prior_header;
  std::optional<uint64_t> prior_mtime_ns;
  static constexpr size_t kRequiredFieldCount = 6;
  NSREBUILD_FIELDS(identity, kind, position, version, encoded_dentry, prior_header, prior_mtime_ns)
};
// Key: a hash of the change's identity.
constexpr Dataset<DentryChange> kDentryChangesDataset{"dentry_changes"};

// Returns the removal of the dentry in `value`, or nothing if that is corrupt.
std::optional<DentryChange> identify_dentry(const DentryPosition& position, std::string_view value) {
  const std::optional<cephfs::DentryKey> key = cephfs::parse_dentry_key(position.omap_key);
  cephfs::Dentry dentry;
  if (!key || !evidence::try_decode_dentry(value, key->last, dentry)) return std::nullopt;
  if (!key->is_head() || !dentry.is_primary())
    return DentryChange{.identity = {position.directory, position.omap_key}, .position = position};
  const cephfs::Inode& inode = dentry.store.inode;
  return DentryChange{.identity = {inode.number, ""}, .position = position, .version = inode.version};
}

void emit_dentry_changes(const ObjectChange& change, bool is_plan_damaged,
                         engine::RecordOutput<DentryChange> output) {
  const auto emit_change = [&](const DentryChange& record) {
    output.append_record(hash_identity(record.identity), record);
  };
  const auto backtrace = change.xattrs.find(cephfs::kBacktraceXattr);
  if (backtrace != change.xattrs.end() && !backtrace->second.prior)
    emit_change({{change.inode, ""}, DentryChange::kNewBacktrace});
  for (const auto& [omap_key, value] : change.omap) {
    const DentryPosition position{change.inode, {static_cast<uint32_t>(change.index)}, omap_key};
    auto removal = value.prior ? identify_dentry(position, *value.prior) : std::nullopt;
    auto insertion = value.planned ? identify_dentry(position, *value.planned) : std::nullopt;
    if (removal && is_plan_damaged && removal->identity.second.empty())
      removal->encoded_dentry = *value.prior;
    if (removal) emit_change(*removal);
    if (!insertion) continue;
    insertion->kind = DentryChange::kInsertion;
    insertion->encoded_dentry = *value.planned;
    if (!insertion->identity.second.empty()) {
      insertion->prior_header = change.omap_header ? change.omap_header->prior.value_or("") : "";
      insertion->prior_mtime_ns = change.prior_mtime_ns;
    }
    emit_change(*insertion);
  }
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
        emit_dentry_changes(cursor->get_record(), true, context.get_output(kDentryChangesDataset));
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
  engine::GroupReader changes(context, plan::kObjectChangesDataset);
  engine::for_each_key_batch(context, {plan::kObjectChangesDataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      changes.read_group(key, [&](const ObjectChange& change) {
        emit_dentry_changes(change, false, context.get_output(kDentryChangesDataset));
      });
    }
  });
}

// Removals sort before the insertion. Of several removed copies of an inode, the newest is the source.
void add_dentry_change(DentryChange change, Move& move) {
  move.lacks_backtrace |= change.kind == DentryChange::kNewBacktrace;
  if (change.kind == DentryChange::kRemoval) {
    if (move.source && change.version == move.source_version) move.tied_sources.push_back(change.position);
    if (move.source && change.version <= move.source_version) return;
    move.tied_sources.clear();
    move.source = change.position;
    move.source_version = change.version;
  }
  if (change.encoded_dentry.empty()) return;
  if (!move.source) move.source_version = change.version;
  move.target = std::move(change.position);
  move.planned_dentry = std::move(change.encoded_dentry);
  move.prior_target_header = std::move(change.prior_header);
  move.prior_target_mtime_ns = change.prior_mtime_ns;
}

bool needs_log_entry(const Move& move, bool is_plan_damaged) {
  if (move.planned_dentry.empty()) return false;
  if (!move.source) {
    if (is_lost_without_backtrace(move)) return true;
    return move.source_version == kNewDirectoryVersion &&
           cephfs::decode_dentry(move.planned_dentry).store.inode.is_directory();
  }
  // A large change to one object takes several writes, so only a change of one key is atomic.
  return is_plan_damaged || move.source->tie_fields() != move.target.tie_fields();
}

struct WriteStage {
  std::vector<store::ObjectId> shards;
  bool is_plan_damaged = false;
  NSREBUILD_FIELDS(shards, is_plan_damaged)
};

void write_move_log_range(engine::TaskContext& context) {
  const auto stage = deserialize<WriteStage>(context.get_stage_parameters());
  engine::GroupReader changes(context, kDentryChangesDataset);
  LogShardWriter writer(context.get_store(), stage.shards);
  engine::for_each_key_batch(context, {kDentryChangesDataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      std::map<DentryIdentity, Move> moves;
      changes.read_group(key, [&](DentryChange&& change) {
        Move& move = moves[change.identity];
        add_dentry_change(std::move(change), move);
      });
      for (const auto& [identity, move] : moves) {
        if (needs_log_entry(move, stage.is_plan_damaged))
          writer.add_entry(key, format_move_key(identity), engine::encode_record(move));
      }
    }
    writer.flush_entries();
  });
}

void rewrite_move_log_range(engine::TaskContext& context) {
  try {
    write_move_log_range(context);
  } catch (const engine::CorruptRunError& error) {
    spdlog::warn("part of the move log is used as it is stored: {}", error.what());
  }
}

store::ObjectId get_position_object(store::PoolId metadata_pool, const DentryPosition& position) {
  return planner::get_dirfrag_object(metadata_pool, {position.directory, position.frag});
}

bool is_move_unfinished(const Move& move, store::PoolId metadata_pool, const planner::ReadBatch& reads) {
  const DentryIdentity identity = identify_dentry(move.target, move.planned_dentry).value().identity;
  const auto holds_dentry = [&](const DentryPosition& position) {
    const std::string* value = planner::find_omap_value(
        reads.get_result(get_position_object(metadata_pool, position)), position.omap_key);
    const auto stored = value != nullptr ? identify_dentry(position, *value) : std::nullopt;
    return stored && stored->identity == identity && stored->version >= move.source_version;
  };
  if (holds_dentry(move.target)) return false;
  if (move.source && holds_dentry(*move.source) && std::ranges::all_of(move.tied_sources, holds_dentry))
    return false;
  // Such a dentry has no version. If an MDS or a mount has written its target, a client may have removed it.
  const store::ReadResult& target = reads.get_result(get_position_object(metadata_pool, move.target));
  return !move.prior_target_header || move.prior_target_header == target.omap_header ||
         move.prior_target_mtime_ns == target.mtime_ns;
}

}  // namespace

bool is_lost_without_backtrace(const Move& move) {
  if (!move.lacks_backtrace) return false;
  const cephfs::Inode inode = cephfs::decode_dentry(move.planned_dentry).store.inode;
  return move.target.omap_key.starts_with(fmt::format("{:x}.", inode.number));
}

void register_move_log_tasks(engine::TaskRegistry& registry) {
  registry[kListStage] = list_dentry_changes;
  registry[kWriteStage] = write_move_log_range;
  registry[kRewriteFunction] = rewrite_move_log_range;
}

void write_move_log(engine::StageRunner& runner, const job::RecoveryJob& job,
                    const std::string& progress_label, bool is_plan_damaged) {
  engine::StageResult result = runner.run_stage({.name = kListStage,
                                                 .function = kListStage,
                                                 .progress_label = progress_label,
                                                 .parameters = serialize(is_plan_damaged),
                                                 .inputs = {std::string(plan::kObjectChangesDataset)},
                                                 .record_cost_us = 10});
  if (result.counters[kDamagedSlicesCounter] > 0) {
    spdlog::warn(
        "job {} has no move log, so inodes that the damaged part of its plan was moving may lose their "
        "attributes",
        job.get_number());
  }
  runner.run_stage({.name = kWriteStage,
                    .function = kWriteStage,
                    .progress_label = progress_label,
                    .parameters = serialize(WriteStage{list_move_log_shards(job), is_plan_damaged}),
                    .inputs = {std::string(kDentryChangesDataset)},
                    .record_cost_us = 10});
}

void rewrite_move_log(engine::StageRunner& runner, const job::RecoveryJob& job,
                      const std::string& progress_label, uint64_t attempt) {
  runner.run_stage({.name = fmt::format("{}.{}", kRewriteFunction, attempt),
                    .function = kRewriteFunction,
                    .progress_label = progress_label,
                    .parameters = serialize(WriteStage{list_move_log_shards(job)}),
                    .inputs = {std::string(kDentryChangesDataset)},
                    .record_cost_us = 10});
}

std::vector<store::ObjectId> list_move_log_shards(const job::RecoveryJob& job) {
  // A damaged job may have lost its summary.
  const std::optional<plan::PlanSummary> summary = job.read_plan_summary();
  return list_move_log_shards(
      job.get_location(),
      summary ? summary->object_change_count / kObjectChangesPerShard + 1 : kMaxShardCount);
}

std::vector<store::ObjectId> list_move_log_shards(const engine::JobLocation& location, uint64_t max_count) {
  std::vector<store::ObjectId> shards(std::min(max_count, kMaxShardCount));
  for (size_t index = 0; index < shards.size(); ++index)
    shards[index] = {location.pool, location.rados_namespace, fmt::format("moves.{}", index)};
  return shards;
}

std::optional<DentryPosition> find_move_source(const job::RecoveryJob& job, cephfs::InodeNumber inode) {
  const DentryIdentity identity{inode, ""};
  const store::ReadResult stored =
      job.get_store().read_object({.object = select_shard(list_move_log_shards(job), hash_identity(identity)),
                                   .omap_keys = {format_move_key(identity)}});
  if (stored.omap.empty()) return std::nullopt;
  return engine::decode_record<Move>(stored.omap.front().second).value_or(Move{}).source;
}

void for_each_unfinished_move(store::ObjectReader& reader, store::PoolId metadata_pool,
                              const store::ObjectId& shard, const std::function<void(const Move&)>& consume) {
  std::vector<Move> batch;
  size_t batch_bytes = 0;
  const auto flush_batch = [&] {
    planner::ReadBatch reads;
    const auto request_position = [&](const DentryPosition& position) {
      store::ReadRequest& request = reads.get_request(get_position_object(metadata_pool, position));
      request.omap_header = true;
      request.omap_keys.push_back(position.omap_key);
    };
    for (const Move& move : batch) {
      request_position(move.target);
      if (move.source) request_position(*move.source);
      std::ranges::for_each(move.tied_sources, request_position);
    }
    reads.execute(reader);
    for (const Move& move : std::exchange(batch, {})) {
      if (is_move_unfinished(move, metadata_pool, reads)) consume(move);
    }
    batch_bytes = 0;
  };
  store::for_each_omap_entry(reader, shard, "", [&](const std::string& key, const std::string& value) {
    std::optional<Move> move = engine::decode_record<Move>(value);
    if (!move) {
      spdlog::warn("the copy of a dentry of inode 0x{} in object {}/{} is corrupt",
                   key.substr(0, key.find('/')), shard.rados_namespace, shard.name);
      return;
    }
    batch_bytes += move->planned_dentry.size() + sizeof(Move);
    batch.push_back(std::move(*move));
    if (batch_bytes >= kMaxBatchBytes) flush_batch();
  });
  flush_batch();
}

}  // namespace nsrebuild::publish
