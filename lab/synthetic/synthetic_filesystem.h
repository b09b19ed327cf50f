// One process's access to a synthetic filesystem: its store, a failed cluster around it, and a real state
// pool.
#pragma once

#include <cstdint>

#include "job/recovery_job.h"
#include "lab/memory/memory_cluster.h"
#include "lab/synthetic/synthetic_store.h"

namespace nsrebuild::lab {

struct SyntheticParameters {
  NamespaceParameters namespace_parameters;  // Its pool ids must differ from state_pool.
  DamageParameters damage;
  store::PoolId state_pool = 3;
  uint32_t pg_count = 64;  // Of each synthetic pool.
  NSREBUILD_FIELDS(namespace_parameters, damage, state_pool, pg_count)
};

struct ProcessUsage {
  uint64_t cpu_us = 0;         // Of all threads.
  uint64_t generation_us = 0;  // The part of cpu_us that computed synthetic objects.
  uint64_t peak_memory_bytes = 0;
  NSREBUILD_FIELDS(cpu_us, generation_us, peak_memory_bytes)
  bool operator==(const ProcessUsage&) const = default;
};

class SyntheticFilesystem {
 public:
  // `state_store` holds parameters.state_pool, and must outlive this object.
  SyntheticFilesystem(const SyntheticParameters& parameters, store::ObjectStore& state_store);

  const History& get_history() const { return image_.get_history(); }
  job::Backend get_backend() { return {store_, cluster_}; }
  static job::JobSelector get_selector() { return {"cephfs"}; }

  // Returns what this process has used since the constructor returned, and its peak memory since it started.
  ProcessUsage measure_usage() const;

 private:
  FilesystemImage image_;
  SyntheticStore store_;
  MemoryCluster cluster_;
  uint64_t initial_cpu_us_;
};

}  // namespace nsrebuild::lab
