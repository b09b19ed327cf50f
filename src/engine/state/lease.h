// The coordinator's writes to the job object. Each one succeeds only while this process holds the lease.
#pragma once

#include <atomic>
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

  // One atomic write that renews the lease, and stores `values`, the appended entries and `last_entry`.
  // Throws Interrupted if the lease is lost. After any exception, the lease is lost.
  void write_values(OmapValues values, const std::optional<LogEntry>& last_entry = std::nullopt);
  // The same, but also removes `removed_keys`.
  void replace_values(OmapValues values, const std::vector<std::string>& removed_keys);
  // Also ends the request and the lease.
  void write_outcome(const Outcome& outcome, OmapValues values);

 private:
  // Requires write_mutex_.
  void write_control(Control desired, OmapValues values, const std::vector<std::string>& removed_keys = {});

  const JobContext context_;
  std::atomic<bool>& is_stopped_;
  std::atomic<uint64_t> worker_count_ = 0;

  const std::unique_ptr<Mutex> write_mutex_;
  Control control_;
  bool is_lost_ = false;

  std::mutex entries_mutex_;
  uint64_t entry_count_ = 0;
  std::string entries_;  // Serialized.
};

}  // namespace nsrebuild::engine
