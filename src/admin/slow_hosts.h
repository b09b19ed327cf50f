// Finds the hosts whose OSDs answer much more slowly than the others: see journal/preflight-and-progress.md.
// It only reads.
#pragma once

#include <functional>
#include <set>

#include "admin/preflight.h"

namespace nsrebuild::admin {

struct SlowHost {
  std::string name;
  double slowdown = 0;  // Its time for a sample, as a multiple of a typical host's.
  std::set<int32_t> primary_osds;
};

// Returns the seconds that the primary of `pg` takes for about `object_count` objects. Each `round` reads
// others.
using SampleTimer = std::function<double(const PoolReport&, const store::PgPlacement& pg,
                                         uint64_t object_count, uint32_t round)>;

// A timeout counts with its duration. After `should_stop`, each sample takes 0 seconds.
SampleTimer make_sample_timer(const job::Backend& backend, std::function<bool()> should_stop);

// Compares hosts that serve one pool from one device class, if there are three or more. The slowest is first.
std::vector<SlowHost> find_slow_hosts(const Preflight& preflight, const SampleTimer& time_sample,
                                      engine::Runtime& runtime);

}  // namespace nsrebuild::admin
