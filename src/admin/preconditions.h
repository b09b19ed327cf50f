// The checks before a job. Each throws Error(kRefused) with the remedy, and changes nothing.
#pragma once

#include <cerrno>
#include <string>

#include "job/recovery_job.h"

namespace nsrebuild::admin {

constexpr char kMonitorCapability[] = "mon 'allow rw', or the narrower grants of `nsrebuild create-keys`";

// Runs `action`, and turns a missing capability into a refusal that names `capability`.
template <class Action>
auto require_capability(const std::string& capability, const Action& action) {
  try {
    return action();
  } catch (const store::StoreError& error) {
    if (!error.is_permission_error()) throw;
    throw Error("this Ceph client lacks the capability " + capability + " (" + error.what() + ")",
                ExitCode::kRefused);
  }
}

std::string format_pool_capability(const std::string& pool_name);

// Refuses if an MDS holds a rank of `filesystem`, or it has never had one.
void require_stopped(const store::FilesystemInfo& filesystem);
void require_registered_rank(const store::FilesystemInfo& filesystem);

// Refuses if the monitors would never give some rank of `filesystem` to an MDS.
void require_assignable_ranks(const store::FilesystemInfo& filesystem);

// The end of a reason for waiting, if `filesystem` has too few standbys.
std::string describe_missing_daemons(const store::FilesystemInfo& filesystem);

void require_no_cache_tier(const store::PoolInfo& pool);
// Refuses a pool with a cache tier, or one that this client may not read and write. `placements` are its PGs.
void require_usable_pool(const job::Backend& backend, const store::PoolInfo& pool,
                         std::span<const store::PgPlacement> placements);

// Refuses a client that may not write to the state pool of `job`.
void require_writable_job(const job::RecoveryJob& job);
// Likewise, for `object` in the state pool of `job`.
void require_writable_object(const job::RecoveryJob& job, const store::ObjectId& object);

// Refuses a state pool that is unsuitable, or that this client could not use after creating it.
void require_usable_state_pool(const job::Backend& backend, const store::FilesystemInfo& filesystem,
                               const std::string& state_pool_name);

}  // namespace nsrebuild::admin
