#include "publish/move_log.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "engine/envelope.h"
#include "store/omap_paging.h"
#include "tree/dirfrag_reader.h"

namespace nsrebuild::publish {
namespace {

using plan::DentryIdentity;
using plan::DentryPosition;
using plan::identify_dentry;
using plan::Move;

constexpr uint64_t kObjectChangesPerShard = 8192;
constexpr uint64_t kMaxShardCount = 4096;
constexpr size_t kMaxBatchBytes = 4 << 20;

std::string format_move_key(const DentryIdentity& identity) {
  return fmt::format("{:x}/{}", identity.first, identity.second);
}

store::ObjectId get_shard_object(const engine::JobLocation& location, uint64_t index) {
  return {location.pool, location.rados_namespace, fmt::format("moves.{}", index)};
}

store::ObjectId select_shard(const engine::JobLocation& location, uint64_t shard_count,
                             const DentryIdentity& identity) {
  return get_shard_object(location, ((plan::hash_identity(identity) >> 32) * shard_count) >> 32);
}

store::ObjectId get_position_object(store::PoolId metadata_pool, const DentryPosition& position) {
  return tree::get_dirfrag_object(metadata_pool, {position.directory, position.frag});
}

bool is_move_unfinished(const Move& move, store::PoolId metadata_pool, const tree::ReadBatch& reads) {
  const DentryIdentity identity = identify_dentry(move.target, move.planned_dentry).value().identity;
  const auto holds_dentry = [&](const DentryPosition& position) {
    const std::string* value = tree::find_omap_value(
        reads.get_result(get_position_object(metadata_pool, position)), position.omap_key);
    const auto stored = value != nullptr ? identify_dentry(position, *value) : std::nullopt;
    return stored && stored->identity == identity && stored->version >= move.source_version;
  };
  if (holds_dentry(move.target)) return false;
  if (move.source && holds_dentry(*move.source) && std::ranges::all_of(move.tied_sources, holds_dentry))
    return false;
  // Such a dentry has no version. If its target was written, a client has removed it since.
  return !move.prior_target_header ||
         move.prior_target_header ==
             reads.get_result(get_position_object(metadata_pool, move.target)).omap_header;
}

}  // namespace

uint64_t count_move_log_shards(const job::RecoveryJob& job) {
  return std::min(job.read_plan_summary().value().object_change_count / kObjectChangesPerShard + 1,
                  kMaxShardCount);
}

std::vector<store::ObjectId> list_move_log_shards(const job::RecoveryJob& job) {
  std::vector<store::ObjectId> shards(count_move_log_shards(job));
  for (size_t index = 0; index < shards.size(); ++index)
    shards[index] = get_shard_object(job.get_location(), index);
  return shards;
}

void MoveLogWriter::add_move(const plan::IdentifiedMove& move) {
  store::ObjectId shard = select_shard(location_, shard_count_, move.identity);
  if (request_.object != shard || request_bytes_ >= kMaxBatchBytes) flush_moves();
  request_.object = std::move(shard);
  std::string value = engine::encode_record(move.move);
  request_bytes_ += value.size();
  request_.set_omap.emplace(format_move_key(move.identity), std::move(value));
}

void MoveLogWriter::flush_moves() {
  if (std::exchange(request_bytes_, 0) > 0) store_.write_object(std::exchange(request_, {}));
}

std::optional<DentryPosition> find_move_source(const job::RecoveryJob& job, cephfs::InodeNumber inode) {
  const DentryIdentity identity{inode, ""};
  const store::ReadResult stored = job.get_store().read_object(
      {.object = select_shard(job.get_location(), count_move_log_shards(job), identity),
       .omap_keys = {format_move_key(identity)}});
  if (stored.omap.empty()) return std::nullopt;
  return engine::decode_record<Move>(stored.omap.front().second).value_or(Move{}).source;
}

void for_each_unfinished_move(store::ObjectReader& reader, store::PoolId metadata_pool,
                              const store::ObjectId& shard, const std::function<void(const Move&)>& consume) {
  std::vector<Move> batch;
  size_t batch_bytes = 0;
  const auto flush_batch = [&] {
    tree::ReadBatch reads;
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
