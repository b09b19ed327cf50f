#include "osd_class/rocksdb_cursor.h"

#include <cerrno>
#include <unordered_map>

#include "osd_class/osd_symbols.h"
#include "store/object_store.h"

namespace nsrebuild::osd_class {
namespace {

// Without it each 4 KiB block is one disk read. A batch consumes about this much of each column family.
constexpr size_t kReadAheadBytes = 256 << 10;

using Slice = RocksDbCursor::Slice;

// rocksdb::ReadOptions
struct ReadOptions {
  const void* snapshot;
  const Slice* lower_bound;
  const Slice* upper_bound;
  size_t readahead_size;
  char other_members[72];
};

// rocksdb::Status
struct Status {
  uint8_t code;
  std::unique_ptr<const char[]> message;
};

// RocksDBStore::prefix_shards
struct ColumnFamilies {
  uint32_t hashed_key_range[2];
  std::vector<void*> handles;
};
static_assert(sizeof(ReadOptions) == 104 && sizeof(Status) == 16 && sizeof(ColumnFamilies) == 32);

// The first parameter is `this`.
struct RocksDbFunctions {
  void (*construct_read_options)(ReadOptions*);
  void* (*create_iterator)(void* database, const ReadOptions&, void* column_family);
  void (*delete_iterator)(void* iterator);
  void (*seek_key)(void* iterator, const Slice&);
  void (*advance)(void* iterator);
  bool (*is_valid)(void* iterator);
  Slice (*get_key)(void* iterator);
  Slice (*get_value)(void* iterator);
  Status (*get_status)(void* iterator);
  const std::type_info* store_type;
  const std::type_info* database_type;
  const std::type_info* iterator_type;
};

// Set once, before the class is registered.
RocksDbFunctions rocksdb;

std::string_view get_view(Slice slice) { return {slice.data, slice.size}; }

void require_type(void* object, const std::type_info* type) {
  if (!has_type(object, type))
    throw store::StoreError(std::string("an object of the OSD is not a ") + type->name(), EOPNOTSUPP);
}

}  // namespace

bool bind_rocksdb_symbols() {
  return bind_symbol(rocksdb.construct_read_options, "_ZN7rocksdb11ReadOptionsC1Ev") &&
         bind_symbol(rocksdb.create_iterator,
                     "_ZN7rocksdb6DBImpl11NewIteratorERKNS_11ReadOptionsEPNS_18ColumnFamilyHandleE") &&
         bind_symbol(rocksdb.delete_iterator, "_ZN7rocksdb18ArenaWrappedDBIterD0Ev") &&
         bind_symbol(rocksdb.seek_key, "_ZN7rocksdb18ArenaWrappedDBIter4SeekERKNS_5SliceE") &&
         bind_symbol(rocksdb.advance, "_ZN7rocksdb18ArenaWrappedDBIter4NextEv") &&
         bind_symbol(rocksdb.is_valid, "_ZNK7rocksdb18ArenaWrappedDBIter5ValidEv") &&
         bind_symbol(rocksdb.get_key, "_ZNK7rocksdb18ArenaWrappedDBIter3keyEv") &&
         bind_symbol(rocksdb.get_value, "_ZNK7rocksdb18ArenaWrappedDBIter5valueEv") &&
         bind_symbol(rocksdb.get_status, "_ZNK7rocksdb18ArenaWrappedDBIter6statusEv") &&
         bind_symbol(rocksdb.store_type, "_ZTI12RocksDBStore") &&
         bind_symbol(rocksdb.database_type, "_ZTIN7rocksdb6DBImplE") &&
         bind_symbol(rocksdb.iterator_type, "_ZTIN7rocksdb18ArenaWrappedDBIterE");
}

RocksDbCursor::RocksDbCursor(void* key_value_store, const RocksDbLayout& layout, const std::string& key_space,
                             std::string_view end_key) {
  require_type(key_value_store, rocksdb.store_type);
  void* database = get_member<void*>(key_value_store, layout.database);
  require_type(database, rocksdb.database_type);
  const auto& families =
      get_member<std::unordered_map<std::string, ColumnFamilies>>(key_value_store, layout.column_families);
  std::vector<void*> handles{get_member<void*>(key_value_store, layout.default_family)};
  if (const auto found = families.find(key_space); found != families.end()) {
    handles = found->second.handles;
  } else {
    key_prefix_ = key_space + '\0';
  }
  end_key_ = key_prefix_ + std::string(end_key);
  end_slice_ = {end_key_.data(), end_key_.size()};
  ReadOptions options{};
  rocksdb.construct_read_options(&options);
  options.upper_bound = &end_slice_;
  options.readahead_size = kReadAheadBytes;
  for (void* handle : handles) {
    void* iterator = rocksdb.create_iterator(database, options, handle);
    require_type(iterator, rocksdb.iterator_type);
    shards_.push_back({{iterator, rocksdb.delete_iterator}, {}});
  }
}

void RocksDbCursor::seek_key(std::string_view key) {
  const std::string stored_key = key_prefix_ + std::string(key);
  for (Shard& shard : shards_) {
    rocksdb.seek_key(shard.iterator.get(), {stored_key.data(), stored_key.size()});
    load_key(shard);
  }
  select_lowest_key();
}

void RocksDbCursor::advance() {
  rocksdb.advance(current_->iterator.get());
  load_key(*current_);
  select_lowest_key();
}

std::string_view RocksDbCursor::get_value() const {
  return get_view(rocksdb.get_value(current_->iterator.get()));
}

void RocksDbCursor::load_key(Shard& shard) {
  void* iterator = shard.iterator.get();
  shard.key = rocksdb.is_valid(iterator) ? get_view(rocksdb.get_key(iterator)) : std::string_view();
  if (shard.key.empty() && rocksdb.get_status(iterator).code != 0)
    throw store::StoreError("a RocksDB iterator failed", EIO);
}

void RocksDbCursor::select_lowest_key() {
  current_ = nullptr;
  for (Shard& shard : shards_) {
    if (!shard.key.empty() && (current_ == nullptr || shard.key < current_->key)) current_ = &shard;
  }
}

}  // namespace nsrebuild::osd_class
