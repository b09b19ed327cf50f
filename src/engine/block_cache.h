// A least-recently-used cache of decoded blocks and indexes. Every lookup in a run needs its index, so blocks
// are evicted first. Not thread-safe.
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
    Entries& entries = select_entries(found->second->second);
    entries.splice(entries.begin(), entries, found->second);
    return found->second->second;
  }

  void insert_value(Key key, const Value& value) {
    if (get_value_bytes(value) > capacity_bytes_ || entries_by_key_.contains(key)) return;
    Entries& entries = select_entries(value);
    entries_by_key_[key] = entries.emplace(entries.begin(), key, value);
    for (size_bytes_ += get_value_bytes(value); size_bytes_ > capacity_bytes_;) {
      Entries& evicted = blocks_.empty() ? indexes_ : blocks_;
      size_bytes_ -= get_value_bytes(evicted.back().second);
      entries_by_key_.erase(evicted.back().first);
      evicted.pop_back();
    }
  }

 private:
  using Entries = std::list<std::pair<Key, Value>>;  // Most recently used first.

  static constexpr size_t kEntryOverheadBytes = 192;

  static size_t get_value_bytes(const Value& value) {
    return kEntryOverheadBytes +
           (value.block ? value.block->size() : value.index->capacity() * sizeof(BlockInfo));
  }

  Entries& select_entries(const Value& value) { return value.block ? blocks_ : indexes_; }

  const uint64_t capacity_bytes_;
  uint64_t size_bytes_ = 0;
  Entries blocks_;
  Entries indexes_;
  absl::flat_hash_map<Key, Entries::iterator> entries_by_key_;
};

}  // namespace nsrebuild::engine
