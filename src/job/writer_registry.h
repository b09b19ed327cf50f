// The Ceph clients that may have a write to the filesystem in flight.
//
// A version guard stops a delayed write only if the object has been written since. Nothing guarantees that
// for a job whose plan is corrupt, that an MDS interrupted, or that was deleted. Its writers are blocklisted
// instead. The registry is outside the jobs' namespaces, so it outlives them.
#pragma once

#include <atomic>

#include "job/recovery_job.h"

namespace nsrebuild::job {

// Lists this process as a writer of `job`. Concurrent writers share one entry. Thread-safe.
class WriterRegistration {
 public:
  explicit WriterRegistration(RecoveryJob job);

  // Runs `body`. The last of the calls in progress removes the entry when it ends.
  void hold_entry(const std::function<void()>& body);
  // Stores the entry unless it exists. Call it within hold_entry.
  void add_entry();
  // Keeps the entry for good, because a write has returned no result and may still be applied.
  void retain_entry() { is_retained_ = true; }
  // Calls `check_control` unless a call has succeeded since the entry was stored, and returns whether it has
  // called it. A later job that did not see the entry has made that check fail. Call it within hold_entry.
  bool confirm_entry(const std::function<void()>& check_control);

  const RecoveryJob& get_job() const { return job_; }

 private:
  void release_entry();

  const RecoveryJob job_;
  std::atomic<uint32_t> holder_count_ = 0;
  std::atomic<bool> is_retained_ = false;
  const std::unique_ptr<engine::Mutex> mutex_;
  // Guarded by mutex_.
  std::optional<uint64_t> entry_id_;
  std::optional<uint64_t> confirmed_entry_id_;
};

// Blocklists the other processes that are registered for the filesystem's jobs up to `last_job_number`. Those
// jobs must be deleted or have a successor, so that no writer of theirs passes its precondition any more.
void blocklist_registered_writers(const RecoveryJob& job, uint64_t last_job_number);

// Blocklists nsrebuild processes for longer than any process lives, and records them in `job`.
void blocklist_writers(const RecoveryJob& job, std::span<const std::string> addresses);
std::set<std::string> read_blocklisted_writers(const RecoveryJob& job);

}  // namespace nsrebuild::job
