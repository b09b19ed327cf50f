// Follows the processes' writes to the state pools, and checks the preconditions that the model cannot see.
#pragma once

#include "lab/simulation/sequence/job_states.h"

namespace nsrebuild::lab {

class JobObserver {
 public:
  explicit JobObserver(Site& site);

  // The newest job in the series of the last job that has changed its phase after a write to the filesystem.
  JobState read_writing_job() const { return read_newest_job(site_, writing_job_); }

  // Until the next call, it is a violation if the latest process ends the job that `plan` scans. May be null.
  void watch_scan(const SiteProcess* plan) { scan_ = {plan}; }
  // Whether that process has created its job and runs its request.
  bool has_scan_started() const;

  // Whether a mount has written since an MDS last served a complete repair.
  bool has_mount_written() const { return has_mount_written_; }

  // Takes the former client off the blocklist.
  void clear_blocklist();
  void record_clean_stop();
  // Call it when the operator has recreated the MDS map.
  void record_recreation();
  // Call it when an MDS runs on a recreated map that no job has prepared. Throws Violation if a process has
  // made that map joinable, unless it was frozen when the map was recreated: a monitor command has no guard.
  void check_opening_of_recreated_map() const;
  // Call it when an MDS begins to serve the repair of `job`. Throws Violation if the job should not have let
  // it.
  void check_reopening(const JobState& job);

 private:
  // A process, and its consecutive writes to the object `job` of one job.
  struct Scan {
    const SiteProcess* process = nullptr;
    JobKey job{-1, ""};
    uint64_t write_count = 0;
  };

  bool has_process(const JobKey& key) const;
  void observe_write(const SiteProcess& process, const store::WriteRequest& request);

  Site& site_;
  JobKey writing_job_;
  JobKey activated_job_;
  JobKey checked_job_;  // By the latest check_reopening.
  std::set<JobKey> jobs_past_blocklist_check_;
  std::set<JobKey> jobs_before_clean_stop_;
  // The jobs that were finished without a checked activation since an MDS last served.
  std::map<JobKey, uint64_t> failure_ids_of_replaced_repairs_;
  std::map<JobKey, std::set<const SiteProcess*>> writers_by_job_;
  std::set<const SiteProcess*> processes_frozen_at_recreation_;
  Scan scan_;
  bool has_mount_written_ = false;
};

}  // namespace nsrebuild::lab
