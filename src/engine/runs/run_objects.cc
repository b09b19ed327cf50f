#include "engine/runs/run_objects.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "engine/runs/data_writes.h"

namespace nsrebuild::engine {
namespace {

store::ObjectId get_indexed_object(const JobContext& context, RunObjectId object_id) {
  store::ObjectId object = get_run_object(context, object_id.id);
  if (object_id.index > 0) object.name += fmt::format(".{}", object_id.index);
  return object;
}

void remove_objects(const JobContext& context, std::span<const RunObjectId> object_ids) {
  constexpr size_t kMaxBatchSize = 4096;
  std::vector<store::WriteRequest> removals;
  for (const RunObjectId& id : object_ids) {
    removals.push_back({.object = get_indexed_object(context, id), .remove = true});
    if (removals.size() == kMaxBatchSize || &id == &object_ids.back())
      context.store.write_batch(std::exchange(removals, {}));
  }
}

}  // namespace

std::vector<RunExtent> map_run_bytes(const JobContext& context, uint64_t object_id, store::ByteRange bytes) {
  std::vector<RunExtent> extents;
  for (uint64_t offset = bytes.offset, end = offset + bytes.length; offset < end;) {
    const uint64_t index = offset / kRunObjectBytes;
    const uint64_t length = std::min(end, (index + 1) * kRunObjectBytes) - offset;
    extents.push_back({get_indexed_object(context, {object_id, index}), {offset % kRunObjectBytes, length}});
    offset += length;
  }
  return extents;
}

std::vector<RunExtent> list_run_objects(const JobContext& context, const RunInfo& run) {
  return map_run_bytes(context.replace_pool(run.scratch_pool), run.object_id, {0, run.get_end_offset()});
}

void append_run_writes(std::vector<store::WriteRequest>& requests, const JobContext& context,
                       uint64_t object_id, uint64_t offset, std::string data) {
  for (const RunExtent& extent : map_run_bytes(context, object_id, {offset, data.size()})) {
    std::string rest = data.substr(extent.bytes.length);
    data.resize(extent.bytes.length);
    append_data_writes(requests, extent.object, extent.bytes.offset, std::exchange(data, std::move(rest)));
  }
}

std::vector<RunObjectId> list_object_ids(const RunInfo& run) {
  std::vector<RunObjectId> ids;
  for (uint64_t index = 0; index * kRunObjectBytes < run.get_end_offset(); ++index)
    ids.push_back({run.object_id, index, run.scratch_pool});
  if (run.copy_id != 0) ids.push_back({run.copy_id, 0, run.scratch_pool});
  return ids;
}

void delete_run_objects(const JobContext& context, std::span<const RunObjectId> object_ids) {
  std::map<store::PoolId, std::vector<RunObjectId>> ids_by_pool;
  for (const RunObjectId& id : object_ids) ids_by_pool[id.scratch_pool].push_back(id);
  for (const auto& [scratch_pool, ids] : ids_by_pool) {
    try {
      remove_objects(context.replace_pool(scratch_pool), ids);
    } catch (const store::StoreError& error) {
      if (scratch_pool == kNoPool) throw;
      spdlog::debug("cannot delete runs from the scratch pool: {}", error.what());
    }
  }
}

}  // namespace nsrebuild::engine
