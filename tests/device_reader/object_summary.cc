#include "object_summary.h"

#include <xxhash.h>

#include <algorithm>

#include "store/placement.h"

namespace nsrebuild::bluestore {
namespace {

using Xattrs = std::map<std::string, std::string>;

template <class... Fields>
void add_fields(ObjectSummary& summary, const Fields&... fields) {
  std::string bytes;
  (append_serialized(bytes, fields), ...);
  summary.digest = XXH3_64bits_withSeed(bytes.data(), bytes.size(), summary.digest);
}

// `Stat` is store::ReadResult or store::ObjectInfo.
template <class Stat>
void add_head(ObjectSummary& summary, const Stat& stat, const Xattrs& xattrs, std::string_view omap_header) {
  add_fields(summary, stat.size, stat.mtime_ns, stat.truncate_sequence, stat.write_epoch, stat.writer_id,
             xattrs, omap_header);
}

void add_omap_entry(ObjectSummary& summary, std::string_view key, std::string_view value) {
  ++summary.omap_entry_count;
  add_fields(summary, key, value);
}

void add_clone(ObjectSummary& summary, const store::Clone& clone, const Xattrs& xattrs) {
  ++summary.clone_count;
  add_fields(summary, clone.snap_ids, clone.size, xattrs);
}

Xattrs list_xattrs(const Onode& onode) {
  Xattrs xattrs;
  visit_xattrs(onode, [&](std::string_view name, std::string_view value) { xattrs.emplace(name, value); });
  return xattrs;
}

ObjectSummary summarize_results(store::ObjectReader& reader, const store::ObjectId& id,
                                store::ReadResult head, const store::SnapSet& snap_set) {
  ObjectSummary summary{store::compute_position(id.rados_namespace, id.name), id.rados_namespace, id.name,
                        head.version};
  if (head.exists) add_head(summary, head, head.xattrs, head.omap_header);
  while (true) {
    for (const auto& [key, value] : head.omap) add_omap_entry(summary, key, value);
    if (!head.has_more_omap) break;
    head = reader.read_object({.object = id, .omap_range = store::OmapRange{head.omap.back().first}});
  }
  for (const store::Clone& clone : snap_set.clones)
    add_clone(summary, clone,
              reader.read_object({.object = id, .xattrs = true, .snap_id = clone.snap_ids.back()}).xattrs);
  return summary;
}

}  // namespace

std::vector<ObjectSummary> summarize_pool(store::ObjectReader& reader, store::PoolId pool, bool has_omaps) {
  std::vector<ObjectSummary> summaries;
  reader.list_objects(pool, {}, [&](store::ListPage& page) {
    std::vector<store::ReadRequest> requests;
    for (const store::ObjectId& id : page.objects) {
      requests.push_back({.object = id, .xattrs = true, .truncate_sequence = true, .omap_header = has_omaps});
      if (has_omaps) requests.back().omap_range.emplace();
      requests.push_back({.object = id, .snap_set = true});
    }
    std::vector<store::ReadResult> results = reader.read_batch(requests);
    for (size_t index = 0; index < results.size(); index += 2) {
      summaries.push_back(summarize_results(reader, requests[index].object, std::move(results[index]),
                                            results[index + 1].snap_set));
    }
    return true;
  });
  std::ranges::sort(summaries);
  return summaries;
}

std::optional<ObjectSummary> summarize_object(PgCursor& cursor, const ListedObject& object,
                                              const std::function<void()>& on_entry) {
  ObjectSummary summary{object.key.position, object.key.rados_namespace, object.key.name};
  const std::optional<std::string_view> header = cursor.read_omap_header();
  if (!header) return std::nullopt;
  if (!object.info.is_whiteout) {
    summary.user_version = object.info.user_version;
    add_head(summary, object.info, list_xattrs(object.onode), *header);
  }
  const bool is_complete = cursor.read_omap([&](std::string_view key, std::string_view value) {
    add_omap_entry(summary, key, value);
    on_entry();
    return true;
  });
  for (const Clone& clone : object.clones) add_clone(summary, clone.listing, list_xattrs(clone.onode));
  return is_complete ? std::optional(summary) : std::nullopt;
}

}  // namespace nsrebuild::bluestore
