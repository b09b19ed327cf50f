// The lease of the one mount that may write. Its holder is fenced by the OSD blocklist, not by a clock:
// whoever takes the lease away blocklists the holder's librados clients first. So the holder should write
// through a connection of its own, and it can keep reading through another.
#pragma once

#include <chrono>
#include <string>

#include "job/filesystem_writer.h"

namespace nsrebuild::publish {

constexpr std::chrono::seconds kMountRenewalInterval{1};
constexpr std::chrono::seconds kMountLeaseTimeout{5};

// Every method is thread-safe.
class MountLease {
 public:
  // Acquires the lease for the clients of `job.get_backend().cluster`. Takes over from a holder that does not
  // renew within kMountLeaseTimeout. Throws Error(kRefused) if the holder is live, the job is stale, or its
  // phase is past Phase::kPublishing.
  MountLease(job::RecoveryJob job, const std::string& host);

  // Call it every kMountRenewalInterval. Returns false if the lease is lost for good: it was taken over or
  // revoked, or an MDS has started.
  bool renew();
  // Must return before the first write to the filesystem. It disables `undo`, and makes reopening account for
  // the mount's writes. Throws Error(kRefused) if the lease is lost.
  void record_client_writes();
  // Does nothing if a write may still be in flight. The next holder then waits for the timeout, and
  // blocklists this one.
  void release();

  const job::RecoveryJob& get_job() const { return job_; }
  // Its precondition is that the lease is held and the job is not stale.
  const job::FilesystemWriter& get_writer() const { return writer_; }
  // The only method that is not thread-safe: call it before the first use of get_writer.
  void set_data_inspector(job::InspectFunction inspect) { writer_.set_data_inspector(std::move(inspect)); }
  // Returns a write to the control object, with no changes yet, that applies only while the lease is held.
  store::WriteRequest make_guarded_write() const;
  uint64_t get_lease_id() const { return lease_id_; }

 private:
  job::RecoveryJob job_;
  uint64_t lease_id_;
  job::FilesystemWriter writer_;
};

// Blocklists the holder, if there is one, and frees the lease.
void revoke_mount_lease(const job::RecoveryJob& job);

}  // namespace nsrebuild::publish
