// An entry is an inode and an object index, or kNamedEntryTag, a RADOS namespace and a name.
#include "scan/manifest.h"

namespace nsrebuild::scan {
namespace {

constexpr cephfs::InodeNumber kNamedEntryTag = 0;

}  // namespace

void append_to_manifest(std::string& manifest, std::string_view rados_namespace, std::string_view name) {
  append_serialized(manifest, std::pair(kNamedEntryTag, std::pair(rados_namespace, name)));
}

void append_to_manifest(std::string& manifest, std::string_view rados_namespace, cephfs::ObjectId id) {
  if (rados_namespace.empty() && id.inode != kNamedEntryTag) {
    return append_serialized(manifest, std::pair(id.inode, id.index));
  }
  append_to_manifest(manifest, rados_namespace, cephfs::format_object_name(id.inode, id.index));
}

std::vector<store::ObjectId> decode_manifest(store::PoolId pool, std::string_view manifest) {
  std::vector<store::ObjectId> objects;
  while (!manifest.empty()) {
    store::ObjectId& object = objects.emplace_back(store::ObjectId{pool});
    cephfs::ObjectId id;
    consume_serialized(manifest, id.inode);
    if (id.inode == kNamedEntryTag) {
      consume_serialized(manifest, object.rados_namespace);
      consume_serialized(manifest, object.name);
    } else {
      consume_serialized(manifest, id.index);
      object.name = cephfs::format_object_name(id.inode, id.index);
    }
  }
  return objects;
}

}  // namespace nsrebuild::scan
