// An entry is an inode and an object index, or kNamedEntryTag, a RADOS namespace and a name. The version
// follows.
#include "scan/manifest.h"

#include <algorithm>

#include "store/placement.h"

namespace nsrebuild::scan {
namespace {

constexpr cephfs::InodeNumber kNamedEntryTag = 0;

}  // namespace

void append_to_manifest(std::string& manifest, std::string_view rados_namespace, std::string_view name,
                        uint64_t version) {
  append_serialized(manifest, std::pair(kNamedEntryTag, std::pair(rados_namespace, name)));
  append_serialized(manifest, version);
}

void append_to_manifest(std::string& manifest, std::string_view rados_namespace, cephfs::ObjectId id,
                        uint64_t version) {
  if (rados_namespace.empty() && id.inode != kNamedEntryTag) {
    return append_serialized(manifest, std::pair(std::pair(id.inode, id.index), version));
  }
  append_to_manifest(manifest, rados_namespace, cephfs::format_object_name(id.inode, id.index), version);
}

std::vector<ManifestEntry> decode_manifest(store::PoolId pool, std::string_view manifest) {
  std::vector<ManifestEntry> entries;
  while (!manifest.empty()) {
    auto& [object, version] = entries.emplace_back(ManifestEntry{{pool}});
    cephfs::ObjectId id;
    consume_serialized(manifest, id.inode);
    if (id.inode == kNamedEntryTag) {
      consume_serialized(manifest, object.rados_namespace);
      consume_serialized(manifest, object.name);
    } else {
      consume_serialized(manifest, id.index);
      object.name = cephfs::format_object_name(id.inode, id.index);
    }
    consume_serialized(manifest, version);
  }
  return entries;
}

// The key of its manifest is the next one. A cursor opens every run in its range, so the range starts small.
bool is_in_manifests(engine::DatasetReader& datasets, std::string_view dataset,
                     const store::ObjectId& object) {
  const uint64_t first_key =
      get_manifest_key(object.pool, store::compute_position(object.rados_namespace, object.name));
  const uint64_t last_key = get_manifest_key(object.pool, UINT32_MAX);
  for (uint64_t width = 1 << 16;; width *= 16) {
    const auto cursor = datasets.open_cursor(dataset, {first_key, std::min(last_key, first_key + width)});
    if (cursor->is_valid()) {
      return std::ranges::count(decode_manifest(object.pool, cursor->get_payload()), object,
                                &ManifestEntry::object) > 0;
    }
    if (first_key + width >= last_key) return false;
  }
}

}  // namespace nsrebuild::scan
