#include "store/object_digest.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace nsrebuild::store {

uint64_t hash_bytes(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

ObjectDigest::ObjectDigest(std::string_view name, uint64_t version, uint64_t size)
    : is_first_object_(name.ends_with(".00000000")),
      attribute_hash_(hash_bytes(name, size)),
      omap_hash_(version) {}

void ObjectDigest::add_xattr(std::string_view name, std::string_view value) {
  const bool is_evidence = is_first_object_ && (name == "parent" || name == "layout");
  (is_evidence ? evidence_xattr_hash_ : attribute_hash_) += hash_bytes(value, hash_bytes(name, 0));
}

void ObjectDigest::add_omap_header(std::string_view header) { omap_hash_ = hash_bytes(header, omap_hash_); }

void ObjectDigest::add_omap_entry(std::string_view key, std::string_view value) {
  if (key.empty()) return;  // A read through librados starts after that key.
  omap_hash_ = hash_bytes(value, hash_bytes(key, omap_hash_));
}

}  // namespace nsrebuild::store
