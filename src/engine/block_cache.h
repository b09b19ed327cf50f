// A least-recently-used cache of decoded blocks and indexes. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>

#include "engine/run.h"

namespace nsrebuild::engine {

class BlockCache {
 public:
  using Key = std::pair<RunId, uint32_t>;  // A run, and a byte offset in its object.
  // One of the pointers is set.
  struct Value {
    std::shared_ptr<const std::string> block;
    std::shared_ptr<const std::vector<BlockInfo>> index;
  };

  explicit BlockCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  Value find_value(Key key) {
    const auto found = entries_by_key_.find(key);
    if (found == entries_by_key_.end()) return {};
    entries_.splice(entries_.begin(), entries_, found->second);
    return found->second->second;
  }

  void insert_value(Key key, const Value& value) {
    if (get_value_bytes(value) > capacity_bytes_ || entries_by_key_.contains(key)) return;
    entries_.emplace_front(key, value);
    entries_by_key_[key] = entries_.begin();
    for (size_bytes_ += get_value_bytes(value); size_bytes_ > capacity_bytes_; entries_.pop_back()) {
      size_bytes_ -= get_value_bytes(entries_.back().second);
      entries_by_key_.erase(entries_.back().first);
    }
  }

 private:
  static constexpr size_t kEntryOverheadBytes = 192;

  static size_t get_value_bytes(const Value& value) {
    return kEntryOverheadBytes +
           (value.block ? value.block->size() : value.index->capacity() * sizeof(BlockInfo));
  }

  const uint64_t capacity_bytes_;
  uint64_t size_bytes_ = 0;
  std::list<std::pair<Key, Value>> entries_;  // Most recently used first.
  absl::flat_hash_map<Key, decltype(entries_)::iterator> entries_by_key_;
};

}  // namespace nsrebuild::engine
