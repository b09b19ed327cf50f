#include "bluestore/pg_state.h"

#include <fmt/format.h>

#include <charconv>
#include <cinttypes>
#include <cstdio>

#include "bluestore/decoder.h"
#include "store/placement.h"

namespace nsrebuild::bluestore {
namespace {

constexpr size_t kLogVersionSize = 12;
constexpr size_t kTimeSize = 8;
constexpr size_t kPgIdSize = 17;

LogVersion read_log_version(Decoder& fields) {
  const auto version = fields.read_integer<uint64_t>();
  return {fields.read_integer<uint32_t>(), version};
}

// `info` is at a pg_stat_t.
std::optional<uint64_t> read_object_count(Decoder& info) {
  Decoder statistics = info.read_structure("a pg_stat_t", 26);
  statistics.read_bytes(kLogVersionSize + 8 + 4 + 4);  // version, reported_seq and _epoch, state
  statistics.read_bytes(2 * kLogVersionSize + 4 + 4);  // log starts, created, last_epoch_clean
  statistics.read_bytes(kPgIdSize + 4);                // parent, parent_split_bits
  statistics.read_bytes(kLogVersionSize + kTimeSize);  // last scrub
  Decoder sums =
      statistics.read_structure("an object_stat_collection_t", 2).read_structure("an object_stat_sum_t", 20);
  sums.read_integer<uint64_t>();  // num_bytes
  const auto object_count = sums.read_integer<uint64_t>();
  statistics.read_bytes(8 + 8);                        // log sizes
  statistics.skip_array(sizeof(int32_t));              // up
  statistics.skip_array(sizeof(int32_t));              // acting
  statistics.read_bytes(5 * kTimeSize + 4);            // state times, mapping_epoch
  statistics.read_bytes(kLogVersionSize + kTimeSize);  // last deep scrub
  const bool is_estimate = statistics.read_integer<uint8_t>() != 0;
  return is_estimate ? std::nullopt : std::optional(object_count);
}

// `info` is at an hobject_t.
bool is_maximum_object(Decoder& info) {
  Decoder object = info.read_structure("an hobject_t", 4);
  object.read_string();      // locator key
  object.read_string();      // name
  object.read_bytes(8 + 4);  // snap id, hash
  return object.read_integer<uint8_t>() != 0;
}

// The OSD writes only this record for an operation that changes no other field of the info.
void apply_fast_info(std::string_view bytes, PgState& state) {
  Decoder fields = Decoder(bytes, "a pg_fast_info_t").read_structure("a pg_fast_info_t", 1);
  const LogVersion last_update = read_log_version(fields);
  if (last_update <= state.last_update) return;
  state.last_update = last_update;
  state.last_complete = read_log_version(fields);
  state.last_user_version = fields.read_integer<uint64_t>();
  fields.read_bytes(kLogVersionSize + 8 + 7 * kTimeSize + 8);  // version, reported_seq, times, log_size
  fields.read_integer<uint64_t>();                             // num_bytes
  const auto object_count = fields.read_integer<uint64_t>();
  if (state.object_count) state.object_count = object_count;
}

}  // namespace

std::string format_pg_id(PgId id) {
  return store::format_pg_id(id.pool, id.index) + (id.shard == kNoShard ? "" : fmt::format("s{}", id.shard));
}

std::optional<std::string> find_incompleteness(const PgState& state) {
  if (!state.is_backfill_complete) return "is being backfilled or deleted";
  if (state.has_missing_objects || state.last_complete != state.last_update) return "has missing objects";
  return std::nullopt;
}

std::optional<PgId> parse_collection_key(std::string_view key) {
  PgId id;
  std::sscanf(std::string(key).c_str(), "%" SCNd64 ".%" SCNx32 "s%" SCNd8, &id.pool, &id.index, &id.shard);
  return encode_collection_key(id) == key ? std::optional(id) : std::nullopt;
}

std::string encode_collection_key(PgId id) { return format_pg_id(id) + "_head"; }

store::HashRange decode_collection_range(PgId id, std::string_view value) {
  Decoder fields = Decoder(value, "a cnode").read_structure("a cnode", 1);
  const auto bit_count = fields.read_integer<uint32_t>();
  fields.require(bit_count < 32 && id.index >> bit_count == 0, "has invalid split bits");
  const uint32_t first_position = store::reverse_bits(id.index);
  return {first_position, first_position | (UINT32_MAX >> bit_count)};
}

std::string encode_log_entry_key(LogVersion version) {
  return fmt::format("{:010}.{:020}", version.epoch, version.version);
}

uint64_t parse_log_entry_version(std::string_view key) {
  uint64_t version = 0;
  key.remove_prefix(key.find('.') + 1);
  std::from_chars(key.begin(), key.end(), version);
  return version;
}

PgState decode_pg_info(std::string_view info, std::string_view fast_info) {
  constexpr uint8_t kKnownVersion = 32;
  Decoder fields = Decoder(info, "a pg_info_t").read_structure("a pg_info_t", kKnownVersion);
  if (fields.get_version() < kKnownVersion)
    throw_unknown_format("a pg_info_t", "version", fields.get_version());
  fields.read_bytes(kPgIdSize);
  PgState state{.last_update = read_log_version(fields), .last_complete = read_log_version(fields)};
  read_log_version(fields);  // log_tail
  fields.skip_structure();   // An obsolete last_backfill.
  state.object_count = read_object_count(fields);
  fields.skip_structure();                  // history
  fields.skip_array(2 * sizeof(uint64_t));  // purged_snaps
  state.last_epoch_started = fields.read_integer<uint32_t>();
  state.last_user_version = fields.read_integer<uint64_t>();
  fields.skip_structure();        // hit_set
  fields.read_integer<int8_t>();  // shard
  state.is_backfill_complete = is_maximum_object(fields);
  if (!fast_info.empty()) apply_fast_info(fast_info, state);
  return state;
}

}  // namespace nsrebuild::bluestore
