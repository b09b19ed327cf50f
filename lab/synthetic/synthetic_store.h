// A store whose filesystem pools are computed on demand from a FilesystemImage, and are read-only.
#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <mutex>

#include "lab/damage/filesystem_image.h"
#include "store/forwarding_store.h"

namespace nsrebuild::lab {

// Listing order is a fixed permutation of the objects, spread evenly over the positions. As with RADOS's
// hash, which cannot be inverted, objects that are listed together are unrelated in the tree.
class SyntheticStore : public store::ForwardingStore {
 public:
  // Every pool other than the image's two is in `other_pools`. Both arguments must outlive this store.
  SyntheticStore(const FilesystemImage& image, store::ObjectStore& other_pools);

  // The CPU time that callers' threads have spent computing objects.
  std::chrono::nanoseconds get_generation_time() const { return std::chrono::nanoseconds(generation_ns_); }

  void list_objects(store::PoolId pool, store::HashRange range,
                    const std::function<bool(store::ListPage&)>& consume) override;
  std::vector<store::ReadResult> read_batch(std::span<const store::ReadRequest> requests) override;
  // Throws StoreError with EROFS for an object of the image's pools.
  std::vector<store::WriteResult> write_batch(std::span<const store::WriteRequest> requests) override;

 private:
  bool is_synthetic(store::PoolId pool) const;
  // A slot is a data object, a directory with its objects, or one of extra_metadata_objects_.
  uint64_t count_slots(store::PoolId pool) const;
  void append_slot_objects(store::PoolId pool, uint64_t slot, std::vector<store::ObjectId>& objects) const;
  store::ReadResult read_synthetic(const store::ReadRequest& request);
  ObjectContents take_object(const store::ObjectId& object);
  void cache_dirfrag(const std::string& name, ObjectContents&& dirfrag);

  const FilesystemImage& image_;
  std::vector<store::ObjectId> extra_metadata_objects_;  // System objects and huge directories' dirfrags.
  std::atomic<int64_t> generation_ns_ = 0;

  std::mutex mutex_;
  std::map<std::string, ObjectContents> partly_read_dirfrags_;  // Kept so that the next page is cheap.
  size_t partly_read_entry_count_ = 0;
};

}  // namespace nsrebuild::lab
