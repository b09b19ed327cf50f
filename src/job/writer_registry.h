// The Ceph clients that may have a write to the filesystem in flight.
//
// A version guard stops a delayed write only if the object has been written since. Nothing guarantees that
// for a job whose plan is corrupt, that an MDS interrupted, or that was deleted. Its writers are blocklisted
// instead. The registry is outside the jobs' namespaces, so it outlives them.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::job {

// Lists this process as a writer of `job`, from its construction until remove_entry.
class WriterRegistration {
 public:
  WriterRegistration(const RecoveryJob& job, bool creates_objects);

  // Call it only if every write has returned a result: one that timed out may still be applied.
  void remove_entry() const;

 private:
  store::ObjectStore& store_;
  store::ObjectId shard_;
  std::string key_;
};

enum class WriterSelection : uint8_t {
  kAll,
  kCreating,  // No version guards an exclusive create, which succeeds again once an MDS has purged the
              // object.
};

// Blocklists the other processes that are registered for the filesystem's jobs up to `last_job_number`. Those
// jobs must have left the phase in which the processes registered, so that none passes its precondition
// again.
void blocklist_registered_writers(const RecoveryJob& job, uint64_t last_job_number,
                                  WriterSelection selection = WriterSelection::kAll);

// Blocklists processes, by default for longer than any process lives, and records that in `job`.
void blocklist_writers(const RecoveryJob& job, std::span<const std::string> addresses,
                       std::optional<std::chrono::seconds> duration = std::nullopt);
std::set<std::string> read_blocklisted_writers(const RecoveryJob& job);

}  // namespace nsrebuild::job
