// The items that a purge queue has executed stay in its first object until that object is trimmed.
#pragma once

#include <algorithm>
#include <optional>
#include <string_view>

#include "engine/groups.h"

namespace nsrebuild::scan {

struct ExpiredPurge {
  uint32_t queued_seconds = 0;
  NSREBUILD_FIELDS(queued_seconds)
};
// Key: the inode that such an item deletes.
constexpr Dataset<ExpiredPurge> kExpiredPurgesDataset{"expired_purges"};

// Returns the latest `queued_seconds` of `key`, or nullopt if it has no item.
inline std::optional<uint32_t> read_purge_seconds(engine::GroupReader<ExpiredPurge>& purges, uint64_t key) {
  std::optional<uint32_t> seconds;
  purges.read_group(
      key, [&](ExpiredPurge purge) { seconds = std::max(seconds.value_or(0), purge.queued_seconds); });
  return seconds;
}

}  // namespace nsrebuild::scan
