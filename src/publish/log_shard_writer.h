// Stores the entries of a log in the omaps of its shards.
#pragma once

#include <string>
#include <vector>

#include "store/object_store.h"

namespace nsrebuild::publish {

// Each shard has a contiguous range of hashes, so a task writes to few of them.
store::ObjectId select_shard(const std::vector<store::ObjectId>& shards, uint64_t hash);

class LogShardWriter {
 public:
  LogShardWriter(store::ObjectStore& store, std::vector<store::ObjectId> shards)
      : store_(store), shards_(std::move(shards)) {}

  // The entry is stored once flush_entries has returned.
  void add_entry(uint64_t hash, std::string omap_key, std::string value);
  void flush_entries();

 private:
  store::ObjectStore& store_;
  std::vector<store::ObjectId> shards_;
  store::WriteRequest request_;
  size_t request_bytes_ = 0;
};

}  // namespace nsrebuild::publish
