// A thread-safe cache that approximates LRU with two generations of entries.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>
#include <utility>

namespace nsrebuild::mount {

template <class Key, class Value>
class BoundedCache {
 public:
  // Each of the two generations may exceed half of `capacity_bytes` by one entry.
  explicit BoundedCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  std::optional<Value> find_value(const Key& key) {
    const std::lock_guard lock(mutex_);
    if (const auto found = current_.find(key); found != current_.end()) return found->second.value;
    auto previous = previous_.extract(key);
    if (!previous) return std::nullopt;
    std::optional<Value> value = previous.mapped().value;
    insert_locked(key, std::move(previous.mapped()));
    return value;
  }

  // `heap_bytes` is the memory that `key` and `value` own.
  void insert_value(Key key, Value value, size_t heap_bytes = 0) {
    const std::lock_guard lock(mutex_);
    insert_locked(std::move(key), {std::move(value), heap_bytes + 2 * (sizeof(Key) + sizeof(Entry))});
  }

  void erase_value(const Key& key) {
    const std::lock_guard lock(mutex_);
    current_.erase(key);
    previous_.erase(key);
  }

 private:
  struct Entry {
    Value value;
    size_t byte_count = 0;
  };

  void insert_locked(Key key, Entry entry) {
    if (current_bytes_ > capacity_bytes_ / 2) {
      previous_ = std::exchange(current_, {});
      current_bytes_ = 0;
    }
    current_bytes_ += entry.byte_count;
    current_.insert_or_assign(std::move(key), std::move(entry));
  }

  const size_t capacity_bytes_;
  std::mutex mutex_;
  absl::flat_hash_map<Key, Entry> current_;
  absl::flat_hash_map<Key, Entry> previous_;
  size_t current_bytes_ = 0;
};

}  // namespace nsrebuild::mount
