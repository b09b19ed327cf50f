// A least-recently-used cache of blocks and indexes. Every lookup in a run needs its index, so blocks are
// evicted first. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <mutex>

#include "engine/runs/run.h"

namespace nsrebuild::engine {

// What a reader adds to a cache, besides indexes.
enum class CacheUse { kFindOnly, kAddStoredBlocks, kAddDecodedBlocks };

class BlockCache {
 public:
  using Key = std::pair<RunId, uint32_t>;  // A run, and a byte offset in its object.
  // One of the pointers is set.
  struct Value {
    std::shared_ptr<const std::string> block;  // Decoded.
    std::shared_ptr<const std::string> stored_block;
    std::shared_ptr<const std::vector<BlockInfo>> index;
  };

  explicit BlockCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  uint64_t get_capacity_bytes() const { return capacity_bytes_; }

  Value find_value(Key key) {
    if (capacity_bytes_ == 0) return {};
    const std::lock_guard lock(mutex_);
    const auto found = entries_by_key_.find(key);
    if (found == entries_by_key_.end()) return {};
    Entries& entries = select_entries(found->second->second);
    entries.splice(entries.begin(), entries, found->second);
    return found->second->second;
  }

  // Replaces the value that `key` has.
  void insert_value(Key key, const Value& value) {
    if (get_value_bytes(value) > capacity_bytes_) return;
    const std::lock_guard lock(mutex_);
    if (const auto found = entries_by_key_.find(key); found != entries_by_key_.end())
      erase_entry(found->second);
    Entries& entries = select_entries(value);
    entries_by_key_[key] = entries.emplace(entries.begin(), key, value);
    size_bytes_ += get_value_bytes(value);
    while (size_bytes_ > capacity_bytes_)
      erase_entry(std::prev((blocks_.empty() ? indexes_ : blocks_).end()));
  }

 private:
  using Entries = std::list<std::pair<Key, Value>>;  // Most recently used first.

  static constexpr size_t kEntryOverheadBytes = 192;

  static size_t get_value_bytes(const Value& value) {
    if (value.index) return kEntryOverheadBytes + value.index->capacity() * sizeof(BlockInfo);
    return kEntryOverheadBytes + (value.block ? value.block : value.stored_block)->size();
  }

  Entries& select_entries(const Value& value) { return value.index ? indexes_ : blocks_; }

  void erase_entry(Entries::iterator entry) {
    size_bytes_ -= get_value_bytes(entry->second);
    entries_by_key_.erase(entry->first);
    select_entries(entry->second).erase(entry);
  }

  const uint64_t capacity_bytes_;
  std::mutex mutex_;
  uint64_t size_bytes_ = 0;
  Entries blocks_;
  Entries indexes_;
  absl::flat_hash_map<Key, Entries::iterator> entries_by_key_;
};

}  // namespace nsrebuild::engine
