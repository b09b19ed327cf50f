// The keys and values of BlueStore's onodes and omaps, as the tested builds of ceph-osd store them.
// The decoders throw store::StoreError with EIO for any other encoding.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace nsrebuild::osd_class {

constexpr char kOnodeKeySpace[] = "O";
constexpr char kPerPgOmapKeySpace[] = "p";
// They follow the prefix of an object's omap keys.
constexpr char kOmapHeaderTag = '-';
constexpr char kOmapEntryTag = '.';
// Follows a position prefix, and sorts after every key with that prefix.
constexpr char kEndOfPositionTag = '\xff';

std::string encode_onode_position_prefix(int8_t shard, int64_t pool, uint32_t position);
std::string encode_omap_position_prefix(int64_t pool, uint32_t position);
std::string encode_omap_object_prefix(int64_t pool, uint32_t position, uint64_t onode_id);

struct OnodeKey {
  uint32_t position = 0;
  std::string rados_namespace;
  std::string name;
  bool has_locator = false;
  bool is_clone = false;  // An object's clones precede its head.
};

// Returns whether `key` is the onode of an object that RADOS lists, or of its clone. The other keys are those
// of extent maps, rollback generations, the PG's own object and Ceph's internal namespace.
bool decode_listed_key(std::string_view key, OnodeKey& result);

// The views point into the encoded value.
struct Onode {
  enum class OmapFormat : uint8_t { kNone, kPerPg, kOlder };

  uint64_t id = 0;
  OmapFormat omap_format = OmapFormat::kNone;
  std::string_view object_info;
  std::optional<std::string_view> backtrace;
  std::optional<std::string_view> layout;
  std::optional<std::string_view> symlink;
  bool has_loss_marker = false;
};

Onode decode_onode(std::string_view value);

}  // namespace nsrebuild::osd_class
