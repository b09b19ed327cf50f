#include "backup/selection.h"

#include <absl/time/clock.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/range/adaptor/reversed.hpp>
#include <set>

#include "evidence/plausibility.h"
#include "job/backup_pool_name.h"
#include "job/start_time.h"

namespace nsrebuild::backup {
namespace {

std::optional<cephfs::Time> read_root_btime(store::ObjectReader& reader, store::PoolId metadata_pool) {
  const store::ObjectId object{metadata_pool, "", cephfs::format_base_inode_object_name(cephfs::kRootInode)};
  const std::optional<cephfs::InodeStore> root = evidence::try_decode_base_inode(
      cephfs::kRootInode, reader.read_object({object, store::ByteRange{}}).data);
  return root ? std::optional(root->inode.btime) : std::nullopt;
}

bool has_lost_root(const job::RecoveryJob& job) {
  bool is_lost = false;
  job.get_engine_job()
      .open_datasets()
      ->open_table(rules::kAuditDataset)
      ->lookup_records(std::array{evidence::get_inode_key(cephfs::kRootInode)},
                       [&](uint64_t, const rules::AuditRecord& record) {
                         is_lost |= record.finding == audit::Finding::kAttributesLost;
                       });
  return is_lost;
}

// The root keeps the btime that an earlier job has given it.
bool has_rebuilt_root(const job::RecoveryJob& job) {
  if (job.read_plan_summary() && has_lost_root(job)) return true;
  for (uint64_t number = 1; number < job.get_number(); ++number) {
    try {
      const auto earlier = job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), number);
      if (earlier && earlier->read_plan_summary() && has_lost_root(*earlier)) return true;
    } catch (const Error& error) {
      spdlog::debug("cannot read the plan of job {}: {}", number, error.what());
    }
  }
  return false;
}

}  // namespace

std::optional<BackupPool> find_backup_pool(const job::Backend& backend, const std::string& filesystem_name) {
  const std::optional<store::PoolInfo> pool =
      backend.cluster.find_pool(job::get_backup_pool_name(filesystem_name));
  if (!pool) return std::nullopt;
  return BackupPool(backend.open_state_store(pool->id), pool->id);
}

BackupPool open_backup_pool(const job::Backend& backend, const std::string& filesystem_name) {
  if (const std::optional<BackupPool> pool = find_backup_pool(backend, filesystem_name)) return *pool;
  throw Error(
      fmt::format("filesystem '{}' has no backup; `nsrebuild backup --import FILE` stores an exported one",
                  filesystem_name),
      ExitCode::kRefused);
}

FilesystemIdentity read_identity(store::ObjectReader& reader, const store::FilesystemInfo& filesystem) {
  return {filesystem.metadata_pool, filesystem.data_pools.front(),
          read_root_btime(reader, filesystem.metadata_pool)};
}

FilesystemIdentity read_identity(const job::RecoveryJob& job) {
  const evidence::Settings& settings = job.get_parameters().settings;
  return {settings.metadata_pool, settings.data_pools.front(),
          has_rebuilt_root(job) ? std::nullopt : read_root_btime(job.get_store(), settings.metadata_pool)};
}

bool is_before_job(const Manifest& manifest, const job::RecoveryJob& job) {
  // The numbers of one series of jobs need no clock, but they restart if its counter is lost.
  const bool is_same_series = manifest.job_series == job.get_counter().get_series();
  if (is_same_series && manifest.job_number < job.get_number()) return true;
  const std::optional<int64_t> start_time_ns = job::read_start_time_ns(job);
  // No backup ends while a job that has not run a stage yet keeps the filesystem stopped.
  if (!start_time_ns) return !is_same_series;
  return !manifest.job_start_times_ns.contains(*start_time_ns) && manifest.end_time_ns < *start_time_ns;
}

std::vector<Manifest> select_latest_backups(const std::vector<BackupListing>& listings,
                                            const job::RecoveryJob& job) {
  const FilesystemIdentity identity = read_identity(job);
  std::vector<Manifest> selected;
  for (const BackupListing& listing : boost::adaptors::reverse(listings)) {
    const Manifest& manifest = listing.manifest;
    if (listing.state != BackupListing::kComplete || !manifest.filesystem.matches(identity) ||
        !is_before_job(manifest, job))
      continue;
    selected.push_back(manifest);
    if (!manifest.is_partial()) break;
  }
  return selected;
}

std::set<std::string> list_required_ids(const std::vector<BackupListing>& listings,
                                        std::span<const job::RecoveryJob> jobs) {
  std::set<std::string> ids;
  for (const job::RecoveryJob& job : jobs) {
    for (const Manifest& manifest : select_latest_backups(listings, job)) ids.insert(manifest.get_id());
  }
  return ids;
}

std::string describe_backup(const Manifest& manifest) {
  return fmt::format(
      "backup {} (UTC), {:.1f} days old{}", manifest.get_id(),
      absl::FDivDuration(absl::Now() - absl::FromUnixNanos(manifest.start_time_ns), absl::Hours(24)),
      manifest.is_partial() ? ", partial" : "");
}

std::optional<std::string> describe_latest_backup(const job::RecoveryJob& job) {
  const job::Backend& backend = job.get_backend();
  try {
    const std::optional<BackupPool> pool = find_backup_pool(backend, job.get_counter().get_filesystem_name());
    if (!pool) return std::nullopt;
    if (std::ranges::any_of(backend.cluster.list_pg_placements(pool->get_pool()),
                            &store::PgPlacement::is_inactive))
      throw Error("their pool has an inactive PG");
    const std::vector<Manifest> latest = select_latest_backups(pool->list_backups(), job);
    if (latest.empty()) return std::nullopt;
    return describe_backup(latest.back()) +
           (latest.size() > 1 ? fmt::format(", and {} later partial ones", latest.size() - 1) : "");
  } catch (const Error& error) {
    spdlog::warn("cannot read the backups: {}", error.what());
  }
  return std::nullopt;
}

std::vector<std::string> delete_old_backups(const BackupPool& pool, uint64_t count,
                                            std::span<const job::RecoveryJob> jobs) {
  const std::vector<BackupListing> listings = pool.list_backups();
  const std::set<std::string> required_ids = list_required_ids(listings, jobs);
  std::vector<std::string> deleted_ids;
  for (const BackupListing& listing : boost::adaptors::reverse(listings)) {
    if (count > 0) {
      count -= listing.state == BackupListing::kComplete && !listing.manifest.is_partial() ? 1 : 0;
    } else if (listing.state != BackupListing::kNewerFormat && !required_ids.contains(listing.id) &&
               pool.delete_backup(listing)) {
      deleted_ids.push_back(listing.id);
    }
  }
  return deleted_ids;
}

}  // namespace nsrebuild::backup
