// An in-memory ObjectStore with RADOS's semantics. tests/unit/store/conformance_test.cc runs against both.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "store/object_store.h"

namespace nsrebuild::lab {

struct MemoryObject {
  uint64_t version = 0;
  uint64_t mtime_ns = 0;
  uint32_t truncate_sequence = 0;
  std::string data;
  std::map<std::string, std::string> xattrs;
  std::string omap_header;
  std::map<std::string, std::string> omap;
  bool operator==(const MemoryObject&) const = default;
};

struct MemoryStoreOptions {
  size_t list_page_size = 1024;         // osd_max_pgls
  size_t max_omap_entries = 1024;       // osd_max_omap_entries_per_request
  uint64_t max_write_bytes = 90 << 20;  // osd_max_write_size
};

// Every pool id exists. The default mtime comes from a logical clock, so that runs are reproducible. Watch
// callbacks run on the notifying thread. A copy is a snapshot without the watches; copies share unchanged
// objects.
class MemoryStore : public store::ObjectStore {
 public:
  explicit MemoryStore(MemoryStoreOptions options = {});
  MemoryStore(const MemoryStore& other);
  // Restores the objects of `other`. Keeps this store's watches.
  MemoryStore& operator=(const MemoryStore& other);
  ~MemoryStore() override;

  void list_objects(store::PoolId pool, store::HashRange range,
                    const std::function<bool(store::ListPage&)>& consume) override;
  std::vector<store::ReadResult> read_batch(std::span<const store::ReadRequest> requests) override;
  std::vector<store::WriteResult> write_batch(std::span<const store::WriteRequest> requests) override;
  std::unique_ptr<store::Watch> watch_object(const store::ObjectId& object,
                                             std::function<void(std::string_view)> on_notify) override;
  void notify_watchers(const store::ObjectId& object, std::string_view payload) override;

  // Records a CephFS truncate on an existing object, which only a CephFS client or an MDS can do on RADOS.
  void set_truncate_sequence(const store::ObjectId& object, uint32_t truncate_sequence);

  // See Cluster::query_pg_versions. `pg_count` is at most 256.
  std::vector<uint64_t> get_pg_versions(store::PoolId pool, uint32_t pg_count) const;

  // A deep copy of one pool, for comparisons in tests.
  std::map<store::ObjectId, MemoryObject> dump_pool(store::PoolId pool) const;

 private:
  // Ordered as RADOS lists objects.
  struct Key {
    store::PoolId pool = -1;
    uint32_t position = 0;
    std::string rados_namespace;
    std::string name;
    auto operator<=>(const Key&) const = default;
  };
  struct Contents {
    MemoryStoreOptions options;
    uint64_t last_version = 0;
    // By pool and the first position of each of 256 ranges.
    std::map<std::pair<store::PoolId, uint32_t>, uint64_t> range_versions;
    std::map<Key, std::shared_ptr<MemoryObject>> objects;  // Copied on write while shared with a snapshot.
  };
  class WatchRegistry;

  static Key make_key(const store::ObjectId& object);
  Contents copy_contents() const;
  store::ListPage list_page(store::PoolId pool, store::HashRange range) const;
  store::WriteResult apply_write(const store::WriteRequest& request);

  mutable std::mutex mutex_;
  Contents contents_;
  std::shared_ptr<WatchRegistry> watches_;
};

}  // namespace nsrebuild::lab
