#include "recovery/fence.h"

#include <spdlog/spdlog.h>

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

void blocklist_clients(engine::Coordinator& coordinator, const job::RecoveryJob& job,
                       const AddressSet& addresses) {
  spdlog::debug("phase fence: blocklisting {} clients", addresses.size());
  if (addresses.empty()) return;
  coordinator.confirm_lease();
  job.get_backend().cluster.blocklist_addresses(std::vector(addresses.begin(), addresses.end()),
                                                kClientBlocklistDuration);
}

}  // namespace

void fence_filesystem(engine::Coordinator& coordinator, const job::RecoveryJob& job) {
  job::enforce_fence(coordinator, job);
  coordinator.memoize_value("blocklisted_sessions", [&] {
    const AddressSet addresses =
        read_session_addresses(coordinator.get_store(), job.get_parameters().settings);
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
