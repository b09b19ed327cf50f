// Which backup a job uses, and which ones may be deleted.
#pragma once

#include "backup/backup_pool.h"
#include "job/recovery_job.h"

namespace nsrebuild::backup {

constexpr std::string_view kLatestId = "latest";

// Returns nullopt if the filesystem has no backup pool.
std::optional<BackupPool> find_backup_pool(const job::Backend& backend, const std::string& filesystem_name);
// Like find_backup_pool, but throws Error(kRefused) if there is none.
BackupPool open_backup_pool(const job::Backend& backend, const std::string& filesystem_name);

FilesystemIdentity read_identity(store::ObjectReader& reader, const store::FilesystemInfo& filesystem);
// Returns the identity that the filesystem had before the failure that `job` repairs.
FilesystemIdentity read_identity(const job::RecoveryJob& job);

// Whether the backup ended before the job began. A later one has the repair's attributes.
bool is_before_job(const Manifest& manifest, const job::RecoveryJob& job);
// Returns what `latest` means for `job`, newest first: of such backups of its filesystem, the newest whole
// one and the partial ones after it.
std::vector<Manifest> select_latest_backups(const std::vector<BackupListing>& listings,
                                            const job::RecoveryJob& job);
// Returns the ids of those backups for all of `jobs`.
std::set<std::string> list_required_ids(const std::vector<BackupListing>& listings,
                                        std::span<const job::RecoveryJob> jobs);

// For example "backup 2026-01-31_02-00-00.123 (UTC), 0.5 days old".
std::string describe_backup(const Manifest& manifest);
// Returns nullopt if `job` has no such backup, or if the backup pool is forbidden or has an inactive PG.
std::optional<std::string> describe_latest_backup(const job::RecoveryJob& job);

// Keeps the newest `count` whole backups, the partial ones among them, and what `jobs` need. Returns the
// deleted ids.
std::vector<std::string> delete_old_backups(const BackupPool& pool, uint64_t count,
                                            std::span<const job::RecoveryJob> jobs);

}  // namespace nsrebuild::backup
