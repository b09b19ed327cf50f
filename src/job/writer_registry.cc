#include "job/writer_registry.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <mutex>

#include "store/omap_paging.h"

namespace nsrebuild::job {
namespace {

constexpr uint64_t kShardCount = 64;
// An address includes the nonce of one client instance, so the entry never affects another client.
constexpr std::chrono::seconds kBlocklistDuration = std::chrono::hours(24 * 365 * 10);
constexpr char kBlocklistedKeyPrefix[] = "blocklisted/";  // In the control object.

struct WriterEntry {
  uint64_t job_number = 0;
  std::vector<std::string> client_addresses;
  NSREBUILD_FIELDS(job_number, client_addresses)
};

store::ObjectId get_shard_object(const RecoveryJob& job, uint64_t index) {
  return {job.get_location().pool, "",
          fmt::format("fs{}.writers{}", job.get_counter().get_series().filesystem_id, index)};
}

std::string format_entry_key(uint64_t entry_id) { return fmt::format("{:016x}", entry_id); }

}  // namespace

WriterRegistration::WriterRegistration(RecoveryJob job)
    : job_(std::move(job)), mutex_(job_.get_backend().runtime.create_mutex()) {}

void WriterRegistration::hold_entry(const std::function<void()>& body) {
  ++holder_count_;
  try {
    body();
  } catch (...) {
    release_entry();
    throw;
  }
  release_entry();
}

void WriterRegistration::add_entry() {
  const std::lock_guard lock(*mutex_);
  if (entry_id_) return;
  uint64_t id = job_.get_backend().runtime.generate_random();
  for (uint64_t count = 1;
       count < kShardCount && job_.get_store().is_suspect(get_shard_object(job_, id % kShardCount)); ++count)
    ++id;
  const WriterEntry entry{job_.get_number(), job_.get_backend().cluster.get_client_addresses()};
  job_.get_store().write_object({.object = get_shard_object(job_, id % kShardCount),
                                 .set_omap = {{format_entry_key(id), serialize(entry)}}});
  entry_id_ = id;
}

bool WriterRegistration::confirm_entry(const std::function<void()>& check_control) {
  std::unique_lock lock(*mutex_);
  const std::optional<uint64_t> id = entry_id_;
  if (id && id == confirmed_entry_id_) return false;
  lock.unlock();
  check_control();
  lock.lock();
  if (id) confirmed_entry_id_ = id;
  return true;
}

void WriterRegistration::release_entry() {
  if (--holder_count_ > 0) return;
  const std::lock_guard lock(*mutex_);
  if (holder_count_ > 0 || is_retained_ || !entry_id_) return;
  const uint64_t id = *std::exchange(entry_id_, std::nullopt);
  job_.get_store().write_object({.object = get_shard_object(job_, id % kShardCount),
                                 .require_exists = true,
                                 .remove_omap_keys = {format_entry_key(id)}});
}

void blocklist_registered_writers(const RecoveryJob& job, uint64_t last_job_number) {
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
      const auto entry = deserialize<WriterEntry>(value);
      if (entry.job_number > last_job_number) continue;
      addresses.insert(entry.client_addresses.begin(), entry.client_addresses.end());
      removal.remove_omap_keys.push_back(key);
    }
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

void blocklist_writers(const RecoveryJob& job, std::span<const std::string> addresses) {
  job.get_backend().cluster.blocklist_addresses(addresses, kBlocklistDuration);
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
