// A backup as a job of the engine, in the state pool. It is never resumed, and needs no fence.
#pragma once

#include "backup/backup_pool.h"
#include "job/recovery_job.h"

namespace nsrebuild::backup {

// Deletes what an earlier, unfinished backup has left, even a running one. Returns the complete new backup.
// Throws Error(kRefused) unless all ranks are active at its start and at its end.
Manifest create_backup(const job::Backend& backend, const job::JobCounter& counter, const BackupPool& pool,
                       const engine::WorkerOptions& options,
                       const std::function<void(const engine::JobStatus&)>& on_progress);

// Works on the running backup of `counter`, if there is one, until it ends or options.should_stop.
void serve_backup(const job::Backend& backend, const job::JobCounter& counter,
                  const engine::WorkerOptions& options);

// Throws Error(kRefused) unless all ranks of the filesystem are active.
store::FilesystemInfo require_active_filesystem(store::Cluster& cluster, const std::string& name);

}  // namespace nsrebuild::backup
