// Ranges and sets of snapshot ids.
#pragma once

#include <absl/algorithm/container.h>

#include <span>
#include <vector>

#include "base/serialize.h"
#include "cephfs/types.h"

namespace nsrebuild::evidence {

using cephfs::SnapId;

// Inclusive, as in a dentry.
struct SnapRange {
  SnapId first = 0;
  SnapId last = cephfs::kHeadSnapId;
  NSREBUILD_FIELDS(first, last)

  bool contains(SnapId id) const { return first <= id && id <= last; }
  auto operator<=>(const SnapRange&) const = default;
};

using SnapIds = std::vector<SnapId>;  // Ascending and distinct.

inline std::span<const SnapId> select_snap_ids(const SnapIds& ids, SnapRange range) {
  const auto begin = absl::c_lower_bound(ids, range.first);
  return {begin, std::upper_bound(begin, ids.end(), range.last)};
}

// `added` is ascending and distinct.
inline void insert_snap_ids(SnapIds& ids, std::span<const SnapId> added) {
  if (added.empty()) return;
  if (ids.empty() || ids.back() < added.front()) {
    ids.insert(ids.end(), added.begin(), added.end());
    return;
  }
  SnapIds merged;
  absl::c_set_union(ids, added, std::back_inserter(merged));
  ids = std::move(merged);
}

}  // namespace nsrebuild::evidence
