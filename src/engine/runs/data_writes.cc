#include "engine/runs/data_writes.h"

namespace nsrebuild::engine {

void append_data_writes(std::vector<store::WriteRequest>& requests, const store::ObjectId& object,
                        uint64_t offset, std::string data) {
  const auto append_write = [&](uint64_t part_offset, std::string part) {
    requests.push_back({.object = object});
    requests.back().write_data.emplace_back(part_offset, std::move(part));
  };
  if (data.size() <= kMaxWriteBytes) return append_write(offset, std::move(data));
  for (size_t begin = 0; begin < data.size(); begin += kMaxWriteBytes)
    append_write(offset + begin, data.substr(begin, kMaxWriteBytes));
}

// No write truncates its object, because a cancelled one may still apply after another's later parts.
std::vector<size_t> write_hedged_data(store::ObjectStore& store, std::vector<HedgedData> writes,
                                      store::HedgeOptions options) {
  std::vector<std::vector<store::WriteRequest>> first_parts;
  for (auto& [alternatives, data] : writes) {
    std::vector<store::WriteRequest>& requests = first_parts.emplace_back();
    for (const store::ObjectId& object : alternatives)
      append_data_writes(requests, object, 0, data.substr(0, kMaxWriteBytes));
    data.erase(0, kMaxWriteBytes).shrink_to_fit();
  }
  std::vector<size_t> indexes;
  std::vector<store::WriteRequest> later_parts;
  for (const auto& outcome : store::write_first_of(store, std::move(first_parts), options)) {
    auto& [alternatives, data] = writes[indexes.size()];
    indexes.push_back(outcome.index);
    if (!data.empty())
      append_data_writes(later_parts, alternatives[outcome.index], kMaxWriteBytes, std::move(data));
  }
  if (!later_parts.empty()) store.write_batch(later_parts);
  return indexes;
}

}  // namespace nsrebuild::engine
