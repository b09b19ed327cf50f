#include "job/writer_registry.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "store/omap_paging.h"

namespace nsrebuild::job {
namespace {

constexpr uint64_t kShardCount = 64;
// An address includes the nonce of one client instance, so the entry never affects another client.
constexpr std::chrono::seconds kBlocklistDuration = std::chrono::hours(24 * 365 * 10);
constexpr char kBlocklistedKeyPrefix[] = "blocklisted/";  // In the control object.
constexpr char kCreatingKeySuffix[] = ".create";

struct WriterEntry {
  uint64_t job_number = 0;
  std::vector<std::string> client_addresses;
  NSREBUILD_FIELDS(job_number, client_addresses)
};

store::ObjectId get_shard_object(const RecoveryJob& job, uint64_t index) {
  return {job.get_location().pool, "",
          fmt::format("fs{}.writers{}", job.get_counter().get_series().filesystem_id, index)};
}

}  // namespace

WriterRegistration::WriterRegistration(const RecoveryJob& job, bool creates_objects)
    : store_(job.get_store()) {
  const uint64_t id = job.get_backend().runtime.generate_random();
  shard_ = get_shard_object(job, id % kShardCount);
  key_ = fmt::format("{:016x}{}", id, creates_objects ? kCreatingKeySuffix : "");
  const WriterEntry entry{job.get_number(), job.get_backend().cluster.get_client_addresses()};
  store_.write_object({.object = shard_, .set_omap = {{key_, serialize(entry)}}});
}

void WriterRegistration::remove_entry() const {
  store_.write_object({.object = shard_, .require_exists = true, .remove_omap_keys = {key_}});
}

void blocklist_registered_writers(const RecoveryJob& job, uint64_t last_job_number,
                                  WriterSelection selection) {
  std::vector<store::ReadRequest> reads;
  for (uint64_t index = 0; index < kShardCount; ++index) {
    reads.push_back({.object = get_shard_object(job, index), .omap_range = store::OmapRange{}});
  }
  const std::vector<store::ReadResult> shards = store::read_all_pages(job.get_store(), reads);

  std::set<std::string> addresses;
  std::vector<store::WriteRequest> removals;
  for (size_t index = 0; index < shards.size(); ++index) {
    store::WriteRequest removal{.object = reads[index].object, .require_exists = true};
    for (const auto& [key, value] : shards[index].omap) {
      if (selection == WriterSelection::kCreating && !key.ends_with(kCreatingKeySuffix)) continue;
      const auto entry = deserialize<WriterEntry>(value);
      if (entry.job_number > last_job_number) continue;
      addresses.insert(entry.client_addresses.begin(), entry.client_addresses.end());
      removal.remove_omap_keys.push_back(key);
    }
    if (selection == WriterSelection::kCreating && removal.remove_omap_keys.empty()) continue;
    if (removal.remove_omap_keys.size() == shards[index].omap.size()) {
      removal = {.object = reads[index].object, .require_version = shards[index].version, .remove = true};
    }
    if (shards[index].exists) removals.push_back(std::move(removal));
  }
  store::Cluster& cluster = job.get_backend().cluster;
  for (const std::string& address : cluster.get_client_addresses()) addresses.erase(address);
  if (!addresses.empty()) {
    spdlog::info("blocklisting the nsrebuild processes that were interrupted during a write: {}",
                 fmt::join(addresses, ", "));
    blocklist_writers(job, std::vector(addresses.begin(), addresses.end()));
  }
  if (!removals.empty()) job.get_store().write_batch(removals);
}

void blocklist_writers(const RecoveryJob& job, std::span<const std::string> addresses,
                       std::optional<std::chrono::seconds> duration) {
  job.get_backend().cluster.blocklist_addresses(addresses, duration.value_or(kBlocklistDuration));
  store::WriteRequest request{.object = job.get_control_object().get_object_id(), .require_exists = true};
  for (const std::string& address : addresses) request.set_omap[kBlocklistedKeyPrefix + address];
  job.get_store().write_object(request);
}

std::set<std::string> read_blocklisted_writers(const RecoveryJob& job) {
  std::set<std::string> addresses;
  store::for_each_omap_entry(job.get_store(), job.get_control_object().get_object_id(), kBlocklistedKeyPrefix,
                             [&](const std::string& key, const std::string& /*value*/) {
                               addresses.insert(key.substr(std::size(kBlocklistedKeyPrefix) - 1));
                             });
  return addresses;
}

}  // namespace nsrebuild::job
