#include "mount/job_monitor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "job/job_owner.h"
#include "mount/errno_error.h"
#include "mount/logged_writes.h"

namespace nsrebuild::mount {
namespace {

constexpr std::chrono::seconds kMaxPollLifetime{30};

}  // namespace

JobMonitor::JobMonitor(const job::Backend& backend, job::JobSelector selector,
                       store::FilesystemInfo filesystem)
    : backend_(backend), selector_(std::move(selector)), filesystem_(std::move(filesystem)) {
  const std::optional<job::RecoveryJob> job = job::RecoveryJob::find(backend_, selector_);
  if (job) {
    job::require_own_job(*job, filesystem_);
    series_ = job->get_counter().get_series();
    last_job_numbers_[*series_] = job->get_number();
  }
  if (const auto counter = find_hidden_counter())
    last_job_numbers_[counter->get_series()] = counter->read_number();
  if (!job) return;
  replaced_plans_ = load_replaced_plans(backend_, job->get_counter(), filesystem_);
  const job::Control control = job->get_control_object().read_control();
  // A stale job changes no object's contents any more, but it may have left a directory half written.
  const bool is_complete = control.phase >= job::Phase::kReopening && control.phase <= job::Phase::kFinished;
  const bool has_old_views =
      control.has_writes() && !is_complete && describes_stored_objects(*job, filesystem_);
  if (!has_old_views && job->find_stale_reason(filesystem_)) return;
  if (control.phase <= job::Phase::kReopening || control.phase == job::Phase::kUndoing) {
    job_.emplace(*job);
  } else if (control.phase <= job::Phase::kFinished) {
    undoable_job_.emplace(*job);
  } else if (control.phase == job::Phase::kAbandoned && control.has_started_publication) {
    close_reason_ = "the recovery job is being rolled back, which `nsrebuild recover` completes";
  }
}

std::shared_ptr<Plan> JobMonitor::get_plan() {
  std::unique_lock lock(mutex_);
  const bool is_expired = close_reason_.empty() && backend_.runtime.get_monotonic_time() > poll_expires_at_;
  lock.unlock();
  if (is_expired) poll_job();
  return get_cached_plan();
}

std::shared_ptr<Plan> JobMonitor::read_plan() {
  update_plan();
  return get_cached_plan();
}

void JobMonitor::poll_job() {
  const engine::Duration started_at = backend_.runtime.get_monotonic_time();
  update_plan();
  update_logged_writes();
  const store::FilesystemInfo filesystem = backend_.cluster.get_filesystem(filesystem_.name);
  if (!filesystem.up_ranks.empty() || filesystem.last_failure_id != filesystem_.last_failure_id) {
    close_mount("an MDS has started");
  }
  // On a slow cluster, the calls must not spend most of their time on polls.
  const engine::Duration ended_at = backend_.runtime.get_monotonic_time();
  const auto lifetime =
      std::clamp<engine::Duration>(4 * (ended_at - started_at), kCacheTimeout, kMaxPollLifetime);
  const std::lock_guard lock(mutex_);
  poll_expires_at_ = ended_at + lifetime;
}

std::shared_ptr<const LoggedWrites> JobMonitor::get_logged_writes() const {
  const std::lock_guard lock(mutex_);
  return logged_writes_;
}

void JobMonitor::close_mount(const std::string& reason) {
  std::unique_lock lock(mutex_);
  if (!close_reason_.empty()) return;
  close_reason_ = reason;
  lock.unlock();
  spdlog::warn("{}", describe_state());
}

bool JobMonitor::is_closed() const {
  const std::lock_guard lock(mutex_);
  return !close_reason_.empty();
}

bool JobMonitor::is_tree_repaired() const {
  const std::lock_guard lock(mutex_);
  return undoable_job_.has_value();
}

std::string JobMonitor::describe_state() const {
  const std::lock_guard lock(mutex_);
  if (!close_reason_.empty()) {
    return fmt::format(
        "This recovery mount is closed: {}. It reads and writes nothing more. Unmount it and go back to your "
        "normal CephFS client once the filesystem is reopened.",
        close_reason_);
  }
  if (undoable_job_)
    return "Every repair is written, and every write is refused until the filesystem is reopened.";
  if (!plan_) {
    return "No recovery plan is committed yet: any subtree may be damaged and any permission outdated, so "
           "every write is refused, and only root has access.";
  }
  std::string state =
      "The recovery plan is committed. A damaged subtree shows its old view and refuses writes until it is "
      "published; `nsrebuild status` lists those subtrees.";
  const std::set<InodeNumber>& snapshot_directories = plan_->get_snapshot_directories();
  if (snapshot_directories.contains(cephfs::kRootInode)) {
    state +=
        " The root directory has a snapshot, so every write is refused until the filesystem is reopened.";
  } else if (!snapshot_directories.empty()) {
    state += " Whatever a snapshot includes refuses writes until the filesystem is reopened.";
  }
  return state;
}

// Returns the job that is being followed, or else the next one. No job is skipped.
std::optional<job::RecoveryJob> JobMonitor::find_job() {
  std::unique_lock lock(mutex_);
  if (job_) return job_;
  lock.unlock();
  const std::optional<job::JobCounter> counter = job::JobCounter::find(backend_, selector_);
  if (!counter) return std::nullopt;
  const std::vector<job::RecoveryJob> jobs = job::RecoveryJob::list_jobs(backend_, *counter);
  lock.lock();
  if (job_) return job_;
  uint64_t& last_job_number = last_job_numbers_[counter->get_series()];
  const auto next_job = std::find_if(jobs.rbegin(), jobs.rend(), [&](const job::RecoveryJob& job) {
    return job.get_number() > last_job_number;
  });
  if (next_job == jobs.rend()) return std::nullopt;
  series_ = counter->get_series();
  last_job_number = next_job->get_number();
  return job_.emplace(*next_job);
}

// Returns the counter of the series that the state pointer names, unless that is series_.
std::optional<job::JobCounter> JobMonitor::find_hidden_counter() {
  const std::optional<job::JobSeries> series =
      job::StatePointer(backend_, filesystem_.metadata_pool).get_series();
  std::unique_lock lock(mutex_);
  if (!series || series == series_) return std::nullopt;
  lock.unlock();
  if (!job::find_state_pool(backend_, filesystem_, *series)) return std::nullopt;
  return job::JobCounter(backend_, *series, filesystem_.name);
}

// --state-pool, or an open job in the default pool, hides the jobs of other pools from find_job.
void JobMonitor::check_hidden_jobs(const std::optional<job::JobCounter>& counter) {
  if (!counter) return;
  std::unique_lock lock(mutex_);
  const uint64_t last_job_number = last_job_numbers_[counter->get_series()];
  lock.unlock();
  for (const job::RecoveryJob& job : job::RecoveryJob::list_jobs(backend_, *counter)) {
    const job::Control control = job.get_control_object().read_control();
    const bool is_new = job.get_number() > last_job_number;
    if (!is_new && control.phase == job::Phase::kFinished) return;
    if (control.has_writes() &&
        (is_new || !job::is_final_phase(control.phase) || control.may_hold_evidence())) {
      return close_mount(fmt::format("a job in another state pool has written; mount with `--state-pool {}`",
                                     backend_.cluster.get_pool(counter->get_series().state_pool).name));
    }
  }
}

// Only the newest job can be undone, so a check that follows the discovery of a newer one is the last.
void JobMonitor::check_undoable_job(bool has_newer_job) {
  std::unique_lock lock(mutex_);
  if (!undoable_job_) return;
  const job::ControlObject control_object = undoable_job_->get_control_object();
  lock.unlock();
  if (control_object.read_control().phase >= job::Phase::kUndoing)
    close_mount("the recovery job was undone or deleted");
  lock.lock();
  if (has_newer_job) undoable_job_.reset();
}

void JobMonitor::update_plan() {
  while (!is_closed()) {
    const std::optional<job::RecoveryJob> job = find_job();
    check_undoable_job(job.has_value());
    if (!job) {
      const std::optional<job::JobCounter> counter = find_hidden_counter();
      // The job that stored the pointer may have been created since the first search.
      if (counter && find_job()) continue;
      return check_hidden_jobs(counter);
    }
    const job::Control control = job->get_control_object().read_control();
    const job::Phase phase = control.phase;
    // While a job that has written is unfinished, no job of another series can write.
    if (!control.has_writes()) check_hidden_jobs(find_hidden_counter());
    if (is_closed()) return;
    if (control.has_client_writes) has_client_writes_ = true;
    if (phase <= job::Phase::kPublishing) return load_plan(*job);
    std::unique_lock lock(mutex_);
    const bool has_plan = plan_ != nullptr;
    lock.unlock();
    if (has_plan || phase < job::Phase::kAbandoned || job->read_plan_summary()) {
      return close_mount("the recovery job is reopening the filesystem, or was undone or replaced");
    }
    // A job that was abandoned before its plan has changed nothing.
    lock.lock();
    if (job_ && job_->get_counter() == job->get_counter() && job_->get_number() == job->get_number())
      job_.reset();
  }
}

void JobMonitor::update_logged_writes() {
  std::unique_lock lock(mutex_);
  if (!has_client_writes_ || !plan_ || !close_reason_.empty()) return;
  const std::shared_ptr<Plan> plan = plan_;
  lock.unlock();
  auto logged_writes = std::make_shared<const LoggedWrites>(plan->get_job());
  lock.lock();
  logged_writes_ = std::move(logged_writes);
}

void JobMonitor::load_plan(const job::RecoveryJob& job) {
  if (get_cached_plan()) return;
  std::optional<plan::PlanSummary> summary = job.read_plan_summary();
  if (!summary) return;
  std::unique_lock lock(mutex_);
  if (plan_) return;
  plan_ = std::make_shared<Plan>(job, std::move(*summary));
  lock.unlock();
  spdlog::info("{}", describe_state());
}

std::shared_ptr<Plan> JobMonitor::get_cached_plan() const {
  const std::lock_guard lock(mutex_);
  if (!close_reason_.empty()) throw ErrnoError(ESTALE);
  return plan_;
}

}  // namespace nsrebuild::mount
