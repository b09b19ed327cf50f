// The coordinator's writes to the job object. Each one succeeds only while this process holds the lease.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "engine/state/catalog.h"

namespace nsrebuild::engine {

// Thread-safe.
class Lease {
 public:
  // `control` is the record with which the lease was acquired. Retries end once `is_stopped` is set, and the
  // lease sets it when it is lost.
  Lease(JobContext context, Control control, std::atomic<bool>& is_stopped)
      : context_(std::move(context)),
        is_stopped_(is_stopped),
        write_mutex_(context_.runtime.create_mutex()),
        control_(std::move(control)) {}

  // The next write stores the entry.
  void append_entry(const LogEntry& entry);
  void set_worker_count(uint64_t worker_count) { worker_count_ = worker_count; }

  // Renews the lease, and stores the appended entries. `values` and `last_entry` are in one atomic write.
  // Throws Interrupted if the lease is lost. After any exception, the lease is lost.
  void write_values(OmapValues values, const std::optional<LogEntry>& last_entry = std::nullopt);
  // The same, but also removes `removed_keys`.
  void replace_values(OmapValues values, const std::vector<std::string>& removed_keys);
  // Also ends the request and the lease.
  void write_outcome(const Outcome& outcome, OmapValues values);

 private:
  struct Batch {
    uint64_t entry_count = 0;
    std::string entries;  // Serialized.
  };

  // These require write_mutex_. The first writes all appended batches but the last, which it returns.
  Batch write_leading_batches();
  void write_control(Control desired, OmapValues values, const Batch& batch,
                     const std::vector<std::string>& removed_keys = {});

  const JobContext context_;
  std::atomic<bool>& is_stopped_;
  std::atomic<uint64_t> worker_count_ = 0;

  const std::unique_ptr<Mutex> write_mutex_;
  Control control_;
  bool is_lost_ = false;
  bool has_stored_version_ = false;

  std::mutex entries_mutex_;
  std::deque<Batch> batches_;
};

}  // namespace nsrebuild::engine
