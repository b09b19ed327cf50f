// Follows the filesystem's recovery job: no plan, then a committed plan, then closed. Thread-safe.
#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <string>

#include "mount/replaced_plans.h"

namespace nsrebuild::mount {

// How long cached state is used without a new read, where another process can change it.
constexpr std::chrono::seconds kCacheTimeout{1};

class LoggedWrites;

class JobMonitor {
 public:
  // Does not use the plan of a job that has already ended, or on whose objects an MDS has run.
  JobMonitor(const job::Backend& backend, job::JobSelector selector, store::FilesystemInfo filesystem);

  // Returns null if there was no plan at the latest poll, which it repeats once that has expired. Throws
  // ESTALE once the mount is closed.
  std::shared_ptr<Plan> get_plan();
  // Like get_plan, but the result is at least as new as the call.
  std::shared_ptr<Plan> read_plan();
  // Reads the job and the MDS map, and closes the mount if the job has ended or an MDS has started.
  void poll_job();

  // Whether the mount follows no plan because the newest job had written every repair when the mount started.
  bool is_tree_repaired() const;
  // Those that had been replaced when the mount started. A later replacement closes it.
  const Plans& get_replaced_plans() const { return replaced_plans_; }
  // As of the latest read of the job.
  bool has_client_writes() const { return has_client_writes_; }
  // As of the latest poll. Null unless a mount has written.
  std::shared_ptr<const LoggedWrites> get_logged_writes() const;

  engine::Runtime& get_runtime() const { return backend_.runtime; }

  // Permanently ends reads and writes. `reason` is a clause for the user.
  void close_mount(const std::string& reason);
  bool is_closed() const;
  // Returns text that tells users what the mount currently permits.
  std::string describe_state() const;

 private:
  struct SeriesOrder {
    bool operator()(const job::JobSeries& left, const job::JobSeries& right) const {
      return left.tie_fields() < right.tie_fields();
    }
  };

  std::optional<job::JobCounter> find_hidden_counter();
  void check_hidden_jobs(const std::optional<job::JobCounter>& counter);
  std::optional<job::RecoveryJob> find_job();
  void check_undoable_job(bool has_newer_job);
  void update_plan();
  void update_logged_writes();
  void load_plan(const job::RecoveryJob& job);
  std::shared_ptr<Plan> get_cached_plan() const;

  job::Backend backend_;
  job::JobSelector selector_;
  store::FilesystemInfo filesystem_;
  Plans replaced_plans_;

  mutable std::mutex mutex_;
  // Per series, the newest job that has been followed or that existed when the mount started.
  std::map<job::JobSeries, uint64_t, SeriesOrder> last_job_numbers_;
  std::optional<job::JobSeries> series_;  // That of the job that was found last.
  std::optional<job::RecoveryJob> job_;
  std::optional<job::RecoveryJob> undoable_job_;  // It had written every repair when the mount started.
  std::shared_ptr<Plan> plan_;
  std::shared_ptr<const LoggedWrites> logged_writes_;
  engine::Duration poll_expires_at_{};
  std::string close_reason_;
  std::atomic<bool> has_client_writes_ = false;
};

}  // namespace nsrebuild::mount
