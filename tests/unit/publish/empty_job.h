// A job without a plan, for tests that only need a FilesystemWriter.
#pragma once

#include "job/filesystem_writer.h"
#include "lab/memory/memory_cluster.h"

namespace nsrebuild::job {

constexpr store::PoolId kTestStatePool = 100;

inline RecoveryJob create_empty_job(store::ObjectStore& store, store::Cluster& cluster,
                                    uint64_t previous_number = 0) {
  const Backend backend{store, cluster};
  return RecoveryJob::create_or_join(backend, {backend, {kTestStatePool}, "cephfs"}, {"cephfs"},
                                     previous_number);
}

}  // namespace nsrebuild::job
