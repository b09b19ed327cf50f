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

// Returns the extents that hold `bytes` of a run, in order. `bytes.length` is not 0.
inline std::vector<RunExtent> map_run_bytes(const JobContext& context, uint64_t object_id,
                                            store::ByteRange bytes) {
  std::vector<RunExtent> extents;
  for (uint64_t offset = bytes.offset, end = offset + bytes.length; offset < end;) {
    const uint64_t index = offset / kRunObjectBytes;
    const uint64_t length = std::min(end, (index + 1) * kRunObjectBytes) - offset;
    extents.push_back({get_run_object(context, object_id), {offset % kRunObjectBytes, length}});
    if (index > 0) extents.back().object.name += fmt::format(".{}", index);
    offset += length;
  }
  return extents;
}

inline std::vector<RunExtent> list_run_objects(const JobContext& context, const RunInfo& run) {
  return map_run_bytes(context, run.object_id, {0, run.get_end_offset()});
}

}  // namespace nsrebuild::engine
