#include "osd_class/bluestore_format.h"

#include <boost/algorithm/hex.hpp>
#include <boost/endian/conversion.hpp>
#include <cerrno>

#include "evidence/records.h"
#include "scan/object_visitor.h"
#include "store/object_store.h"

namespace nsrebuild::osd_class {
namespace {

using boost::endian::order;

constexpr uint64_t kHeadSnapId = 0xfffffffffffffffe;
constexpr uint64_t kNoGeneration = UINT64_MAX;
constexpr std::string_view kInternalNamespace = ".ceph-internal";

void require_encoding(bool is_valid) {
  if (!is_valid) throw store::StoreError("an onode has an unknown encoding", EIO);
}

template <class Integer>
void append_big_endian(std::string& bytes, Integer value) {
  boost::endian::native_to_big_inplace(value);
  bytes.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

std::string_view consume_bytes(std::string_view& bytes, size_t count) {
  require_encoding(count <= bytes.size());
  const std::string_view consumed = bytes.substr(0, count);
  bytes.remove_prefix(count);
  return consumed;
}

template <class Integer, order kOrder = order::little>
Integer consume_integer(std::string_view& bytes) {
  return boost::endian::endian_load<Integer, sizeof(Integer), kOrder>(
      reinterpret_cast<const unsigned char*>(consume_bytes(bytes, sizeof(Integer)).data()));
}

uint64_t consume_varint(std::string_view& bytes) {
  uint64_t value = 0;
  for (int shift = 0;; shift += 7) {
    require_encoding(shift < 64);
    const auto byte = consume_integer<uint8_t>(bytes);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
}

std::string_view consume_string(std::string_view& bytes) {
  return consume_bytes(bytes, consume_integer<uint32_t>(bytes));
}

// '!' ends the string. '#' and '~' precede the two hexadecimal digits of a byte.
void consume_escaped_string(std::string_view& bytes, std::string& text) {
  text.clear();
  for (char byte = consume_integer<char>(bytes); byte != '!'; byte = consume_integer<char>(bytes)) {
    if (byte == '#' || byte == '~') boost::algorithm::unhex(consume_bytes(bytes, 2), &byte);
    text.push_back(byte);
  }
}

}  // namespace

std::string encode_onode_position_prefix(int8_t shard, int64_t pool, uint32_t position) {
  // Signed numbers are stored with the sign bit inverted.
  std::string prefix(1, static_cast<char>(shard ^ INT8_MIN));
  return prefix + encode_omap_position_prefix(pool ^ INT64_MIN, position);
}

std::string encode_omap_position_prefix(int64_t pool, uint32_t position) {
  std::string prefix;
  append_big_endian(prefix, pool);
  append_big_endian(prefix, position);
  return prefix;
}

std::string encode_omap_object_prefix(int64_t pool, uint32_t position, uint64_t onode_id) {
  std::string prefix = encode_omap_position_prefix(pool, position);
  append_big_endian(prefix, onode_id);
  return prefix;
}

bool decode_listed_key(std::string_view key, OnodeKey& result) {
  if (key.ends_with('x')) return false;                  // A shard of an extent map.
  consume_bytes(key, sizeof(int8_t) + sizeof(int64_t));  // shard, pool
  result.position = consume_integer<uint32_t, order::big>(key);
  consume_escaped_string(key, result.rados_namespace);
  consume_escaped_string(key, result.name);
  // Unless '=' follows, that string was a locator key.
  result.has_locator = consume_integer<char>(key) != '=';
  if (result.has_locator) consume_escaped_string(key, result.name);
  const auto snap_id = consume_integer<uint64_t, order::big>(key);
  const auto generation = consume_integer<uint64_t, order::big>(key);
  require_encoding(key == "o");
  result.is_clone = snap_id != kHeadSnapId;
  return generation == kNoGeneration && !result.name.empty() && result.rados_namespace != kInternalNamespace;
}

Onode decode_onode(std::string_view value) {
  constexpr uint8_t kHasOmap = 1;
  constexpr uint8_t kPerPgOmap = 8;
  consume_integer<uint8_t>(value);                         // version
  require_encoding(consume_integer<uint8_t>(value) == 1);  // oldest compatible version
  std::string_view payload = consume_string(value);
  Onode onode{.id = consume_varint(payload)};
  consume_varint(payload);  // The size, which in an erasure-coded pool is that of one shard.
  for (auto count = consume_integer<uint32_t>(payload); count > 0; --count) {
    std::string_view name = consume_string(payload);
    const std::string_view attribute = consume_string(payload);
    // The OSD stores its own record as "_", and a client's xattr with that prefix.
    if (!name.starts_with('_')) continue;
    name.remove_prefix(1);
    if (name.empty()) onode.object_info = attribute;
    if (name == cephfs::kBacktraceXattr) onode.backtrace = attribute;
    if (name == cephfs::kLayoutXattr) onode.layout = attribute;
    if (name == cephfs::kSymlinkXattr) onode.symlink = attribute;
    onode.has_loss_marker |= name == evidence::kLossMarkerXattr;
  }
  const auto flags = consume_integer<uint8_t>(payload);
  if ((flags & kHasOmap) != 0)
    onode.omap_format = (flags & kPerPgOmap) != 0 ? Onode::OmapFormat::kPerPg : Onode::OmapFormat::kOlder;
  return onode;
}

}  // namespace nsrebuild::osd_class
