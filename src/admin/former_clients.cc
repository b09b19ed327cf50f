#include "admin/former_clients.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "admin/ambiguous_clients.h"
#include "admin/deleted_job_clients.h"
#include "job/other_state_pools.h"
#include "job/staleness.h"
#include "scan/client_survey.h"

namespace nsrebuild::admin {
namespace {

constexpr char kFormerClientsValue[] = "client_fence";
constexpr char kIdWatermarksValue[] = "id_watermarks";
constexpr char kExcludedSessionsValue[] = "excluded_sessions";

FormerClients decode_former_clients(const std::optional<std::string>& value) {
  return value ? deserialize<FormerClients>(*value) : FormerClients{};
}

std::set<std::string> decode_addresses(const std::optional<std::string>& value) {
  return value ? deserialize<std::set<std::string>>(*value) : std::set<std::string>{};
}

// Returns the value of `job` or, until it has one, that of the latest job that it has replaced with no MDS in
// between.
std::optional<std::string> find_incident_value(const job::RecoveryJob& job, std::string_view name) {
  if (std::optional<std::string> value = job.get_engine_job().get_value(name)) return value;
  const job::JobParameters& parameters = job.get_parameters();
  if (job.get_number() == 1 ||
      job.get_backend().cluster.get_filesystem(parameters.filesystem_name).is_recreated)
    return std::nullopt;
  for (const job::RecoveryJob& earlier : job::RecoveryJob::list_jobs(job.get_backend(), job.get_counter())) {
    if (earlier.get_number() >= job.get_number()) continue;
    if (earlier.get_parameters().last_failure_id != parameters.last_failure_id ||
        earlier.get_control_object().read_control().has_reopened)
      break;
    if (std::optional<std::string> value = earlier.get_engine_job().get_value(name)) return value;
  }
  return std::nullopt;
}

// Omits the sessions that are unrelated or have begun after the failure, and adds them to
// `excluded_addresses`: a later query may not read their keys, or tell their monitor.
std::vector<store::MonitorSession> query_older_sessions(store::Cluster& cluster,
                                                        const store::FilesystemInfo& filesystem,
                                                        std::string_view stored_watermarks,
                                                        std::set<std::string>& excluded_addresses) {
  const auto watermarks = deserialize<store::IdWatermarks>(stored_watermarks);
  std::vector<store::MonitorSession> sessions = cluster.list_possible_clients(filesystem);
  std::erase_if(sessions, [&](const store::MonitorSession& session) {
    if (session.client.global_id == 0) return true;  // It has yet to authenticate.
    const auto watermark = watermarks.find(session.allocating_monitor);
    if (session.is_unrelated ||
        (watermark != watermarks.end() && session.client.global_id > watermark->second))
      excluded_addresses.insert(session.client.address);
    return excluded_addresses.contains(session.client.address);
  });
  return sessions;
}

// Like query_older_sessions. If this client may not list the sessions, it notes that in `fence`.
std::vector<store::MonitorSession> query_sessions(engine::Coordinator& coordinator,
                                                  const job::RecoveryJob& job,
                                                  spdlog::level::level_enum level, FormerClients& fence) {
  store::Cluster& cluster = job.get_backend().cluster;
  // No monitor lists a client whose own one hangs.
  engine::Runtime& runtime = job.get_backend().runtime;
  const std::chrono::seconds delay = cluster.query_client_move_delay();
  for (const engine::Duration deadline = runtime.get_monotonic_time() + delay;
       runtime.get_monotonic_time() < deadline;)
    coordinator.wait_with_reason("the clients of a failed monitor to reconnect", std::chrono::seconds(1));
  const store::FilesystemInfo filesystem = job::require_not_stale(job);
  try {
    std::set<std::string> excluded_addresses =
        decode_addresses(find_incident_value(job, kExcludedSessionsValue));
    const size_t stored_count = excluded_addresses.size();
    const std::string watermarks = coordinator.memoize_value(kIdWatermarksValue, [&] {
      const std::optional<std::string> inherited = find_incident_value(job, kIdWatermarksValue);
      return inherited ? *inherited : serialize(cluster.query_id_watermarks(filesystem));
    });
    std::vector<store::MonitorSession> sessions =
        query_older_sessions(cluster, filesystem, watermarks, excluded_addresses);
    if (excluded_addresses.size() > stored_count)
      coordinator.set_value(kExcludedSessionsValue, serialize(excluded_addresses));
    for (const std::string& name : cluster.get_unreachable_monitors()) {
      const std::string reason = fmt::format("mon.{} is in the quorum but did not list its sessions", name);
      spdlog::log(level, "{}; check this host's connection to it", reason);
      if (fence.unlisted_reason.empty()) fence.unlisted_reason = reason;
    }
    return sessions;
  } catch (const store::StoreError& error) {
    if (error.get_error_number() != EPERM) throw;
    spdlog::log(
        level,
        "connected clients whose address no record has are neither blocklisted nor listed: that needs the "
        "capability mon 'allow command sessions' ({})",
        error.what());
    if (fence.unlisted_reason.empty()) fence.unlisted_reason = "this key lacks mon 'allow command sessions'";
    return {};
  }
}

// Sets the pending and the ambiguous clients. `is_former_client` judges a session whose address `recorded`
// lacks. An ambiguous client that has disconnected stays ambiguous: it may only be cut off.
void classify_clients(const job::RecoveryJob& job, const scan::RecordedClients& recorded,
                      const std::vector<store::MonitorSession>& sessions,
                      const std::function<bool(const store::MonitorSession&)>& is_former_client,
                      FormerClients& fence) {
  std::map<std::string, store::ClientInstance> former;
  std::map<std::string, store::ClientInstance> ambiguous;
  for (const store::ClientInstance& client : fence.pending) former[client.address] = client;
  for (const store::ClientInstance& client : fence.ambiguous) ambiguous[client.address] = client;
  for (const auto& [id, addresses] : recorded) {
    for (const std::string& address : addresses)
      former.try_emplace(address, store::ClientInstance{id, address});
  }
  for (const store::MonitorSession& session : sessions) {
    const bool is_former = former.contains(session.client.address) || is_former_client(session);
    (is_former ? former : ambiguous)[session.client.address] = session.client;
  }
  if (read_client_answer(job) == ClientAnswer::kBlocklist) {
    const AnswerScope scope = read_answer_scope(job);
    for (const auto& [address, client] : ambiguous) {
      if (is_in_scope(scope, client)) former.try_emplace(address, client);
    }
  }
  for (const auto& [address, client] : former) ambiguous.erase(address);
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
                               FormerClients fence) {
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
  coordinator.set_value(kFormerClientsValue, serialize(fence));
}

// Whether an MDS has failed between the creations of `earlier` and `job`, other than at the interlock.
bool has_later_failure(const job::RecoveryJob& earlier, const job::Control& control,
                       const job::RecoveryJob& job) {
  const uint64_t failure_id = job.get_parameters().last_failure_id;
  return failure_id != earlier.get_parameters().last_failure_id && failure_id != control.blocked_failure_id;
}

// An ambiguous client of an earlier job may have lost its monitor session since. classify_clients removes
// the duplicates.
void inherit_ambiguous_clients(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem,
                               FormerClients& fence) {
  const auto add_clients = [&](const std::vector<store::ClientInstance>& clients) {
    std::ranges::copy(clients, std::back_inserter(fence.ambiguous));
  };
  for (const job::RecoveryJob& earlier : job::RecoveryJob::list_jobs(job.get_backend(), job.get_counter())) {
    if (earlier.get_number() >= job.get_number()) continue;
    if (has_served_clients(earlier, job)) break;
    const job::Control control = earlier.get_control_object().read_control();
    // It has left no reset records behind, and the filesystem has been in service since.
    if (control.phase >= job::Phase::kUndone && !control.may_hold_evidence() &&
        has_later_failure(earlier, control, job))
      continue;
    add_clients(read_former_clients(earlier).ambiguous);
  }
  // A job stores its list before it is deleted, so this read follows the listing.
  add_clients(read_clients_of_deleted_jobs(job));
  const std::vector<std::string> unreadable_pool_names = job::visit_jobs_in_other_pools(
      job.get_backend(), filesystem, job.get_location().pool,
      [&](const job::RecoveryJob& earlier) { add_clients(read_former_clients(earlier).ambiguous); });
  if (!unreadable_pool_names.empty())
    fence.unlisted_reason = fmt::format("an earlier job may have a list in pool '{}', which is unreadable",
                                        unreadable_pool_names.front());
}

}  // namespace

// Earlier formats do not record has_reopened.
bool has_served_clients(const job::RecoveryJob& earlier, const job::RecoveryJob& job) {
  const job::Control control = earlier.get_control_object().read_control();
  const bool has_reopened = control.phase == job::Phase::kFinished &&
                            (control.has_reopened || earlier.get_parameters().format_version < 3);
  return has_reopened && has_later_failure(earlier, control, job);
}

FormerClients read_former_clients(const job::RecoveryJob& job) {
  return decode_former_clients(job.get_engine_job().get_value(kFormerClientsValue));
}

std::optional<std::set<std::string>> read_ambiguous_addresses(const job::RecoveryJob& job) {
  const std::optional<std::string> value = find_incident_value(job, kFormerClientsValue);
  if (!value) return std::nullopt;
  std::set<std::string> addresses;
  for (const store::ClientInstance& client : decode_former_clients(value).ambiguous)
    addresses.insert(client.address);
  return addresses;
}

std::vector<store::MonitorSession> query_unfenced_sessions(const job::RecoveryJob& job) {
  store::Cluster& cluster = job.get_backend().cluster;
  const store::FilesystemInfo filesystem = job::require_not_stale(job);
  std::vector<store::MonitorSession> sessions;
  std::set<std::string> excluded_addresses =
      decode_addresses(find_incident_value(job, kExcludedSessionsValue));
  try {
    if (const std::optional<std::string> watermarks = job.get_engine_job().get_value(kIdWatermarksValue))
      sessions = query_older_sessions(cluster, filesystem, *watermarks, excluded_addresses);
  } catch (const store::StoreError& error) {
    if (error.get_error_number() != EPERM) throw;
    spdlog::warn(
        "clients that have reconnected since the scan are not found: that needs the capability mon 'allow "
        "command sessions' ({})",
        error.what());
  }
  for (const store::ClientInstance& client : read_former_clients(job).ambiguous) sessions.push_back({client});
  const std::set<std::string> blocklist = cluster.list_blocklisted_addresses();
  std::erase_if(sessions, [&](const auto& session) { return blocklist.contains(session.client.address); });
  return sessions;
}

std::vector<store::ClientInstance> list_ambiguous_clients(const job::RecoveryJob& job) {
  std::vector<store::ClientInstance> clients = read_former_clients(job).ambiguous;
  if (clients.empty()) return clients;
  const std::set<std::string> blocklist = job.get_backend().cluster.list_blocklisted_addresses();
  std::erase_if(clients, [&](const auto& client) { return blocklist.contains(client.address); });
  return clients;
}

void find_former_clients(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  FormerClients fence = decode_former_clients(coordinator.get_value(kFormerClientsValue));
  if (fence.is_enforced) return;
  store::Cluster& cluster = job.get_backend().cluster;
  const scan::RecordedClients recorded =
      scan::survey_recorded_clients(coordinator, cluster, job.get_parameters().settings);
  const store::FilesystemInfo filesystem = job::require_not_stale(job);
  fence.unlisted_reason.clear();
  inherit_ambiguous_clients(job, filesystem, fence);
  // Global ids start again in a rebuilt monitor store.
  const bool are_ids_current = !filesystem.is_recreated;
  const auto is_former_client = [&](const store::MonitorSession& session) {
    const auto record = recorded.find(session.client.global_id);
    return session.is_confined || (are_ids_current && record != recorded.end() && record->second.empty());
  };
  classify_clients(job, recorded, query_sessions(coordinator, job, spdlog::level::warn, fence),
                   is_former_client, fence);
  scan::add_recorded_names(coordinator, fence.pending);
  fence.manager_id = cluster.query_active_manager();
  coordinator.set_value(kFormerClientsValue, serialize(fence));
}

void fence_filesystem(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                      engine::Branch* concurrent_check) {
  job::disable_joinable(coordinator, job);
  find_former_clients(coordinator, job);
  if (concurrent_check != nullptr) concurrent_check->join();
  const FormerClients fence = decode_former_clients(coordinator.get_value(kFormerClientsValue));
  if (!fence.is_enforced) blocklist_pending_clients(coordinator, job, fence);
}

void blocklist_scanned_writers(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  FormerClients fence = decode_former_clients(coordinator.get_value(kFormerClientsValue));
  std::unique_ptr<engine::Table> writers;
  const bool are_ids_current = !job::require_not_stale(job).is_recreated;
  const auto is_writer = [&](const store::MonitorSession& session) {
    if (session.is_confined) return true;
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
  classify_clients(job, {}, query_sessions(coordinator, job, spdlog::level::debug, fence), is_writer, fence);
  blocklist_pending_clients(coordinator, job, fence);
}

void blocklist_ambiguous_clients(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  FormerClients fence = decode_former_clients(coordinator.get_value(kFormerClientsValue));
  classify_clients(job, {}, query_sessions(coordinator, job, spdlog::level::debug, fence),
                   &store::MonitorSession::is_confined, fence);
  blocklist_pending_clients(coordinator, job, fence);
}

std::optional<uint64_t> find_outdated_manager(const job::RecoveryJob& job) {
  const FormerClients fence = read_former_clients(job);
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

}  // namespace nsrebuild::admin
