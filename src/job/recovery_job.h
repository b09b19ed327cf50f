// Finds, creates and deletes the jobs of a filesystem.
//
// Jobs are numbered from 1, and each has its own RADOS namespace in the state pool. A number is never reused,
// so a process that outlives its job cannot affect a later one.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "engine/job.h"
#include "evidence/settings.h"
#include "job/backend.h"
#include "job/control.h"
#include "job/state_pointer.h"
#include "plan/plan.h"
#include "scan/scan.h"
#include "store/cluster.h"

namespace nsrebuild::job {

// Covers JobParameters, Control, the directory commits and the object claims.
constexpr uint32_t kJobFormatVersion = 3;
// Raise it with each fix that changes the evidence or the plan of some filesystem.
constexpr uint32_t kPlannerRevision = 5;
// The engine value that holds the PlanSummary. Setting it commits the plan.
constexpr std::string_view kPlanValue = "plan";
// The engine value that holds the scan::ScanTotals. It is set before kPlanValue.
constexpr std::string_view kScanTotalsValue = "scan_totals";

struct JobSelector {
  std::string filesystem_name;
  std::string state_pool_name;  // Empty: the pool that the StatePointer names, or get_state_pool_name().
  uint64_t job_number = 0;      // 0: the latest job.

  std::string get_state_pool_name() const;  // The default is "nsrebuild.<filesystem_name>".
};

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

// Returns nullopt if the state pool of `series` no longer exists.
std::optional<store::PoolInfo> find_state_pool(const Backend& backend,
                                               const store::FilesystemInfo& filesystem,
                                               const JobSeries& series);

// The object in the state pool that holds the number of a filesystem's newest job.
class JobCounter {
 public:
  // `filesystem_name` is the current name. It replaces the one that the jobs have stored.
  JobCounter(const Backend& backend, const JobSeries& series, std::string filesystem_name);
  // Follows the StatePointer, unless `selector` names another pool or leads to a job that has not ended.
  // Returns nullopt if the state pool does not exist. Throws Error(kRefused) if the filesystem does not.
  // A new job does not follow a finished one into another pool, where the agents would not look for it.
  static std::optional<JobCounter> find(const Backend& backend, const JobSelector& selector,
                                        bool is_for_new_job = false);

  // 0 before the first job. It searches for the newest job if the object is absent or may be damaged.
  uint64_t read_number() const;
  uint64_t read_stored_number() const;  // One read. 0 if the object is absent or damaged.
  void restore_number() const;          // Rewrites an object that differs from read_number.
  void raise_number(uint64_t number) const;
  // Tells a deleted job from one that has lost its objects. A deletion by an earlier release has no record,
  // and the records are lost with the counter.
  void record_deletion(uint64_t number) const;
  bool has_deletion_record(uint64_t number) const;
  void notify_agents() const;  // Calls each watcher's `on_change`. raise_number includes it.
  // `on_change` may be missed or repeated. `random_number` spreads the watchers over several objects.
  std::unique_ptr<store::Watch> watch_number(uint64_t random_number,
                                             const std::function<void()>& on_change) const;
  engine::JobLocation get_job_location(uint64_t number) const;
  engine::JobLocation get_verification_location() const;
  store::ObjectStore& get_store() const { return *store_; }  // Writes only to the state pool.
  const JobSeries& get_series() const { return series_; }
  const std::string& get_filesystem_name() const { return filesystem_name_; }
  bool operator==(const JobCounter&) const = default;

 private:
  store::ObjectId get_watch_object(uint64_t index) const;
  uint64_t search_newest_number() const;
  bool has_open_job() const;

  store::ObjectStore* store_;
  JobSeries series_;
  std::string filesystem_name_;
  store::ObjectId object_;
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

// Whether a job of the current incident has left a write in the filesystem. It reads only control objects, so
// it includes a job that has lost its job object.
bool has_unfinished_writes(const JobCounter& counter);

// Throws Error(kRefused) if `bytes` has a newer format version.
plan::PlanSummary decode_plan_summary(std::string_view bytes);

}  // namespace nsrebuild::job
