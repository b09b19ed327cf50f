// The jobs of a simulated sequence, as `status` would show them. They select steps and checks, and never
// affect the model.
#pragma once

#include "lab/simulation/sequence/site.h"

namespace nsrebuild::lab {

// The state pool and the RADOS namespace of a job.
using JobKey = std::pair<store::PoolId, std::string>;

struct JobState {
  JobKey key;
  uint64_t number = 0;
  job::Phase phase = job::Phase::kAbandoned;  // Also if it is deleted.
  bool is_scanned = false;
  bool has_plan = false;
  bool has_client_writes = false;
  bool is_running = false;
  int64_t filesystem_id = 0;
  uint64_t last_failure_id = 0;
};

// The newest job that a command without --state-pool finds.
JobState read_default_job(Site& site);
// The newest job in the series of `key`.
JobState read_newest_job(Site& site, const JobKey& key);
// The newest job of each state pool and filesystem id.
std::vector<JobState> list_newest_jobs(Site& site);

}  // namespace nsrebuild::lab
