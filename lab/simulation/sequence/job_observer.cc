#include "lab/simulation/sequence/job_observer.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "lab/simulation/sequence/violation.h"

namespace nsrebuild::lab {

using job::Phase;

JobObserver::JobObserver(Site& site) : site_(site) {
  site.on_state_write = [this](const SiteProcess& process, const store::WriteRequest& request) {
    observe_write(process, request);
  };
}

bool JobObserver::has_scan_started() const {
  constexpr uint64_t kMinWriteCount = 3;
  if (scan_.write_count < kMinWriteCount) return false;
  // `plan` first runs a request on the job that it replaces.
  const JobState job = read_newest_job(site_, scan_.job);
  return job.key == scan_.job && job.is_running && job.phase == Phase::kPlanning;
}

// The entries of nsrebuild's own processes stay: one that wakes before the next command cannot be stopped.
void JobObserver::clear_blocklist() {
  spdlog::info("the operator takes the former client off the blocklist");
  site_.get_cluster().update_state([&](MemoryClusterState& state) {
    if (state.blocklist.erase(site_.former_client_address) > 0) site_.count_event("blocklist cleared");
  });
  for (const JobState& job : list_newest_jobs(site_)) {
    if (job.phase > Phase::kRepaired || (job.phase == Phase::kRepaired && has_process(job.key)))
      jobs_past_blocklist_check_.insert(job.key);
  }
}

// Whether a process that has written to the job is running or frozen.
bool JobObserver::has_process(const JobKey& key) const {
  const auto writers = writers_by_job_.find(key);
  return writers != writers_by_job_.end() &&
         absl::c_any_of(writers->second, [](const SiteProcess* process) { return !process->has_ended; });
}

void JobObserver::record_recreation() {
  processes_frozen_at_recreation_.clear();
  for (const SiteProcess& process : site_.get_processes()) {
    if (process.node->get_process().is_paused()) processes_frozen_at_recreation_.insert(&process);
  }
}

void JobObserver::check_opening_of_recreated_map() const {
  const SiteProcess* process = site_.get_opening_process();
  if (process != nullptr && !processes_frozen_at_recreation_.contains(process))
    throw Violation("{} has made a recreated MDS map joinable before its ranks are protected", process->name);
}

void JobObserver::record_clean_stop() {
  for (const JobState& job : list_newest_jobs(site_)) {
    if (job.phase < Phase::kRepaired) jobs_before_clean_stop_.insert(job.key);
  }
}

void JobObserver::check_reopening(const JobState& job) {
  checked_job_ = job.key;
  has_mount_written_ = false;
  const std::string address = std::exchange(site_.former_client_address, "");
  // No job restores the entries of a replaced repair on which an MDS has run.
  const bool has_mds_run =
      absl::c_any_of(std::exchange(failure_ids_of_replaced_repairs_, {}),
                     [&](const auto& repair) { return repair.second != job.last_failure_id; });
  if (activated_job_ != job.key) return;  // The operator has started the MDS.
  if (jobs_before_clean_stop_.contains(job.key))
    throw Violation("job {} has published a plan from before an MDS ran", job.number);
  if (address.empty() || has_mds_run || jobs_past_blocklist_check_.contains(job.key)) return;
  if (!site_.get_cluster().list_blocklisted_addresses().contains(address))
    throw Violation("job {} has reopened the filesystem to a former client", job.number);
}

void JobObserver::observe_write(const SiteProcess& process, const store::WriteRequest& request) {
  const JobKey key{request.object.pool, request.object.rados_namespace};
  writers_by_job_[key].insert(&process);
  if (&process == scan_.process && request.object.name == "job")
    scan_.write_count = std::exchange(scan_.job, key) == key ? scan_.write_count + 1 : 0;
  if (request.object.name != "recovery_control" || !request.set_omap.contains("control")) return;

  const auto control = deserialize<job::Control>(request.set_omap.at("control"));
  if (control.has_writes() && (!job::is_final_phase(control.phase) || control.phase == Phase::kAbandoned))
    writing_job_ = key;
  has_mount_written_ |= control.has_client_writes && control.phase <= Phase::kPublishing;
  if (control.phase == Phase::kActivating) activated_job_ = key;
  // The job may have emptied the session maps, and then has the only record of the former client.
  // The MDS of an activated job is not checked if a concurrent command has created a newer job by then.
  if (control.phase == Phase::kFinished && (key != activated_job_ || key != checked_job_))
    failure_ids_of_replaced_repairs_.emplace(key, read_newest_job(site_, key).last_failure_id);
  if (control.phase == Phase::kRetired && failure_ids_of_replaced_repairs_.contains(key))
    site_.former_client_address.clear();

  if (&process != &site_.get_processes().back() || &process == scan_.process || key != scan_.job) return;
  const JobState job = read_newest_job(site_, key);
  if (scan_.process->node->is_live() && job.key == key && job.is_running && !job.has_plan)
    site_.report_violation(fmt::format("{} ended job {} during its scan", process.name, job.number));
}

}  // namespace nsrebuild::lab
