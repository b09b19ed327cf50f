#include "engine/driver/stage_executor.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "engine/state/log_compaction.h"

namespace nsrebuild::engine {
namespace {

constexpr Duration kRoundInterval = std::chrono::milliseconds(50);
constexpr Duration kProgressInterval = std::chrono::milliseconds(250);
constexpr Duration kProgressIntervalPerAttempt = std::chrono::microseconds(100);
// The log is compacted whenever a stage has logged this many more commits and runs. A scan of a few minutes
// does not reach them.
constexpr uint64_t kMinCompactedItemCount = 32 << 10;
constexpr uint64_t kCompactedItemsPerAttempt = 3;

}  // namespace

StageExecutor::StageExecutor(const TermResources& term)
    : term_(term),
      runtime_(term.context.runtime),
      mutex_(runtime_.create_mutex()),
      scheduler_(term.scheduler),
      thread_(runtime_.start_thread([this] { run_scheduler_thread(); })) {}

StageExecutor::~StageExecutor() {
  is_stopping_ = true;
  term_.wakeup.notify();
}

void StageExecutor::run_scheduler_thread() {
  for (; !is_stopping_; term_.wakeup.wait_for(kRoundInterval)) {
    const auto lock = lock_state();
    if (term_.is_stopped) return notify_waiters();
    try {
      scheduler_.run_round();
      if (!running_stages_.empty() && runtime_.get_monotonic_time() >= next_progress_time_)
        publish_progress();
      for (const Waiter* waiter : waiters_) {
        if (waiter->is_done()) waiter->wakeup->notify();
      }
    } catch (const std::exception&) {
      error_ = std::current_exception();
      return notify_waiters();
    }
  }
}

void StageExecutor::run_unlocked(const std::function<void()>& action) {
  mutex_->unlock();
  const absl::Cleanup lock_again = [this] { mutex_->lock(); };
  action();
}

void StageExecutor::notify_waiters() {
  for (const Waiter* waiter : waiters_) waiter->wakeup->notify();
}

void StageExecutor::wait_until(const std::function<bool()>& is_done,
                               const InterruptionCheck& check_interruption, Duration poll_interval) {
  Waiter waiter{is_done, runtime_.create_event()};
  waiters_.push_back(&waiter);
  const absl::Cleanup remove_waiter = [&] { std::erase(waiters_, &waiter); };
  for (check_interruption(); !is_done(); check_interruption()) {
    if (error_) std::rethrow_exception(error_);
    run_unlocked([&] { waiter.wakeup->wait_for(poll_interval); });
  }
}

void StageExecutor::wait_with_reason(std::string_view reason, Duration duration,
                                     const InterruptionCheck& check_interruption) {
  const auto entry = wait_reasons_.insert(reason);
  // The progress keeps the reason until it is next published, so that it stays during a polling loop.
  const absl::Cleanup remove_reason = [&] { wait_reasons_.erase(entry); };
  publish_progress();
  const Duration deadline = runtime_.get_monotonic_time() + duration;
  wait_until([&] { return runtime_.get_monotonic_time() >= deadline; }, check_interruption, duration);
}

void StageExecutor::load_catalog() {
  catalog_ = Catalog::load_log(term_.context);
  if (!term_.stage_operations) {
    term_.stage_operations =
        read_optional_job_key<Progress>(term_.context, kProgressKey).value_or(Progress()).stage_operations;
    // A later run of the driver keeps the progress, which names the error that it is retrying after.
    publish_progress();
  }
}

void StageExecutor::append_entry(const LogEntry& entry) {
  catalog_.apply_entry(entry);
  term_.lease.append_entry(entry);
}

const Stage& StageExecutor::start_stage(StageStarted definition) {
  if (const Stage* stage = catalog_.find_stage(definition.name)) return *stage;
  definition.time_us = runtime_.get_wall_time().count();
  append_entry(std::move(definition));
  publish_progress();
  return catalog_.get_stages().back();
}

void StageExecutor::execute_stage(const Stage& stage, StageLaunch launch,
                                  const InterruptionCheck& check_interruption,
                                  const std::function<CompactionSetup()>& prepare_compaction) {
  // Two branches may need the same merge.
  wait_until([&] { return !running_stages_.contains(stage.index); }, check_interruption);
  if (stage.is_complete()) return;
  const bool allows_compaction = launch.allows_compaction;
  launch.has_revoked_run = [this](const Commit& commit) {
    return catalog_.is_revoked(CommitAccepted{.commit = commit});
  };
  StageScheduler& scheduler = scheduler_.add_stage(stage, std::move(launch), [&](Commit commit) {
    spdlog::debug("phase {}: stage {} accepts a commit", stage.definition.progress_label,
                  stage.definition.name);
    const auto time_us = static_cast<uint64_t>(runtime_.get_wall_time().count() - stage.clock_offset_us);
    append_entry(CommitAccepted{stage.index, time_us, std::move(commit)});
  });
  const auto entry =
      running_stages_.emplace(stage.index, RunningStage{scheduler, {stage, runtime_.get_monotonic_time()}});
  const absl::Cleanup remove_stage = [&] {
    term_.stage_operations.value()[stage.definition.name] = scheduler.summarize_stage();
    running_stages_.erase(stage.index);
    scheduler_.remove_stage(scheduler);
    publish_progress();
    notify_waiters();
  };
  measure_coverage(entry.first->second.meter);
  term_.wakeup.notify();
  for (uint64_t item_count = 0;;) {
    const auto is_compaction_due = [&] {
      const uint64_t growth = std::max(
          {kMinCompactedItemCount, kCompactedItemsPerAttempt * scheduler.count_attempts(), item_count / 4});
      return allows_compaction && !is_compacting_ && stage.count_logged_items() >= item_count + growth;
    };
    wait_until([&] { return scheduler.has_ended() || is_compaction_due(); }, check_interruption);
    if (scheduler.has_ended()) break;
    item_count = stage.count_logged_items();
    is_compacting_ = true;
    const absl::Cleanup end_compaction = [this] { is_compacting_ = false; };
    try {
      // Commits that arrive meanwhile count towards the next compaction.
      const uint64_t removed_count = compact_log(stage, scheduler, prepare_compaction(), check_interruption);
      item_count -= std::min(item_count, removed_count);
    } catch (const store::StoreError& error) {
      if (!is_transient(error)) throw;
      spdlog::warn("the compaction of the job's log is incomplete: {}", error.what());
    }
  }
  if (scheduler.get_error()) std::rethrow_exception(scheduler.get_error());
}

uint64_t StageExecutor::compact_log(const Stage& stage, const StageScheduler& scheduler,
                                    CompactionSetup setup, const InterruptionCheck& check_interruption) {
  StoredLog log;
  run_unlocked([&] {
    term_.lease.write_values({});
    log = read_stored_log(term_.context);
  });
  // A new snapshot must not have the keys of the current one.
  if (log.log_length == log.snapshot.log_length) return 0;
  // The log may be that of a successor, with stages that this catalog lacks.
  run_unlocked([&] { term_.lease.write_values({}); });
  LogCompaction compaction(std::move(log), catalog_, stage.index, setup.max_fan_in,
                           runtime_.get_data_scale());
  if (compaction.get_stage().is_complete()) return 0;
  {
    setup.launch.get_task_parameters = [&](const TaskRange& task_range) {
      return compaction.get_task_input(task_range);
    };
    setup.launch.is_urgent = true;
    StageScheduler& tasks =
        scheduler_.add_stage(compaction.get_stage(), std::move(setup.launch),
                             [&](Commit commit) { compaction.accept_commit(std::move(commit)); });
    const absl::Cleanup remove_stage = [&] { scheduler_.remove_stage(tasks); };
    term_.wakeup.notify();
    wait_until([&] { return tasks.has_ended() || scheduler.has_ended(); }, check_interruption);
    if (tasks.get_error()) std::rethrow_exception(tasks.get_error());
  }
  if (!compaction.get_stage().is_complete()) return 0;
  run_unlocked([&] {
    std::vector<OmapValues> writes = compaction.take_snapshot_writes();
    for (size_t index = 0; index + 1 < writes.size(); ++index)
      term_.lease.write_values(std::move(writes[index]));
    term_.lease.replace_values(std::move(writes.back()), compaction.get_replaced_keys());
  });
  const uint64_t old_count = stage.count_logged_items();
  catalog_.replace_commits(compaction.get_replacement());
  const uint64_t removed_count = old_count - std::min(old_count, stage.count_logged_items());
  run_unlocked([&] { delete_run_objects(term_.context, compaction.get_replaced_object_ids()); });
  return removed_count;
}

void StageExecutor::measure_coverage(const StageMeter& meter) {
  if (auto coverage = meter.measure_coverage(term_.channel.list_live_workers()))
    agent_coverage_ = std::move(coverage);
}

void StageExecutor::publish_progress() {
  const Duration now = runtime_.get_monotonic_time();
  int64_t attempt_count = 0;
  Progress progress{.wait_reasons = {wait_reasons_.begin(), wait_reasons_.end()}};
  for (const Stage& stage : catalog_.get_stages()) progress.stages.push_back(stage.get_status());
  const Duration worker_timeout = get_worker_timeout(term_.channel.get_heartbeat_interval());
  for (auto& [index, stage] : running_stages_) {
    if (stage.scheduler.has_ended()) continue;
    progress.running_stage_indexes.push_back(index);
    attempt_count += static_cast<int64_t>(stage.scheduler.count_attempts());
    measure_coverage(stage.meter);
    term_.stage_operations.value()[progress.stages[index].name] = stage.scheduler.summarize_stage();
    stage.scheduler.describe_attempts(progress, worker_timeout);
    stage.meter.describe_stage(progress, now);
  }
  next_progress_time_ = now + std::max(kProgressInterval, attempt_count * kProgressIntervalPerAttempt);
  progress.slowest_tasks.resize(std::min(progress.slowest_tasks.size(), kMaxListedCount));
  scheduler_.describe_exclusions(progress);
  progress.agent_coverage = agent_coverage_;
  progress.stage_operations = term_.stage_operations.value();
  term_.set_progress(std::move(progress));
}

}  // namespace nsrebuild::engine
