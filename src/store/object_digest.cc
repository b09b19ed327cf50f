#include "store/object_digest.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/serialize.h"

namespace nsrebuild::store {

ObjectDigest::ObjectDigest(std::string_view name, uint64_t version, uint64_t size) {
  add_entry(name, serialize(std::pair(version, size)));
}

void ObjectDigest::add_bytes(std::string_view bytes) {
  value_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), value_);
}

void ObjectDigest::add_entry(std::string_view name, std::string_view value) {
  add_bytes(name);
  add_bytes(value);
}

}  // namespace nsrebuild::store
