#include "admin/blocklist_check.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "admin/former_clients.h"
#include "admin/preconditions.h"
#include "job/writer_registry.h"

namespace nsrebuild::admin {
namespace {

// An earlier job may have emptied the session maps, and then has the only record of the clients.
void add_recorded_addresses(const job::RecoveryJob& job, const job::JobCounter& counter, uint64_t last_number,
                            std::set<std::string>& addresses) {
  for (const job::RecoveryJob& earlier : job::RecoveryJob::list_jobs(job.get_backend(), counter)) {
    if (earlier.get_number() > last_number) continue;
    if (has_served_clients(earlier, job)) break;
    for (const store::ClientInstance& client : read_former_clients(earlier).blocklisted)
      addresses.insert(client.address);
    addresses.merge(job::read_blocklisted_writers(earlier));
  }
}

}  // namespace

// An address names one client instance, so even a process that was frozen blocklists no later client.
void restore_blocklist(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  std::set<std::string> expected_addresses;
  add_recorded_addresses(job, job.get_counter(), job.get_number(), expected_addresses);
  // Until `job` writes, the pointer may name the jobs of another state pool.
  const job::StatePointer pointer(job.get_backend(), filesystem.metadata_pool);
  const std::optional<job::JobSeries>& series = pointer.get_series();
  if (series && !pointer.is_finished() && series != job.get_counter().get_series() &&
      job::find_state_pool(job.get_backend(), filesystem, *series)) {
    add_recorded_addresses(job, {job.get_backend(), *series, filesystem.name}, UINT64_MAX,
                           expected_addresses);
  }
  if (expected_addresses.empty()) return;

  store::Cluster& cluster = job.get_backend().cluster;
  std::vector<std::string> missing_addresses;
  absl::c_set_difference(expected_addresses, cluster.list_blocklisted_addresses(),
                         std::back_inserter(missing_addresses));
  if (missing_addresses.empty()) return;
  require_capability(kMonitorCapability,
                     [&] { cluster.blocklist_addresses(missing_addresses, kClientBlocklistDuration); });
  spdlog::warn("former clients that had left the blocklist, and are blocklisted again: {}",
               missing_addresses.size());
}

}  // namespace nsrebuild::admin
