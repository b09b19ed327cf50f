// Hashes of one OSD's copy of an object. A device reader and librados give the same values.
#pragma once

#include <cstdint>
#include <string_view>

namespace nsrebuild::store {

uint64_t hash_bytes(std::string_view bytes, uint64_t seed);

class ObjectDigest {
 public:
  ObjectDigest(std::string_view name, uint64_t version, uint64_t size);

  // In any order.
  void add_xattr(std::string_view name, std::string_view value);
  // The header comes first, and the entries are sorted by key.
  void add_omap_header(std::string_view header);
  void add_omap_entry(std::string_view key, std::string_view value);

  uint64_t get_value() const { return attribute_hash_ + evidence_xattr_hash_ + omap_hash_; }
  // Covers only what every scan path reads of a dirfrag: the version, the omap without an empty key, and the
  // xattrs `parent` and `layout` of an object with index 0.
  uint32_t get_checksum() const { return evidence_xattr_hash_ + omap_hash_; }

 private:
  bool is_first_object_;
  uint64_t attribute_hash_;
  uint64_t evidence_xattr_hash_ = 0;
  uint64_t omap_hash_;
};

}  // namespace nsrebuild::store
