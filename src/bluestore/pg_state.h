// What an OSD has stored about its own copy of a PG.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "store/object_store.h"

namespace nsrebuild::bluestore {

constexpr int8_t kNoShard = -1;

struct PgId {
  store::PoolId pool = -1;
  uint32_t index = 0;
  int8_t shard = kNoShard;  // Of an erasure-coded pool.
  NSREBUILD_FIELDS(pool, index, shard)
  auto operator<=>(const PgId&) const = default;
};

// For example "2.1f", or "2.1fs0" for a shard.
std::string format_pg_id(PgId id);

// The version of an entry of a PG's log.
struct LogVersion {
  uint32_t epoch = 0;
  uint64_t version = 0;
  NSREBUILD_FIELDS(epoch, version)
  auto operator<=>(const LogVersion&) const = default;
};

struct PgState {
  store::HashRange range;  // From the collection's split bits, so it changes when the PG splits or merges.
  LogVersion last_update;
  LogVersion last_complete;
  // Snapshot trimming raises last_update, but not this. It is too low on a copy that was backfilled since the
  // last write of a client.
  uint64_t last_user_version = 0;
  uint32_t last_epoch_started = 0;
  bool has_missing_objects = false;
  bool is_backfill_complete = false;  // False also while the OSD deletes the copy.
  // Heads, whiteouts and clones. Absent from a split until the next scrub, while Ceph has only an estimate.
  std::optional<uint64_t> object_count;
  NSREBUILD_FIELDS(range, last_update, last_complete, last_user_version, last_epoch_started,
                   has_missing_objects, is_backfill_complete, object_count)
};

// Returns why the copy lacks objects or versions of its own log, or nothing if it is complete. A complete
// copy may still be stale: only a comparison with the primary's version through RADOS shows that.
std::optional<std::string> find_incompleteness(const PgState& state);

// Returns the PG of a key of kCollectionKeySpace, or nothing for any other collection.
std::optional<PgId> parse_collection_key(std::string_view key);
std::string encode_collection_key(PgId id);
// `value` is that of the PG's collection key.
store::HashRange decode_collection_range(PgId id, std::string_view value);

// The names of entries in the omap of the PG's own object.
constexpr std::string_view kPgInfoKey = "_info";
constexpr std::string_view kPgFastInfoKey = "_fastinfo";
constexpr std::string_view kMissingObjectKeyPrefix = "missing/";

// The name of a PG log entry in that omap. The names sort like the versions.
std::string encode_log_entry_key(LogVersion version);
// Returns LogVersion::version, or 0 for another key.
uint64_t parse_log_entry_version(std::string_view key);

// Sets neither `range` nor `has_missing_objects`. `fast_info` is empty if the PG has none.
PgState decode_pg_info(std::string_view info, std::string_view fast_info);

}  // namespace nsrebuild::bluestore
