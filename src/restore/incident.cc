#include "restore/incident.h"

#include <spdlog/spdlog.h>

#include "job/start_time.h"

namespace nsrebuild::restore {

Incident::Incident(std::vector<job::RecoveryJob> jobs) : jobs_(std::move(jobs)) {
  visit_jobs([&](const job::RecoveryJob& job) {
    start_time_ns_ = job::read_start_time_ns(job);
    return start_time_ns_.has_value();
  });
}

void Incident::visit_jobs(const std::function<bool(const job::RecoveryJob&)>& visit) const {
  for (const job::RecoveryJob& job : jobs_) {
    try {
      if (visit(job)) return;
    } catch (const store::StoreError&) {
      throw;
    } catch (const Error& error) {
      if (&job == &jobs_.back()) throw;
      spdlog::debug("the replaced job {} is unreadable: {}", job.get_number(), error.what());
    }
  }
}

}  // namespace nsrebuild::restore
