// A hash of one OSD's copy of an object. A device reader and librados give the same value.
#pragma once

#include <cstdint>
#include <string_view>

namespace nsrebuild::store {

// Add the xattrs, the omap header and the omap entries, in this order and each sorted by name.
class ObjectDigest {
 public:
  ObjectDigest(std::string_view name, uint64_t version, uint64_t size);

  void add_bytes(std::string_view bytes);
  void add_entry(std::string_view name, std::string_view value);
  uint64_t get_value() const { return value_; }

 private:
  uint64_t value_ = 0;
};

}  // namespace nsrebuild::store
