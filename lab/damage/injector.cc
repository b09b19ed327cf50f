#include "lab/damage/injector.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <random>

#include "lab/damage/filesystem_image.h"
#include "store/omap_paging.h"

namespace nsrebuild::lab {
namespace {

// Returns the current contents of the objects, or nothing if they are unknown.
using ContentsSource = std::function<std::vector<ObjectContents>(const std::vector<store::ObjectId>&)>;

// Whether `current` may stay. File data is not compared: no recovery changes it.
bool is_equivalent(const ObjectContents& current, const ObjectContents& target, bool is_file_object) {
  if (!current.exists || !target.exists) return current.exists == target.exists;
  return current.size == target.size && current.mtime_ns == target.mtime_ns &&
         current.xattrs == target.xattrs &&
         (is_file_object || (current.data == target.data && current.omap_header == target.omap_header &&
                             current.omap == target.omap));
}

store::WriteRequest make_write_request(store::ObjectId id, ObjectContents target, bool is_file_object) {
  store::WriteRequest request{.object = std::move(id), .remove = !target.exists};
  if (request.remove) return request;
  if (target.size > target.data.size()) request.truncate_size = target.size;
  request.replace_data = std::move(target.data);
  request.set_xattrs = std::move(target.xattrs);
  request.mtime_ns = target.mtime_ns;
  request.clear_omap = !is_file_object;
  if (!target.omap_header.empty()) request.omap_header = std::move(target.omap_header);
  for (auto& entry : target.omap) request.set_omap.insert(request.set_omap.end(), std::move(entry));
  return request;
}

// Makes the store equal to an image.
class Synchronizer {
 public:
  Synchronizer(store::ObjectStore& store, const FilesystemImage& image, const Shard& shard)
      : store_(store), image_(image), shard_(shard) {}

  // Removes the objects that the image does not contain.
  void remove_other_objects() {
    const NamespaceParameters& parameters = image_.get_tree().get_parameters();
    const uint64_t slice_count = uint64_t{shard_.count} * shard_.thread_count;
    run_shard(shard_, slice_count, [&](uint64_t slice) {
      const store::HashRange range{static_cast<uint32_t>((slice << 32) / slice_count),
                                   static_cast<uint32_t>(((slice + 1) << 32) / slice_count - 1)};
      for (const store::PoolId pool : {parameters.metadata_pool, parameters.data_pool}) {
        store_.list_objects(pool, range, [&](store::ListPage& page) {
          std::vector<store::WriteRequest> requests;
          for (store::ObjectId& object : page.objects) {
            if (!image_.contains_object(object))
              requests.push_back({.object = std::move(object), .remove = true});
          }
          write_requests(requests);
          return true;
        });
      }
    });
  }

  // Writes the objects of the image that differ from `get_current`.
  void write_objects(const ContentsSource& get_current) {
    const std::vector<store::ObjectId> system_objects = image_.list_system_objects();
    run_shard(shard_, system_objects.size(),
              [&](uint64_t index) { write_batch({system_objects[index]}, get_current); });
    std::mutex mutex;
    std::vector<store::ObjectId> collected;
    run_work_units(image_.get_tree(), shard_, [&](const WorkUnit& unit) {
      std::vector<store::ObjectId> objects = image_.list_unit_objects(unit);
      if (!shard_.find_primary_osd) return write_batch(objects, get_current);
      const std::lock_guard lock(mutex);
      std::move(objects.begin(), objects.end(), std::back_inserter(collected));
      if (collected.size() >= kMaxCollectedObjectCount)
        write_by_osd(std::exchange(collected, {}), get_current);
    });
    write_by_osd(std::move(collected), get_current);
  }

  WriteCounts get_counts() const { return {written_count_, removed_count_}; }

 private:
  static constexpr size_t kMaxCollectedObjectCount = 1 << 19;
  static constexpr size_t kBurstObjectCount = 256;

  // Each shard has its own order of bursts, so that the shards do not meet at one OSD.
  void write_by_osd(std::vector<store::ObjectId> objects, const ContentsSource& get_current) {
    std::map<int32_t, std::vector<store::ObjectId>> by_osd;
    std::vector<std::vector<store::ObjectId>> bursts;
    for (store::ObjectId& object : objects) {
      std::vector<store::ObjectId>& burst = by_osd[shard_.find_primary_osd(object)];
      burst.push_back(std::move(object));
      if (burst.size() == kBurstObjectCount) bursts.push_back(std::exchange(burst, {}));
    }
    for (auto& [osd, burst] : by_osd) bursts.push_back(std::move(burst));
    std::shuffle(bursts.begin(), bursts.end(), std::mt19937(shard_.index));
    run_shard({.thread_count = shard_.thread_count}, bursts.size(),
              [&](uint64_t index) { write_batch(bursts[index], get_current); });
  }

  void write_batch(const std::vector<store::ObjectId>& objects, const ContentsSource& get_current) {
    const std::vector<ObjectContents> current = get_current(objects);
    std::vector<store::WriteRequest> requests;
    for (size_t index = 0; index < objects.size(); ++index) {
      const bool is_file_object = objects[index].pool == image_.get_tree().get_parameters().data_pool;
      ObjectContents target = image_.build_object(objects[index]);
      if (current.empty() ? !target.exists : is_equivalent(current[index], target, is_file_object)) continue;
      store::WriteRequest& request =
          requests.emplace_back(make_write_request(objects[index], std::move(target), is_file_object));
      if (current.empty() || request.remove) continue;
      for (const auto& xattr : current[index].xattrs) {
        if (!request.set_xattrs.contains(xattr.first)) request.remove_xattrs.push_back(xattr.first);
      }
    }
    write_requests(requests);
  }

  void write_requests(const std::vector<store::WriteRequest>& requests) {
    store_.write_batch(requests);
    for (const store::WriteRequest& request : requests) ++(request.remove ? removed_count_ : written_count_);
  }

  store::ObjectStore& store_;
  const FilesystemImage& image_;
  Shard shard_;
  std::atomic<uint64_t> written_count_ = 0;
  std::atomic<uint64_t> removed_count_ = 0;
};

}  // namespace

WriteCounts write_filesystem(store::ObjectStore& store, const NamespaceParameters& parameters,
                             const DamageParameters& damage, const Shard& shard) {
  const FilesystemImage image(parameters, damage);
  Synchronizer synchronizer(store, image, shard);
  synchronizer.remove_other_objects();
  synchronizer.write_objects([](const auto&) { return std::vector<ObjectContents>(); });
  return synchronizer.get_counts();
}

WriteCounts inject_damage(store::ObjectStore& store, const NamespaceParameters& parameters,
                          const DamageParameters& damage, const Shard& shard) {
  const FilesystemImage healthy_image(parameters);
  const FilesystemImage image(parameters, damage);
  Synchronizer synchronizer(store, image, shard);
  synchronizer.write_objects([&](const std::vector<store::ObjectId>& objects) {
    std::vector<ObjectContents> contents;
    contents.reserve(objects.size());
    for (const store::ObjectId& object : objects) contents.push_back(healthy_image.build_object(object));
    return contents;
  });
  return synchronizer.get_counts();
}

WriteCounts restore_damage(store::ObjectStore& store, const NamespaceParameters& parameters,
                           const DamageParameters& damage, const Shard& shard) {
  const FilesystemImage image(parameters, damage);
  Synchronizer synchronizer(store, image, shard);
  synchronizer.remove_other_objects();
  synchronizer.write_objects([&](const std::vector<store::ObjectId>& objects) {
    std::vector<store::ReadRequest> requests;
    for (const store::ObjectId& object : objects) {
      store::ReadRequest& request =
          requests.emplace_back(store::ReadRequest{.object = object, .xattrs = true});
      if (object.pool != parameters.metadata_pool) continue;
      request.data.emplace();
      request.omap_header = true;
      request.omap_range.emplace();
    }
    return store::read_all_pages(store, requests);
  });
  return synchronizer.get_counts();
}

}  // namespace nsrebuild::lab
