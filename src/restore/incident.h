// A job, and the jobs that it has replaced without a rollback. Together they have written one repair.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::restore {

class Incident {
 public:
  // `jobs` are oldest first, and not empty. Each has a plan.
  explicit Incident(std::vector<job::RecoveryJob> jobs);

  const job::RecoveryJob& get_last_job() const { return jobs_.back(); }
  // Of the first job that has one: see job::read_start_time_ns.
  std::optional<int64_t> get_start_time_ns() const { return start_time_ns_; }
  // Calls `visit` for each job, oldest first, until it returns true. It skips a replaced job whose
  // state is damaged.
  void visit_jobs(const std::function<bool(const job::RecoveryJob&)>& visit) const;

 private:
  std::vector<job::RecoveryJob> jobs_;
  std::optional<int64_t> start_time_ns_;
};

}  // namespace nsrebuild::restore
