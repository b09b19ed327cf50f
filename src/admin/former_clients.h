// The fence phase: keeps MDS daemons and the filesystem's former clients from writing during the job.
// journal/client-fencing.md explains how the clients are identified.
#pragma once

#include <chrono>
#include <set>
#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::admin {

// It must outlast a job that waits for review. An address includes the nonce of one client instance, so a
// client that mounts again is not affected.
constexpr std::chrono::seconds kClientBlocklistDuration = std::chrono::days(30);

// Stored. Each list has one element per address, in the order of the addresses.
struct FormerClients {
  bool is_enforced = false;                    // fence_filesystem has completed.
  std::vector<store::ClientInstance> pending;  // Former clients that are not yet known to be blocklisted.
  std::vector<store::ClientInstance> blocklisted;
  // They may have begun before the failure, with a key that permits this filesystem, and no record names
  // them.
  std::vector<store::ClientInstance> ambiguous;
  uint64_t manager_id = 0;   // Of the manager that was active, or 0.
  bool unused_flag = false;  // Only 0.3.0 reads it.
  // Unless it is empty, why the lists may also lack a client that is, or was, connected.
  std::string unlisted_reason;
  static constexpr size_t kRequiredFieldCount = 5;
  NSREBUILD_FIELDS(is_enforced, pending, blocklisted, ambiguous, manager_id, unused_flag, unlisted_reason)
};

// It is empty before find_former_clients, and for a job of format 1.
FormerClients read_former_clients(const job::RecoveryJob& job);
// Those of FormerClients::ambiguous, or before find_former_clients those of the job that `job` has replaced,
// if any.
std::optional<std::set<std::string>> read_ambiguous_addresses(const job::RecoveryJob& job);
// For a process that does not coordinate. Returns the connected sessions that may precede the failure and
// FormerClients::ambiguous, which may repeat them, without the blocklisted ones.
std::vector<store::MonitorSession> query_unfenced_sessions(const job::RecoveryJob& job);
// FormerClients::ambiguous, without those that the operator has blocklisted.
std::vector<store::ClientInstance> list_ambiguous_clients(const job::RecoveryJob& job);

// Whether an MDS may have served the repair of `earlier` before `job` was created. The clients of `earlier`
// are then no longer those of the failure.
bool has_served_clients(const job::RecoveryJob& earlier, const job::RecoveryJob& job);

// Stores as pending the clients that a session map or journal records, and those that
// are connected with a key for only this filesystem. Changes nothing outside the job's state.
void find_former_clients(engine::Coordinator& coordinator, const job::RecoveryJob& job);

// Keeps the filesystem not joinable, and blocklists the clients of find_former_clients. It joins
// `concurrent_check`, unless that is null, before it blocklists any.
void fence_filesystem(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                      engine::Branch* concurrent_check = nullptr);

// Blocklists the connected clients to which a stored inode grants a writable range, which only the scan
// finds, and those with a key for only this filesystem that have reconnected.
void blocklist_scanned_writers(engine::Coordinator& coordinator, const job::RecoveryJob& job);

// Adds the sessions that have reconnected since the scan, and carries out the operator's ClientAnswer.
void blocklist_ambiguous_clients(engine::Coordinator& coordinator, const job::RecoveryJob& job);

// Returns the global id of the active manager if it was already active at the fence. Its modules never
// replace a CephFS connection that has lost its session.
std::optional<uint64_t> find_outdated_manager(const job::RecoveryJob& job);
// Fails that manager over, which also blocklists its connections. Returns whether it did; it only
// warns if this client may not.
bool restart_outdated_manager(const job::RecoveryJob& job);
// Waits until `ceph fs subvolume` works again, or warns after a timeout.
void wait_for_manager(engine::Coordinator& coordinator, const job::RecoveryJob& job);

}  // namespace nsrebuild::admin
