#include "admin/former_clients.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "admin/ambiguous_clients.h"
#include "job/staleness.h"
#include "scan/client_scan.h"

namespace nsrebuild::admin {
namespace {

constexpr char kFormerClientsValue[] = "client_fence";
constexpr char kSessionLossValue[] = "session_loss";
constexpr char kIdWatermarksValue[] = "id_watermarks";

FormerClients decode_former_clients(const std::optional<std::string>& value) {
  return value ? deserialize<FormerClients>(*value) : FormerClients{};
}

// Omits the sessions that are known to have begun after the failure.
std::vector<store::MonitorSession> query_sessions(engine::Coordinator& coordinator,
                                                  const job::RecoveryJob& job,
                                                  spdlog::level::level_enum level) {
  store::Cluster& cluster = job.get_backend().cluster;
  const store::FilesystemInfo filesystem = job::require_not_stale(job);
  try {
    const auto watermarks = deserialize<store::IdWatermarks>(coordinator.memoize_value(
        kIdWatermarksValue, [&] { return serialize(cluster.query_id_watermarks(filesystem)); }));
    std::vector<store::MonitorSession> sessions = cluster.list_possible_clients(filesystem);
    std::erase_if(sessions, [&](const store::MonitorSession& session) {
      const auto watermark = watermarks.find(session.allocating_monitor);
      return watermark != watermarks.end() && session.client.global_id > watermark->second;
    });
    return sessions;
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
// lacks. An ambiguous client that has disconnected stays ambiguous: it may only be cut off.
void classify_clients(const job::RecoveryJob& job, const scan::RecordedClients& recorded,
                      const std::vector<store::MonitorSession>& sessions,
                      const std::function<bool(const store::MonitorSession&)>& is_former_client,
                      FormerClients& former_clients) {
  std::map<std::string, store::ClientInstance> former;
  std::map<std::string, store::ClientInstance> ambiguous;
  for (const store::ClientInstance& client : former_clients.pending) former[client.address] = client;
  for (const store::ClientInstance& client : former_clients.ambiguous) ambiguous[client.address] = client;
  for (const auto& [id, addresses] : recorded) {
    for (const std::string& address : addresses)
      former.try_emplace(address, store::ClientInstance{id, address});
  }
  for (const store::MonitorSession& session : sessions) {
    const bool is_former = former.contains(session.client.address) || is_former_client(session);
    (is_former ? former : ambiguous)[session.client.address] = session.client;
  }
  if (read_client_answer(job) == ClientAnswer::kBlocklist) former.merge(ambiguous);
  for (const auto& [address, client] : former) ambiguous.erase(address);
  for (const store::ClientInstance& client : former_clients.blocklisted) {
    former.erase(client.address);
    ambiguous.erase(client.address);
  }
  former_clients.pending.clear();
  former_clients.ambiguous.clear();
  for (const auto& [address, client] : former) former_clients.pending.push_back(client);
  for (const auto& [address, client] : ambiguous) former_clients.ambiguous.push_back(client);
}

// The check follows the caller's reads, so even a process that was frozen blocklists no client of a later
// MDS.
void blocklist_pending_clients(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                               FormerClients former_clients) {
  spdlog::debug("phase fence: blocklisting {} clients", former_clients.pending.size());
  std::vector<std::string> addresses;
  for (store::ClientInstance& client : std::exchange(former_clients.pending, {}))
    addresses.push_back(former_clients.blocklisted.emplace_back(std::move(client)).address);
  std::ranges::sort(former_clients.blocklisted, {}, &store::ClientInstance::address);
  if (!addresses.empty()) {
    job::require_not_stale(job);
    coordinator.confirm_lease();
    job.get_backend().cluster.blocklist_addresses(addresses, kClientBlocklistDuration);
    spdlog::info("former clients blocklisted: {}; `nsrebuild status` names them", addresses.size());
  }
  former_clients.is_enforced = true;
  coordinator.set_value(kFormerClientsValue, serialize(former_clients));
}

// A replaced job may have reset the journals and session maps, and no MDS has run since.
bool has_inherited_session_loss(const job::RecoveryJob& job) {
  if (job.get_number() == 1) return false;
  const auto previous =
      job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), job.get_number() - 1);
  return previous && previous->get_parameters().last_failure_id == job.get_parameters().last_failure_id &&
         (read_former_clients(*previous).is_enforced ? has_lost_session_records(*previous)
                                                     : has_inherited_session_loss(*previous));
}

}  // namespace

bool has_lost_session_records(const job::RecoveryJob& job) {
  const std::optional<std::string> value = job.get_engine_job().get_value(kSessionLossValue);
  return !value || deserialize<bool>(*value);
}

FormerClients read_former_clients(const job::RecoveryJob& job) {
  return decode_former_clients(job.get_engine_job().get_value(kFormerClientsValue));
}

std::vector<store::ClientInstance> list_ambiguous_clients(const job::RecoveryJob& job) {
  std::vector<store::ClientInstance> clients = read_former_clients(job).ambiguous;
  if (clients.empty()) return clients;
  const std::set<std::string> blocklist = job.get_backend().cluster.list_blocklisted_addresses();
  std::erase_if(clients, [&](const auto& client) { return blocklist.contains(client.address); });
  return clients;
}

void find_former_clients(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  FormerClients former_clients = decode_former_clients(coordinator.get_value(kFormerClientsValue));
  if (former_clients.is_enforced) return;
  store::Cluster& cluster = job.get_backend().cluster;
  const scan::ClientScan survey =
      scan::scan_recorded_clients(coordinator, cluster, job.get_parameters().settings);
  const scan::RecordedClients& recorded = survey.clients;
  const bool has_loss = survey.has_lost_records || has_inherited_session_loss(job);
  coordinator.set_value(kSessionLossValue, serialize(has_loss));
  // Global ids start again in a rebuilt monitor store.
  const bool are_ids_current = !job::require_not_stale(job).is_recreated;
  const auto is_former_client = [&](const store::MonitorSession& session) {
    const auto record = recorded.find(session.client.global_id);
    return (has_loss && session.is_confined) ||
           (are_ids_current && record != recorded.end() && record->second.empty());
  };
  classify_clients(job, recorded, query_sessions(coordinator, job, spdlog::level::warn), is_former_client,
                   former_clients);
  former_clients.manager_id = cluster.query_active_manager();
  coordinator.set_value(kFormerClientsValue, serialize(former_clients));
}

void fence_filesystem(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  job::disable_joinable(coordinator, job);
  find_former_clients(coordinator, job);
  const FormerClients former_clients = decode_former_clients(coordinator.get_value(kFormerClientsValue));
  if (!former_clients.is_enforced) blocklist_pending_clients(coordinator, job, former_clients);
}

void blocklist_scanned_writers(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  FormerClients former_clients = decode_former_clients(coordinator.get_value(kFormerClientsValue));
  std::unique_ptr<engine::Table> writers;
  const bool are_ids_current = !job::require_not_stale(job).is_recreated;
  const auto is_writer = [&](const store::MonitorSession& session) {
    if (!are_ids_current) return false;
    if (std::ranges::count(former_clients.blocklisted, session.client.global_id,
                           &store::ClientInstance::global_id) > 0)
      return false;  // That id is on record with another address.
    if (!writers) writers = coordinator.open_table(scan::kWritersDataset);
    bool is_found = false;
    writers->lookup_keys({&session.client.global_id, 1},
                         [&](uint64_t, std::string_view) { is_found = true; });
    return is_found;
  };
  classify_clients(job, {}, query_sessions(coordinator, job, spdlog::level::debug), is_writer,
                   former_clients);
  blocklist_pending_clients(coordinator, job, former_clients);
}

void blocklist_ambiguous_clients(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  if (!has_lost_session_records(job) && read_client_answer(job) != ClientAnswer::kBlocklist) return;
  FormerClients former_clients = decode_former_clients(coordinator.get_value(kFormerClientsValue));
  classify_clients(
      job, {}, query_sessions(coordinator, job, spdlog::level::debug),
      [](const auto& /*session*/) { return false; }, former_clients);
  blocklist_pending_clients(coordinator, job, former_clients);
}

std::optional<uint64_t> find_outdated_manager(const job::RecoveryJob& job) {
  const FormerClients former_clients = read_former_clients(job);
  if (!former_clients.is_enforced || former_clients.manager_id == 0) return std::nullopt;
  if (job.get_backend().cluster.query_active_manager() != former_clients.manager_id) return std::nullopt;
  return former_clients.manager_id;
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

}  // namespace nsrebuild::admin
