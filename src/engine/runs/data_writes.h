// Cuts an object's data into writes that every OSD accepts.
#pragma once

#include <string>
#include <vector>

#include "store/object_store.h"

namespace nsrebuild::engine {

// The lowest value of osd_max_write_size is 4 MiB.
constexpr size_t kMaxWriteBytes = 3 << 20;

// Appends the requests that store `data` at `offset` of a new object. They may apply in any order.
inline void append_data_writes(std::vector<store::WriteRequest>& requests, const store::ObjectId& object,
                               uint64_t offset, std::string data) {
  const auto append_write = [&](uint64_t part_offset, std::string part) {
    requests.push_back({.object = object});
    requests.back().write_data.emplace_back(part_offset, std::move(part));
  };
  if (data.size() <= kMaxWriteBytes) return append_write(offset, std::move(data));
  for (size_t begin = 0; begin < data.size(); begin += kMaxWriteBytes)
    append_write(offset + begin, data.substr(begin, kMaxWriteBytes));
}

}  // namespace nsrebuild::engine
