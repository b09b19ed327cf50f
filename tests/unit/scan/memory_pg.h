// A PG of a store as the object class or a device reader sees it, and the comparison of two scans.
#pragma once

#include "scan/osd_batch.h"
#include "scan_fixture.h"
#include "store/placement.h"

namespace nsrebuild::scan {

// The attributes of one object in 50 are unreadable.
class MemoryPg : public PgReader, private PgReader::Object {
 public:
  MemoryPg(lab::MemoryStore& store, store::PoolId pool, store::HashRange range)
      : store_(store), pool_(pool), range_(range) {}

  store::PoolId get_pool() override { return pool_; }
  store::HashRange get_range() override { return range_; }

  void list_objects(uint32_t first_position, const std::function<bool(PgReader::Object&)>& consume) override {
    store_.list_objects(pool_, {first_position, range_.last}, [&](store::ListPage& page) {
      return std::all_of(page.objects.begin(), page.objects.end(), [&](const store::ObjectId& object) {
        result_ = store_.read_object(
            {.object = object, .xattrs = true, .omap_header = true, .omap_range = store::OmapRange{}});
        position = store::compute_position(object.rados_namespace, object.name);
        rados_namespace = object.rados_namespace;
        name = object.name;
        return consume(*this);
      });
    });
  }

 private:
  std::optional<ObjectAttributes> read_attributes() override {
    if (position % 50 == 0) return std::nullopt;
    ObjectAttributes attributes{result_.size, result_.mtime_ns};
    attributes.version = result_.version;
    if (result_.xattrs.contains("parent")) attributes.backtrace = result_.xattrs["parent"];
    if (result_.xattrs.contains("layout")) attributes.layout = result_.xattrs["layout"];
    return attributes;
  }

  std::optional<std::string_view> read_omap_header() override { return result_.omap_header; }

  bool read_omap(const std::function<bool(std::string_view, std::string_view)>& consume) override {
    return std::all_of(result_.omap.begin(), result_.omap.end(),
                       [&](const auto& entry) { return consume(entry.first, entry.second); }) &&
           !result_.has_more_omap;
  }

  lab::MemoryStore& store_;
  store::PoolId pool_;
  store::HashRange range_;
  store::ReadResult result_;
};

// The scanner may omit the ancestor claims that others beat, so only the best of each is compared.
inline std::vector<std::pair<InodeNumber, std::string>> normalize_evidence(const ScanResult& result,
                                                                           store::ObjectReader& reader) {
  std::vector<std::pair<InodeNumber, std::string>> records;
  std::map<std::tuple<InodeNumber, InodeNumber, std::string>, std::pair<uint64_t, uint64_t>> best_claims;
  for (const auto& [inode, payload] : result.evidence) {
    auto record = deserialize<evidence::Evidence>(payload);
    if (auto* object = std::get_if<evidence::DataObject>(&record);
        object != nullptr && object->index > 0 && !object->scanned_stat) {
      // Only batches give these. Where they do, they must be those that the planner would read.
      const store::ReadResult stored =
          reader.read_object({.object = {object->pool, object->rados_namespace,
                                         cephfs::format_object_name(inode, object->index)},
                              .truncate_sequence = true});
      object->scanned_stat = {stored.size, stored.mtime_ns, stored.truncate_sequence};
      records.emplace_back(inode, serialize(record));
    } else if (const auto* claim = std::get_if<evidence::AncestorClaim>(&record)) {
      auto& best = best_claims[{inode, claim->parent, claim->name}];
      best = std::max(best, {claim->version, ~claim->descendant});
    } else {
      records.emplace_back(inode, payload);
    }
  }
  for (const auto& [key, best] : best_claims) {
    records.emplace_back(std::get<0>(key), serialize(std::get<1>(key)) + std::get<2>(key) + serialize(best));
  }
  return records;
}

}  // namespace nsrebuild::scan
