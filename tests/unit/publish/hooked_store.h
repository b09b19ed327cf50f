// A view of a MemoryStore that calls a hook around each request, to pause or fail its process there.
#pragma once

#include <functional>
#include <map>

#include "lab/memory/memory_store.h"
#include "store/forwarding_store.h"

namespace nsrebuild::testing {

class HookedStore : public store::ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;

  std::vector<store::ReadResult> read_batch(std::span<const store::ReadRequest> requests) override {
    for (const store::ReadRequest& request : requests) before_read(request);
    return get_target().read_batch(requests);
  }
  std::vector<store::WriteResult> write_batch(std::span<const store::WriteRequest> requests) override {
    std::vector<store::WriteResult> results;
    for (const store::WriteRequest& request : requests) {
      before_write(request);
      results.push_back(get_target().write_object(request));
      after_write(request);
    }
    return results;
  }

  std::function<void(const store::ReadRequest&)> before_read = [](const auto&) {};
  std::function<void(const store::WriteRequest&)> before_write = [](const auto&) {};
  std::function<void(const store::WriteRequest&)> after_write = [](const auto&) {};
};

using PoolContents = std::map<store::ObjectId, lab::MemoryObject>;

// Returns the objects of `pools` with their mtimes, but without their versions.
inline PoolContents dump_contents(const lab::MemoryStore& store, std::initializer_list<store::PoolId> pools) {
  PoolContents contents;
  for (const store::PoolId pool : pools) contents.merge(store.dump_pool(pool));
  for (auto& [id, object] : contents) object.version = 0;
  return contents;
}

}  // namespace nsrebuild::testing
