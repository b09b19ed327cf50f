// Follows the filesystem's recovery job: no plan, then a committed plan, then closed. Thread-safe.
#pragma once

#include <chrono>
#include <map>
#include <string>

#include "publish/plan_reader.h"
#include "transaction/mount_lease.h"
#include "tree/view_resolver.h"

namespace nsrebuild::mount {

using cephfs::InodeNumber;
using tree::Node;
using tree::NodePtr;

class JobMonitor {
 public:
  // Does not use the plan of a job that has already ended, or on whose objects an MDS has run.
  JobMonitor(const job::Backend& backend, job::JobSelector selector, store::FilesystemInfo filesystem,
             job::WriteCheck check_first_write);

  // Returns null if there was no plan at most kCacheTimeout ago. Throws ESTALE once the mount is closed.
  std::shared_ptr<publish::PlanReader> get_plan();
  // Like get_plan, but the result is at least as new as the call.
  std::shared_ptr<publish::PlanReader> read_plan();
  // Reads the job and the MDS map, and closes the mount if the job has ended or an MDS has started.
  void poll_job();

  engine::Runtime& get_runtime() const { return backend_.runtime; }
  const job::WriteCheck& get_write_check() const { return check_first_write_; }

  // Permanently ends reads and writes. `reason` is a clause for the user.
  void close_mount(const std::string& reason);
  bool is_closed() const;
  // Returns text that tells users what the mount currently permits.
  std::string describe_state() const;

 private:
  struct SeriesOrder {
    bool operator()(const job::JobSeries& left, const job::JobSeries& right) const {
      return std::tie(left.state_pool, left.filesystem_id) < std::tie(right.state_pool, right.filesystem_id);
    }
  };

  std::optional<job::JobCounter> find_hidden_counter();
  std::optional<job::RecoveryJob> find_job();
  void check_undoable_job(bool has_newer_job);
  void check_hidden_jobs(const std::optional<job::JobCounter>& counter);
  void update_plan();
  void load_plan(const job::RecoveryJob& job);
  std::shared_ptr<publish::PlanReader> get_cached_plan() const;

  job::Backend backend_;
  job::JobSelector selector_;
  store::FilesystemInfo filesystem_;
  job::WriteCheck check_first_write_;

  mutable std::mutex mutex_;
  // Per series, the newest job that has been followed or that existed when the mount started.
  std::map<job::JobSeries, uint64_t, SeriesOrder> last_job_numbers_;
  std::optional<job::JobSeries> series_;  // That of the job that was found last.
  std::optional<job::RecoveryJob> job_;
  std::optional<job::RecoveryJob> undoable_job_;  // It had written every repair when the mount started.
  std::shared_ptr<publish::PlanReader> plan_;
  engine::Duration polled_at_{};
  std::string close_reason_;
};

}  // namespace nsrebuild::mount
