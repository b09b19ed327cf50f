// Sequential reads of the OSD's RocksDB, with read-ahead.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace nsrebuild::osd_class {

// Byte offsets of members of RocksDBStore.
struct RocksDbLayout {
  size_t database;         // db
  size_t column_families;  // cf_handles
  size_t default_family;   // default_cf
};

// Returns whether every symbol was found. Must succeed before a cursor is created.
bool bind_rocksdb_symbols();

// The keys of one BlueStore key space in ascending order, merged from its column families. Every method that
// reads throws store::StoreError if RocksDB reports an error.
class RocksDbCursor {
 public:
  // `key_value_store` is a KeyValueDB. The cursor ends before `end_key`.
  RocksDbCursor(void* key_value_store, const RocksDbLayout& layout, const std::string& key_space,
                std::string_view end_key);
  RocksDbCursor(const RocksDbCursor&) = delete;
  RocksDbCursor& operator=(const RocksDbCursor&) = delete;

  // Moves to the first key that is not less than `key`.
  void seek_key(std::string_view key);
  void advance();
  bool is_valid() const { return current_ != nullptr; }
  // The views are valid until the cursor moves.
  std::string_view get_key() const { return current_->key.substr(key_prefix_.size()); }
  std::string_view get_value() const;

  // rocksdb::Slice
  struct Slice {
    const char* data;
    size_t size;
  };

 private:
  struct Shard {
    std::unique_ptr<void, void (*)(void*)> iterator;
    std::string_view key;  // Empty at the end.
  };

  static void load_key(Shard& shard);
  void select_lowest_key();

  std::string key_prefix_;  // Empty unless the key space is in the default column family.
  std::string end_key_;
  Slice end_slice_{};  // The iterators point to it.
  std::vector<Shard> shards_;
  Shard* current_ = nullptr;
};

}  // namespace nsrebuild::osd_class
