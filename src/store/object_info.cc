#include "store/object_info.h"

#include <algorithm>
#include <ratio>

namespace nsrebuild::store {
namespace {

// Reads little-endian fields. Reading past the end gives zeros and sets a flag.
class FieldReader {
 public:
  explicit FieldReader(std::string_view bytes) : remaining_(bytes) {}

  bool is_truncated() const { return is_truncated_; }

  void skip_bytes(size_t count) {
    is_truncated_ |= count > remaining_.size();
    remaining_.remove_prefix(std::min(count, remaining_.size()));
  }

  template <typename Integer>
  Integer read_integer() {
    Integer value = 0;
    remaining_.copy(reinterpret_cast<char*>(&value), sizeof(value));
    skip_bytes(sizeof(value));
    return value;
  }

  void skip_string() { skip_bytes(read_integer<uint32_t>()); }

  // A version, the oldest compatible version, and a payload with its length.
  void skip_structure() {
    skip_bytes(2);
    skip_string();
  }

 private:
  std::string_view remaining_;
  bool is_truncated_ = false;
};

// `reader` is at an hobject_t.
bool names_head(FieldReader reader) {
  constexpr uint64_t kHeadSnapId = 0xfffffffffffffffe;
  reader.skip_bytes(2 + sizeof(uint32_t));  // versions, payload length
  reader.skip_string();                     // locator key
  reader.skip_string();                     // name
  return reader.read_integer<uint64_t>() == kHeadSnapId;
}

// `reader` is at an osd_reqid_t. Returns 0 unless its entity is a client.
uint64_t read_client_id(FieldReader reader) {
  constexpr uint8_t kClientEntityType = 8;
  reader.skip_bytes(2 + sizeof(uint32_t));  // versions, payload length
  return reader.read_integer<uint8_t>() == kClientEntityType ? reader.read_integer<uint64_t>() : 0;
}

}  // namespace

std::optional<ObjectInfo> decode_object_info(std::string_view bytes) {
  constexpr uint8_t kOldestVersion = 8;
  constexpr uint8_t kKnownVersion = 17;
  constexpr size_t kEversionSize = 12;
  FieldReader reader(bytes);
  if (reader.read_integer<uint8_t>() < kOldestVersion) return std::nullopt;
  if (reader.read_integer<uint8_t>() > kKnownVersion) return std::nullopt;
  reader.read_integer<uint32_t>();  // payload length
  const bool is_head = names_head(reader);
  reader.skip_structure();  // soid
  reader.skip_structure();  // locator
  reader.skip_string();     // category
  const auto log_version = reader.read_integer<uint64_t>();
  const auto write_epoch = reader.read_integer<uint32_t>();
  reader.skip_bytes(kEversionSize);  // prior_version
  const uint64_t writer_id = read_client_id(reader);
  reader.skip_structure();  // last_reqid
  ObjectInfo info{.size = reader.read_integer<uint64_t>(),
                  .log_version = log_version,
                  .write_epoch = write_epoch,
                  .writer_id = writer_id};
  info.mtime_ns = uint64_t{reader.read_integer<uint32_t>()} * std::nano::den;
  info.mtime_ns += reader.read_integer<uint32_t>();
  if (is_head) {
    reader.skip_structure();  // wrlock_by
  } else {
    reader.skip_bytes(reader.read_integer<uint32_t>() * sizeof(uint64_t));  // legacy_snaps
  }
  info.truncate_sequence = reader.read_integer<uint64_t>();
  if (reader.is_truncated()) return std::nullopt;
  reader.skip_bytes(sizeof(uint64_t) + 1);  // truncate_size, lost
  for (auto watcher_count = reader.read_integer<uint32_t>(); watcher_count > 0 && !reader.is_truncated();
       --watcher_count) {
    reader.skip_bytes(1 + sizeof(uint64_t));  // entity_name_t
    reader.skip_structure();                  // watch_info_t
  }
  const auto user_version = reader.read_integer<uint64_t>();
  if (!reader.is_truncated()) info.user_version = user_version;
  return info;
}

}  // namespace nsrebuild::store
