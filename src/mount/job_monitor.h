// Follows the filesystem's recovery job: no plan, then a committed plan, then closed. Thread-safe.
#pragma once

#include <atomic>
#include <chrono>
#include <string>

#include "mount/plan.h"

namespace nsrebuild::mount {

// How long cached state is used without a new read, where another process can change it.
constexpr std::chrono::seconds kCacheTimeout{1};

class JobMonitor {
 public:
  // Does not use the plan of a job that has already ended, or that is stale for `filesystem`.
  JobMonitor(const job::Backend& backend, job::JobSelector selector, store::FilesystemInfo filesystem);

  // Returns null if there was no plan at the latest poll, which it repeats after kCacheTimeout. Throws ESTALE
  // once the mount is closed.
  std::shared_ptr<Plan> get_plan();
  // Like get_plan, but the result is at least as new as the call.
  std::shared_ptr<Plan> read_plan();
  // Reads the job and the MDS map, and closes the mount if the job has ended or an MDS has started.
  void poll_job();

  // Whether the mount follows no plan because the newest job had written every repair when the mount started.
  bool is_tree_repaired() const;
  // As of the latest read of the job.
  bool has_client_writes() const { return has_client_writes_; }

  engine::Runtime& get_runtime() const { return backend_.runtime; }

  // Permanently ends reads and writes. `reason` is a clause for the user.
  void close_mount(const std::string& reason);
  bool is_closed() const;
  // Returns text that tells users what the mount currently permits.
  std::string describe_state() const;

 private:
  std::optional<job::RecoveryJob> find_job();
  void check_undoable_job(bool has_newer_job);
  void update_plan();
  void load_plan(const job::RecoveryJob& job);
  std::shared_ptr<Plan> get_cached_plan() const;

  job::Backend backend_;
  job::JobSelector selector_;
  store::FilesystemInfo filesystem_;

  mutable std::mutex mutex_;
  uint64_t last_job_number_ = 0;
  std::optional<job::RecoveryJob> job_;
  std::optional<job::RecoveryJob> undoable_job_;  // It had written every repair when the mount started.
  std::shared_ptr<Plan> plan_;
  engine::Duration polled_at_{};
  std::string close_reason_;
  std::atomic<bool> has_client_writes_ = false;
};

}  // namespace nsrebuild::mount
