// The coordinator's writes to the job object. Each one succeeds only while this process holds the lease.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "engine/catalog.h"

namespace nsrebuild::engine {

// Thread-safe.
class Lease {
 public:
  // `control` is the record with which the lease was acquired. Retries end once `is_stopped` is set, and the
  // lease sets it when it is lost.
  Lease(JobContext context, Control control, std::atomic<bool>& is_stopped)
      : context_(std::move(context)),
        is_stopped_(is_stopped),
        log_length_(control.log_length),
        write_mutex_(context_.runtime.create_mutex()),
        control_(std::move(control)) {}

  // The next write stores the entry.
  void append_entry(const LogEntry& entry);
  // No entry that is appended later gets an earlier key.
  uint64_t get_log_length() const { return log_length_; }
  void set_worker_count(uint64_t worker_count) { worker_count_ = worker_count; }

  // Stores the appended entries. One atomic write then renews the lease, and stores `values` and
  // `last_entry`. Throws Interrupted if the lease is lost. After any exception, the lease is lost.
  void write_values(OmapValues values, const std::optional<LogEntry>& last_entry = std::nullopt);
  // Also ends the request and the lease.
  void write_outcome(const Outcome& outcome, OmapValues values);

 private:
  struct Batch {
    uint64_t entry_count = 0;
    std::string entries;  // Serialized.
  };

  // These require write_mutex_. The first returns the last batch of the appended entries.
  Batch write_leading_batches();
  void write_control(Control desired, OmapValues values, const Batch& batch);

  const JobContext context_;
  std::atomic<bool>& is_stopped_;
  std::atomic<uint64_t> worker_count_ = 0;
  std::atomic<uint64_t> log_length_;

  const std::unique_ptr<Mutex> write_mutex_;
  Control control_;
  bool is_lost_ = false;

  std::mutex entries_mutex_;
  std::deque<Batch> batches_;
};

}  // namespace nsrebuild::engine
