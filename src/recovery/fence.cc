#include "recovery/fence.h"

#include <spdlog/spdlog.h>

#include <cerrno>
#include <set>

#include "cephfs/session_map.h"
#include "job/fence_check.h"
#include "recovery/whole_object.h"

namespace nsrebuild::recovery {
namespace {

using AddressSet = std::set<std::string>;

// It must outlast a job that waits for review. An address includes the nonce of one client instance, so a
// client that mounts again is not affected.
constexpr std::chrono::seconds kClientBlocklistDuration = std::chrono::hours(24 * 30);

AddressSet read_session_addresses(store::ObjectReader& reader, const merge::Settings& settings) {
  AddressSet addresses;
  for (const cephfs::Rank rank : settings.ranks) {
    const store::ObjectId object{settings.metadata_pool, "", cephfs::format_session_map_object_name(rank)};
    for (const auto& [key, value] : read_whole_object(reader, object).omap) {
      try {
        const cephfs::EntityInstance client = cephfs::decode_session(value).client;
        if (client.name.type != cephfs::kClientEntity) continue;
        if (const auto address = cephfs::format_entity_address(client.address)) addresses.insert(*address);
      } catch (const cephfs::DecodeError&) {
        // The address is lost. The MDS rejects this client later, because reopening deletes its session.
      }
    }
  }
  return addresses;
}

// The session of a recent client is only in a journal, which may be destroyed.
AddressSet query_connected_clients(store::Cluster& cluster, const store::FilesystemInfo& filesystem) {
  try {
    const std::vector<std::string> addresses = cluster.list_filesystem_clients(filesystem);
    return {addresses.begin(), addresses.end()};
  } catch (const store::StoreError& error) {
    if (error.get_error_number() != EPERM) throw;
    spdlog::warn(
        "clients that only a destroyed journal records are not blocklisted: that needs the capability "
        "mon 'allow command sessions' ({})",
        error.what());
    return {};
  }
}

// The check follows the caller's reads, so even a process that was frozen blocklists no client of a later
// MDS.
void blocklist_clients(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                       const AddressSet& addresses) {
  spdlog::debug("phase fence: blocklisting {} clients", addresses.size());
  if (addresses.empty()) return;
  job::require_not_stale(job);
  coordinator.confirm_lease();
  job.get_backend().cluster.blocklist_addresses(std::vector(addresses.begin(), addresses.end()),
                                                kClientBlocklistDuration);
}

}  // namespace

void fence_filesystem(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  job::enforce_fence(coordinator, job);
  coordinator.memoize_value("blocklisted_sessions", [&] {
    AddressSet addresses = read_session_addresses(coordinator.get_store(), job.get_parameters().settings);
    addresses.merge(query_connected_clients(job.get_backend().cluster, job::require_not_stale(job)));
    blocklist_clients(coordinator, job, addresses);
    return serialize(addresses.size());
  });
}

void fence_journal_clients(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  coordinator.memoize_value("blocklisted_journal_sessions", [&] {
    const AddressSet fenced = read_session_addresses(coordinator.get_store(), job.get_parameters().settings);
    AddressSet addresses;
    for (auto cursor = coordinator.open_cursor(scan::kClientAddressesDataset, {}); cursor->is_valid();
         cursor->advance()) {
      std::string address(cursor->get_payload());
      if (!fenced.contains(address)) addresses.insert(std::move(address));
    }
    blocklist_clients(coordinator, job, addresses);
    return serialize(addresses.size());
  });
}

}  // namespace nsrebuild::recovery
