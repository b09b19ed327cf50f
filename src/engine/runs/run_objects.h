// Maps the bytes of a run to objects. Only a run with a very large record has more than one.
#pragma once

#include <vector>

#include "engine/runs/run.h"

namespace nsrebuild::engine {

// Below the default osd_max_object_size, and above the size of every run of earlier releases.
constexpr uint64_t kRunObjectBytes = 96 << 20;

struct RunExtent {
  store::ObjectId object;
  store::ByteRange bytes;  // Within `object`.
};

struct RunObjectId {
  uint64_t id = 0;     // RunInfo::object_id or RunInfo::copy_id.
  uint64_t index = 0;  // Among the objects of the run.
  store::PoolId scratch_pool = kNoPool;
  NSREBUILD_FIELDS(id, index, scratch_pool)
  auto operator<=>(const RunObjectId&) const = default;
};

// Returns the extents that hold `bytes` of a run, in order. `bytes.length` is not 0.
std::vector<RunExtent> map_run_bytes(const JobContext& context, uint64_t object_id, store::ByteRange bytes);
// Without the copy.
std::vector<RunExtent> list_run_objects(const JobContext& context, const RunInfo& run);
// Appends the requests that store `data` at `offset` of a run.
void append_run_writes(std::vector<store::WriteRequest>& requests, const JobContext& context,
                       uint64_t object_id, uint64_t offset, std::string data);

// With the copy.
std::vector<RunObjectId> list_object_ids(const RunInfo& run);
// Objects that cannot be deleted from a scratch pool stay until the job is deleted.
void delete_run_objects(const JobContext& context, std::span<const RunObjectId> object_ids);

}  // namespace nsrebuild::engine
