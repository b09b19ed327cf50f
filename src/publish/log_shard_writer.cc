#include "publish/log_shard_writer.h"

#include <utility>

namespace nsrebuild::publish {
namespace {

constexpr size_t kMaxRequestBytes = 2 << 20;

}  // namespace

store::ObjectId select_shard(const std::vector<store::ObjectId>& shards, uint64_t hash) {
  return shards[((hash >> 32) * shards.size()) >> 32];
}

void LogShardWriter::add_entry(uint64_t hash, std::string omap_key, std::string value) {
  const store::ObjectId shard = select_shard(shards_, hash);
  if (request_.object != shard || request_bytes_ + value.size() > kMaxRequestBytes) flush_entries();
  request_.object = shard;
  request_bytes_ += value.size();
  request_.set_omap.emplace(std::move(omap_key), std::move(value));
}

void LogShardWriter::flush_entries() {
  if (std::exchange(request_bytes_, 0) > 0) store_.write_object(std::exchange(request_, {}));
}

}  // namespace nsrebuild::publish
