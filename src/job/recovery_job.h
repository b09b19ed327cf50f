// Finds, creates and deletes the jobs of a filesystem.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "engine/job.h"
#include "evidence/settings.h"
#include "job/backend.h"
#include "job/control.h"
#include "job/job_counter.h"
#include "job/state_pointer.h"
#include "plan/plan.h"
#include "scan/scan.h"
#include "store/cluster.h"

namespace nsrebuild::job {

// Covers JobParameters, Control, the directory commits and the object claims.
constexpr uint32_t kJobFormatVersion = 4;
// Raise it with each fix that changes the evidence or the plan of some filesystem.
constexpr uint32_t kPlannerRevision = 6;
// The engine value that holds the PlanSummary. Setting it commits the plan.
constexpr std::string_view kPlanValue = "plan";
// The engine value that holds the scan::ScanTotals. It is set before kPlanValue.
constexpr std::string_view kScanTotalsValue = "scan_totals";

// Fixed when the job is created.
struct JobParameters {
  std::string filesystem_name;
  int64_t filesystem_id = 0;
  // From the MDS map. It changes whenever an MDS that held a rank stops.
  uint64_t last_failure_id = 0;
  evidence::Settings settings;
  scan::ScanOptions scan_options;
  uint32_t format_version = kJobFormatVersion;
  uint64_t mds_map_epoch = 0;
  uint32_t planner_revision = 0;  // The kPlannerRevision of the job's creator, or 0 if it had none.
  static constexpr size_t kRequiredFieldCount = 7;
  NSREBUILD_FIELDS(format_version, filesystem_name, filesystem_id, last_failure_id, settings, scan_options,
                   mds_map_epoch, planner_revision)

  bool has_current_planner() const {
    return format_version == kJobFormatVersion && planner_revision == kPlannerRevision;
  }
};

// A copyable handle. Every method is thread-safe.
class RecoveryJob {
 public:
  // Returns nullopt if the job does not exist. Throws Error(kRefused) if the filesystem does not.
  // A partly deleted job does not exist, and its deletion is finished if the caller's key permits that.
  static std::optional<RecoveryJob> find(const Backend& backend, const JobSelector& selector);
  // Like find, but without a monitor query.
  static std::optional<RecoveryJob> find_by_number(const Backend& backend, const JobCounter& counter,
                                                   uint64_t number);
  // Like find, but throws Error(kRefused) if the job does not exist.
  static RecoveryJob open(const Backend& backend, const JobSelector& selector);
  // Creates the job after `previous_number` (0 if there is no job), or joins it if a concurrent caller has.
  static RecoveryJob create_or_join(const Backend& backend, const JobCounter& counter,
                                    const JobParameters& parameters, uint64_t previous_number);
  // The existing jobs of `counter`, newest first.
  static std::vector<RecoveryJob> list_jobs(const Backend& backend, const JobCounter& counter);
  // The numbers of the filesystem's existing jobs, ascending.
  static std::vector<uint64_t> list_numbers(const Backend& backend, const JobSelector& selector);
  // If the selected job is partly deleted, finishes that and returns its number.
  static std::optional<uint64_t> finish_deletion(const Backend& backend, const JobSelector& selector);

  uint64_t get_number() const { return number_; }
  const Backend& get_backend() const { return backend_; }
  // Reads every pool, and writes only to the state pool.
  store::ObjectStore& get_store() const { return backend_.open_state_store(location_.pool); }
  const engine::JobLocation& get_location() const { return location_; }
  const JobParameters& get_parameters() const { return parameters_; }
  // Its open_datasets() reads plan::kPlanDatasets, if it is called after the plan is committed.
  const engine::Job& get_engine_job() const { return engine_job_; }
  ControlObject get_control_object() const { return {get_store(), location_}; }
  const JobCounter& get_counter() const { return counter_; }
  // Whether the job still exists, and no later job has been created.
  bool is_newest() const;

  // Returns nullopt until the plan is committed.
  std::optional<plan::PlanSummary> read_plan_summary() const;

  // Whether every rank still has the interlock that this job stored before any MDS ran.
  bool holds_interlock() const;
  // Whether an MDS that the interlock did not stop has failed or stopped since the job was created.
  bool has_mds_run(const store::FilesystemInfo& filesystem) const;
  // Returns why the job's evidence no longer describes `filesystem`: an MDS holds or has held a rank since
  // the job was created, or the pools or ranks differ. Returns nullopt if it still does.
  std::optional<std::string> find_stale_reason(const store::FilesystemInfo& filesystem) const;
  // The same, for the filesystem's current MDS map.
  std::optional<std::string> query_stale_reason() const;

  // Returns the options with which a later job repeats this one, each after a space.
  std::string format_options() const;

  // Deletes all of the job's objects, and the StatePointer with the last job of the series. An interrupted
  // deletion can be repeated.
  void delete_state() const;
  // Removes the StatePointer if no job of the series has left a write in the filesystem, or may still make
  // one.
  void release_state_pointer() const;

 private:
  RecoveryJob(const Backend& backend, JobCounter counter, uint64_t number, engine::Job engine_job);

  void remove_state_pointer_unless(const std::function<bool(const RecoveryJob&)>& needs_pointer) const;

  Backend backend_;
  JobCounter counter_;
  uint64_t number_;
  engine::JobLocation location_;
  engine::Job engine_job_;
  JobParameters parameters_;
};

// Throws Error(kRefused) if `bytes` has a newer format version.
plan::PlanSummary decode_plan_summary(std::string_view bytes);

}  // namespace nsrebuild::job
