// An entry is an inode and an object index, or kNamedEntryTag, a RADOS namespace and a name. The hash of the
// mtime follows.
#include "scan/manifest.h"

namespace nsrebuild::scan {
namespace {

constexpr cephfs::InodeNumber kNamedEntryTag = 0;

// The modulus is the largest prime that a varint of 4 bytes holds.
uint32_t hash_mtime(std::optional<uint64_t> mtime_ns) {
  constexpr uint32_t kModulus = 268'435'399;
  return mtime_ns ? 1 + *mtime_ns % kModulus : 0;
}

}  // namespace

bool ManifestEntry::matches_mtime(uint64_t mtime_ns) const {
  return mtime_hash == 0 || mtime_hash == hash_mtime(mtime_ns);
}

void append_to_manifest(std::string& manifest, std::string_view rados_namespace, std::string_view name,
                        std::optional<uint64_t> mtime_ns) {
  append_serialized(manifest, std::pair(kNamedEntryTag, std::pair(rados_namespace, name)));
  append_serialized(manifest, hash_mtime(mtime_ns));
}

void append_to_manifest(std::string& manifest, std::string_view rados_namespace, cephfs::ObjectId id,
                        std::optional<uint64_t> mtime_ns) {
  if (rados_namespace.empty() && id.inode != kNamedEntryTag) {
    return append_serialized(manifest, std::pair(std::pair(id.inode, id.index), hash_mtime(mtime_ns)));
  }
  append_to_manifest(manifest, rados_namespace, cephfs::format_object_name(id.inode, id.index), mtime_ns);
}

std::vector<ManifestEntry> decode_manifest(store::PoolId pool, std::string_view manifest) {
  std::vector<ManifestEntry> entries;
  while (!manifest.empty()) {
    auto& [object, mtime_hash] = entries.emplace_back(ManifestEntry{{pool}});
    cephfs::ObjectId id;
    consume_serialized(manifest, id.inode);
    if (id.inode == kNamedEntryTag) {
      consume_serialized(manifest, object.rados_namespace);
      consume_serialized(manifest, object.name);
    } else {
      consume_serialized(manifest, id.index);
      object.name = cephfs::format_object_name(id.inode, id.index);
    }
    consume_serialized(manifest, mtime_hash);
  }
  return entries;
}

}  // namespace nsrebuild::scan
