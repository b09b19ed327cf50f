// Selects the state pool of a filesystem's jobs, and numbers them.
//
// Jobs are numbered from 1, and each has its own RADOS namespace in the state pool. A number is never reused,
// so a process that outlives its job cannot affect a later one.
#pragma once

#include <optional>
#include <string>

#include "engine/job.h"
#include "job/backend.h"
#include "job/state_pointer.h"
#include "store/cluster.h"

namespace nsrebuild::job {

struct JobSelector {
  std::string filesystem_name;
  std::string state_pool_name;  // Empty: the pool that the StatePointer names, or get_state_pool_name().
  uint64_t job_number = 0;      // 0: the latest job.

  std::string get_state_pool_name() const;  // The default is "nsrebuild.<filesystem_name>".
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
  void record_deletion(uint64_t number, bool is_unwritten) const;
  bool has_deletion_record(uint64_t number) const;
  bool was_deleted_unwritten(uint64_t number) const;  // The job never wrote to the filesystem.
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

// Whether a job of the current incident has left a write in the filesystem. It reads only control objects, so
// it includes a job that has lost its job object.
bool has_unfinished_writes(const JobCounter& counter);

}  // namespace nsrebuild::job
