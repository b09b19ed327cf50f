// Cuts an object's data into writes that every OSD accepts.
#pragma once

#include <string>
#include <vector>

#include "store/hedging.h"

namespace nsrebuild::engine {

// The lowest value of osd_max_write_size is 4 MiB.
constexpr size_t kMaxWriteBytes = 3 << 20;

// Appends the requests that store `data` at `offset` of a new object. They may apply in any order.
void append_data_writes(std::vector<store::WriteRequest>& requests, const store::ObjectId& object,
                        uint64_t offset, std::string data);

struct HedgedData {
  std::vector<store::ObjectId> alternatives;  // New objects.
  std::string data;
};

// Stores the data of each element of `writes` in one of its alternatives, and returns the index of that one.
// The first write is hedged, and the others follow it to the object that has answered.
std::vector<size_t> write_hedged_data(store::ObjectStore& store, std::vector<HedgedData> writes,
                                      store::HedgeOptions options = {});

}  // namespace nsrebuild::engine
