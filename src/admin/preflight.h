// Checks a new job's preconditions, and estimates its size, space and time. It needs no ceph-mgr.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::admin {

struct PoolReport {
  store::PoolInfo pool;
  bool is_metadata_pool = false;
  std::vector<store::PgPlacement> placements;
  // Both are extrapolated from a few listing pages.
  uint64_t object_count = 0;
  uint64_t inode_count = 0;                           // Objects with index 0.
  std::optional<std::string> timeout_message;         // It names a PG that did not answer.
  std::optional<double> measured_objects_per_second;  // Of one task that reads through librados.
};

struct ScanSetup {
  std::set<int32_t> device_osds;  // The OSDs whose devices some worker reads.
  double cpu_speed = 1;           // Of a thread, as a factor: see measure_cpu_speed.
};

struct Preflight {
  std::vector<PoolReport> pools;
  std::vector<std::string> health_warnings;  // Those about OSDs, PGs and space.
  uint64_t state_bytes = 0;  // The estimate for the state pool, spills included, before replication.
  std::optional<uint64_t> available_bytes;  // Unknown without ceph-mgr, or if it reports 0.
  uint64_t journal_bytes = 0;               // Of the longest journal, if measure_journals has run.
  bool has_manager = false;
  bool has_full_osd = false;
  bool refuses_client_sessions = false;

  uint64_t count_objects() const;
  uint64_t count_hosts() const;  // Those with a primary OSD of a pool. At least 1.
  // The damage that estimate_seconds assumes: the objects that the repair rewrites.
  uint64_t count_assumed_changes() const;
  // For the whole job on `thread_count` threads, without the object class.
  double estimate_seconds(uint64_t thread_count, const ScanSetup& setup = {}) const;
  bool lacks_space() const { return available_bytes && state_bytes > *available_bytes; }
};

// Throws Error(kRefused) as the functions of admin/preconditions.h do. Changes nothing, and accepts a
// filesystem in service. With `defers_scrub_check`, a job must follow: see
// recovery::start_initial_scrub_check.
Preflight inspect_cluster(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                          const std::string& state_pool_name, bool defers_scrub_check = false);
// Likewise, but refuses a filesystem in service.
Preflight run_preflight(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                        const std::string& state_pool_name, bool defers_scrub_check = false);

}  // namespace nsrebuild::admin
