#include "recovery/fence.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "job/fence_check.h"
#include "scan/client_survey.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kClientFenceValue[] = "client_fence";

ClientFence decode_client_fence(const std::optional<std::string>& value) {
  return value ? deserialize<ClientFence>(*value) : ClientFence{};
}

std::vector<store::MonitorSession> query_sessions(const job::RecoveryJob& job,
                                                  spdlog::level::level_enum level) {
  try {
    return job.get_backend().cluster.list_possible_clients(job::require_not_stale(job));
  } catch (const store::StoreError& error) {
    if (error.get_error_number() != EPERM) throw;
    spdlog::log(
        level,
        "connected clients whose address no record has are neither blocklisted nor listed: that needs the "
        "capability mon 'allow command sessions' ({})",
        error.what());
    return {};
  }
}

// Sets the pending and the ambiguous clients. `is_former_client` judges a session whose address `recorded`
// lacks.
void classify_clients(const scan::RecordedClients& recorded,
                      const std::vector<store::MonitorSession>& sessions,
                      const std::function<bool(const store::MonitorSession&)>& is_former_client,
                      ClientFence& fence) {
  std::map<std::string, store::ClientInstance> former;
  std::map<std::string, store::ClientInstance> ambiguous;
  for (const store::ClientInstance& client : fence.pending) former[client.address] = client;
  for (const auto& [id, addresses] : recorded) {
    for (const std::string& address : addresses)
      former.try_emplace(address, store::ClientInstance{id, address});
  }
  for (const store::MonitorSession& session : sessions) {
    const bool is_former = former.contains(session.client.address) || is_former_client(session);
    (is_former ? former : ambiguous)[session.client.address] = session.client;
  }
  for (const store::ClientInstance& client : fence.blocklisted) {
    former.erase(client.address);
    ambiguous.erase(client.address);
  }
  fence.pending.clear();
  fence.ambiguous.clear();
  for (const auto& [address, client] : former) fence.pending.push_back(client);
  for (const auto& [address, client] : ambiguous) fence.ambiguous.push_back(client);
}

// The check follows the caller's reads, so even a process that was frozen blocklists no client of a later
// MDS.
void blocklist_pending_clients(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                               ClientFence fence) {
  spdlog::debug("phase fence: blocklisting {} clients", fence.pending.size());
  std::vector<std::string> addresses;
  for (store::ClientInstance& client : std::exchange(fence.pending, {}))
    addresses.push_back(fence.blocklisted.emplace_back(std::move(client)).address);
  std::ranges::sort(fence.blocklisted, {}, &store::ClientInstance::address);
  if (!addresses.empty()) {
    job::require_not_stale(job);
    coordinator.confirm_lease();
    job.get_backend().cluster.blocklist_addresses(addresses, kClientBlocklistDuration);
    spdlog::info("former clients blocklisted: {}; `nsrebuild status` names them", addresses.size());
  }
  fence.is_enforced = true;
  coordinator.set_value(kClientFenceValue, serialize(fence));
}

}  // namespace

ClientFence read_client_fence(const job::RecoveryJob& job) {
  return decode_client_fence(job.get_engine_job().get_value(kClientFenceValue));
}

std::vector<store::ClientInstance> list_ambiguous_clients(const job::RecoveryJob& job) {
  std::vector<store::ClientInstance> clients = read_client_fence(job).ambiguous;
  if (clients.empty()) return clients;
  const std::set<std::string> blocklist = job.get_backend().cluster.list_blocklisted_addresses();
  std::erase_if(clients, [&](const auto& client) { return blocklist.contains(client.address); });
  return clients;
}

void find_former_clients(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  ClientFence fence = decode_client_fence(coordinator.get_value(kClientFenceValue));
  if (fence.is_enforced) return;
  store::Cluster& cluster = job.get_backend().cluster;
  const scan::RecordedClients recorded =
      scan::survey_recorded_clients(coordinator, cluster, job.get_parameters().settings);
  // Global ids start again in a rebuilt monitor store.
  const bool are_ids_current = !job::require_not_stale(job).is_recreated;
  const auto is_former_client = [&](const store::MonitorSession& session) {
    const auto record = recorded.find(session.client.global_id);
    return session.is_confined || (are_ids_current && record != recorded.end() && record->second.empty());
  };
  classify_clients(recorded, query_sessions(job, spdlog::level::warn), is_former_client, fence);
  fence.manager_id = cluster.query_active_manager();
  coordinator.set_value(kClientFenceValue, serialize(fence));
}

void fence_filesystem(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  job::enforce_fence(coordinator, job);
  find_former_clients(coordinator, job);
  const ClientFence fence = decode_client_fence(coordinator.get_value(kClientFenceValue));
  if (!fence.is_enforced) blocklist_pending_clients(coordinator, job, fence);
}

void fence_scanned_writers(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  ClientFence fence = decode_client_fence(coordinator.get_value(kClientFenceValue));
  std::unique_ptr<engine::Table> writers;
  const bool are_ids_current = !job::require_not_stale(job).is_recreated;
  // A confined key proves nothing now: its client may have started since, and be waiting for an MDS.
  const auto is_writer = [&](const store::MonitorSession& session) {
    if (!are_ids_current) return false;
    if (std::ranges::count(fence.blocklisted, session.client.global_id, &store::ClientInstance::global_id) >
        0)
      return false;  // That id is on record with another address.
    if (!writers) writers = coordinator.open_table(scan::kWritersDataset);
    bool is_found = false;
    writers->lookup_keys({&session.client.global_id, 1},
                         [&](uint64_t, std::string_view) { is_found = true; });
    return is_found;
  };
  classify_clients({}, query_sessions(job, spdlog::level::debug), is_writer, fence);
  blocklist_pending_clients(coordinator, job, fence);
}

std::optional<uint64_t> find_outdated_manager(const job::RecoveryJob& job) {
  const ClientFence fence = read_client_fence(job);
  if (!fence.is_enforced || fence.manager_id == 0) return std::nullopt;
  if (job.get_backend().cluster.query_active_manager() != fence.manager_id) return std::nullopt;
  return fence.manager_id;
}

bool restart_outdated_manager(const job::RecoveryJob& job) {
  const std::optional<uint64_t> manager_id = find_outdated_manager(job);
  if (!manager_id) return false;
  try {
    job.get_backend().cluster.fail_manager(*manager_id);
    spdlog::info("failed the active manager over, so that its modules mount the filesystem again");
    return true;
  } catch (const store::StoreError& error) {
    if (error.get_error_number() != EPERM) throw;
    spdlog::warn("run `ceph mgr fail {}`, or `ceph fs subvolume` may fail ({})", *manager_id, error.what());
    return false;
  }
}

void wait_for_manager(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  constexpr std::chrono::seconds kTimeout{60};
  constexpr std::chrono::milliseconds kPollInterval{250};
  const job::Backend& backend = job.get_backend();
  const engine::Duration deadline = backend.runtime.get_monotonic_time() + kTimeout;
  while (!backend.cluster.is_manager_ready()) {
    if (backend.runtime.get_monotonic_time() > deadline) {
      spdlog::warn("no manager has started its modules within {} s; check `ceph status`", kTimeout.count());
      return;
    }
    coordinator.wait_with_reason("the manager to restart; all MDS ranks are active", kPollInterval);
  }
}

}  // namespace nsrebuild::recovery
