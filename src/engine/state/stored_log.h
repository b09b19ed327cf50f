// The keys of the job object that hold the log: a snapshot that replaces its first batches, and the others.
#pragma once

#include <set>

#include "engine/state/job_object.h"

namespace nsrebuild::engine {

// The batches of a snapshot have the effect of the log's first `log_length` batches. A job without a snapshot
// has the default value.
struct SnapshotInfo {
  uint64_t log_length = 0;
  uint64_t batch_count = 0;
  NSREBUILD_FIELDS(log_length, batch_count)
  bool operator==(const SnapshotInfo&) const = default;
};

inline const std::string kSnapshotKey = "snapshot";
inline std::string get_snapshot_batch_key(const SnapshotInfo& snapshot, uint64_t index) {
  return fmt::format("snapshot.{:016x}.{}", snapshot.log_length, index);
}

struct StoredLog {
  uint64_t log_length = 0;
  SnapshotInfo snapshot;
  std::set<RunId> revoked_runs;
  std::vector<std::pair<std::string, std::string>> batches;  // Keys and values, in replay order.
};

// Reads the log as it was at one time, even while the coordinator replaces it. Throws Error if a key is
// missing.
StoredLog read_stored_log(const JobContext& context);

}  // namespace nsrebuild::engine
