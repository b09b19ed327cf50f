#include "engine/worker/peer_contacts.h"

#include <spdlog/spdlog.h>

#include "engine/driver/host_grid.h"
#include "store/operation_queue.h"

namespace nsrebuild::engine {
namespace {

constexpr Duration kContactInterval = std::chrono::seconds(20);
constexpr Duration kContactTimeout = std::chrono::seconds(5);
constexpr Duration kStopPollInterval = std::chrono::milliseconds(200);

std::vector<store::ObjectId> list_peer_objects(const JobContext& context, std::string_view host,
                                               const PrimaryHosts& hosts) {
  std::vector<WorkerInfo> workers;
  for (const auto& [origin, name] : hosts) workers.push_back({.host = name, .thread_count = 1});
  const HostGrid grid(workers);
  std::set<std::string_view> peers = grid.list_peers(host);
  const std::shared_ptr<const store::OsdPlacement> placement = context.store.get_placement();
  std::vector<bool> is_peer_osd;
  for (const std::string& osd_host : placement->osd_hosts) is_peer_osd.push_back(peers.contains(osd_host));

  std::vector<store::ObjectId> objects;
  // All trials miss a given PG with a probability of at most e^-4.
  const uint64_t trial_count = 8 * uint64_t{placement->count_pgs(context.location.pool)};
  for (uint64_t index = 0; index < trial_count && !peers.empty(); ++index) {
    store::ObjectId object = context.get_object_id("contact", index);
    const int32_t osd = placement->find_primary_osd(object);
    if (osd >= 0 && is_peer_osd[osd] && peers.erase(placement->osd_hosts[osd]) > 0)
      objects.push_back(std::move(object));
  }
  return objects;
}

}  // namespace

void PeerContacts::refresh_contacts(const JobContext& context, const std::string& host,
                                    const PrimaryHosts& hosts) {
  const Duration now = context.runtime.get_monotonic_time();
  if (hosts.empty() || (contact_time_ && now - *contact_time_ < kContactInterval)) return;
  contact_time_ = now;
  thread_ = context.runtime.start_thread([this, context, objects = list_peer_objects(context, host, hosts)] {
    try {
      const std::unique_ptr<store::OperationQueue> queue = context.store.open_queue();
      for (const store::ObjectId& object : objects)
        queue->start_read({.object = object}, [](const store::Outcome<store::ReadResult>&) {},
                          {.timeout = kContactTimeout});
      while (queue->count_pending_operations() > 0 && !is_stopping_) queue->run_callbacks(kStopPollInterval);
    } catch (const std::exception& exception) {
      spdlog::debug("cannot contact the peers: {}", exception.what());
    }
  });
}

}  // namespace nsrebuild::engine
