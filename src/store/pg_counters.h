// The counters that the OSDs keep for each PG. They show the changes that leave a PG's version as it is.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>

#include "base/serialize.h"

namespace nsrebuild::store {

// Up to this many PGs of a pool, one process queries their primaries and not ceph-mgr. A primary's reply is
// ten times the size of a PG's entry in the list of ceph-mgr.
constexpr size_t kMaxPreferredQueryCount = 1024;

constexpr std::chrono::seconds kDefaultStatisticsPeriod{5};

struct PgCounters {
  // The counts are estimates, as after a split or `mark_unfound_lost`, or the PG has unfound objects.
  bool is_uncertain = false;
  uint64_t object_count = 0;  // Without clones and whiteouts.
  uint64_t whiteout_count = 0;
  uint64_t write_count = 0;
  uint64_t repair_count = 0;
  NSREBUILD_FIELDS(is_uncertain, object_count, whiteout_count, write_count, repair_count)
  bool operator==(const PgCounters&) const = default;
};

struct PoolCounters {
  std::map<uint32_t, PgCounters> pgs;  // By PG index. Omits a PG for which no source has answered.
  bool is_current = true;              // If not, they are from ceph-mgr, and some seconds old.
  // By PG index, the OSD map epoch in which its primary has reported to ceph-mgr. Not serialized.
  std::map<uint32_t, uint64_t> reported_epochs;
  NSREBUILD_FIELDS(pgs, is_current)
  bool operator==(const PoolCounters&) const = default;
};

}  // namespace nsrebuild::store
