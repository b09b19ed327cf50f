#include "publish/mount_lease.h"

#include <fmt/format.h>

#include "job/staleness.h"
#include "job/writer_registry.h"
#include "publish/mds_interlock.h"
#include "publish/replay_block.h"

namespace nsrebuild::publish {
namespace {

constexpr std::chrono::milliseconds kHolderPollInterval{200};

// Blocklists `holder`, and then frees the lease if `holder` still has it.
void evict_holder(const job::RecoveryJob& job, const job::MountHolder& holder) {
  job::blocklist_writers(job, holder.client_addresses);
  job.get_control_object().update_control([&](job::Control& control) {
    if (control.mount && control.mount->lease_id == holder.lease_id) control.mount.reset();
  });
}

// Returns once `holder` has released the lease or has been evicted for not renewing it.
void wait_for_expiry(const job::RecoveryJob& job, const job::MountHolder& holder) {
  const job::Backend& backend = job.get_backend();
  const engine::Duration deadline = backend.runtime.get_monotonic_time() + kMountLeaseTimeout;
  while (backend.runtime.get_monotonic_time() < deadline) {
    backend.runtime.sleep_for(kHolderPollInterval);
    const job::Control control = job.get_control_object().read_control();
    if (!control.is_lease_holder(holder.lease_id)) return;
    if (control.mount->renewal_count != holder.renewal_count) {
      throw Error(fmt::format("a mount on host '{}' holds the write lease", holder.host), ExitCode::kRefused);
    }
  }
  evict_holder(job, holder);
}

void require_holder(const job::Control& control, uint64_t lease_id) {
  if (!control.is_lease_holder(lease_id))
    throw Error("the mount has lost its write lease", ExitCode::kRefused);
}

}  // namespace

MountLease::MountLease(job::RecoveryJob job, const std::string& host)
    : job_(std::move(job)),
      lease_id_(job_.get_backend().runtime.generate_random() | 1),
      writer_(job_, lease_id_, [job = job_](const job::Control&) { job::require_not_stale(job); }) {
  job::require_not_stale(job_);
  job::require_current_format(job_);
  store::Cluster& cluster = job_.get_backend().cluster;
  const job::MountHolder self{lease_id_, host, cluster.get_client_addresses()};
  while (true) {
    const job::Control result = job_.get_control_object().update_control([&](job::Control& control) {
      job::require_phase(control, job::Phase::kPlanning, job::Phase::kPublishing);
      if (!control.mount) control.mount = self;
    });
    if (result.is_lease_holder(lease_id_)) break;
    wait_for_expiry(job_, *result.mount);
  }
  // Another process may have evicted the previous holder: write under the OSD map that blocklists it.
  cluster.wait_for_latest_osd_map();
}

bool MountLease::renew() {
  const job::Control result = job_.get_control_object().update_control([&](job::Control& control) {
    if (control.is_lease_holder(lease_id_)) ++control.mount->renewal_count;
  });
  return result.is_lease_holder(lease_id_) && !job_.query_stale_reason();
}

void MountLease::record_client_writes() {
  if (const job::WriteCheck& check = job_.get_backend().check_mount_write) check(job_);
  job_.get_control_object().update_control([&](job::Control& control) {
    require_holder(control, lease_id_);
    control.has_client_writes = true;
  });
  hold_mds_interlock(writer_);
  block_journal_replay(writer_);
}

void MountLease::release() {
  if (writer_.has_unconfirmed_writes()) return;
  job_.get_control_object().update_control([&](job::Control& control) {
    if (control.is_lease_holder(lease_id_)) control.mount.reset();
  });
}

store::WriteRequest MountLease::make_guarded_write() const {
  return job_.get_control_object().make_lease_guarded_write(lease_id_);
}

void revoke_mount_lease(const job::RecoveryJob& job) {
  if (const auto holder = job.get_control_object().read_control().mount) evict_holder(job, *holder);
}

}  // namespace nsrebuild::publish
