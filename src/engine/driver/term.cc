#include "engine/driver/term.h"

#include <spdlog/spdlog.h>

#include "engine/driver/driver_run.h"

namespace nsrebuild::engine {
namespace {

// More restarts than this without a newly completed stage mean that the state pool keeps corrupting runs.
constexpr uint64_t kMaxRecomputeCount = 200;

}  // namespace

Term::Term(const JobContext& context, const Program& program, const Control& control, const std::string& host,
           Worker& own_worker, Event& on_end)
    : host_(host),
      own_worker_id_(control.owner),
      on_end_(on_end),
      counting_store_(context.store, is_never_interrupted_),
      context_(context.replace_store(counting_store_)),
      driver_wakeup_(context.runtime.create_event()),
      renewal_wakeup_(context.runtime.create_event()),
      lease_(context_, control, is_stopped_),
      channel_(context_, control, own_worker, *driver_wakeup_),
      renewal_thread_(context.runtime.start_thread([this] { run_renewal_thread(); })),
      driver_thread_(context.runtime.start_thread(
          [this, &program, request = control.request] { run_driver_thread(program, request); })) {}

Term::~Term() { request_stop(); }

void Term::request_stop() {
  is_stopped_ = true;
  driver_wakeup_->notify();
  renewal_wakeup_->notify();
}

std::optional<Failure> Term::get_failure() const {
  const std::lock_guard lock(mutex_);
  return failure_;
}

void Term::run_driver_thread(const Program& program, const std::string& request) {
  write_or_stop([&] {
    const Outcome outcome = run_driver(program, request);
    if (outcome.state == RequestState::kPaused) {
      const std::lock_guard lock(mutex_);
      failure_ = {FailureKind::kPoolFull, outcome.text, outcome.exit_code};
    }
    lease_.write_outcome(outcome, encode_progress());
  });
  // Keeps the commits that were accepted since the last renewal.
  write_or_stop([&] { lease_.write_values(encode_progress()); });
  is_stopped_ = true;
  has_ended_ = true;
  on_end_.notify();
}

Outcome Term::run_driver(const Program& program, const std::string& request) {
  std::optional<OperationsByStage> stage_operations;
  const auto set_progress = [this](Progress progress) { set_stage_progress(std::move(progress)); };
  Scheduler scheduler(context_.runtime, channel_, own_worker_id_);
  const TermResources resources{.context = context_,
                                .lease = lease_,
                                .channel = channel_,
                                .scheduler = scheduler,
                                .wakeup = *driver_wakeup_,
                                .is_stopped = is_stopped_,
                                .own_worker_id = own_worker_id_,
                                .set_progress = set_progress,
                                .request_renewal = [this] { renewal_wakeup_->notify(); },
                                .query_placement = program.query_placement,
                                .query_scratch = program.query_scratch,
                                .stage_operations = stage_operations};
  std::optional<Failure> last_failure;
  uint64_t recompute_count = 0;
  size_t most_stages = 0;
  while (true) {
    StageExecutor executor(resources);
    DriverRun run(resources, executor);
    try {
      if (last_failure) run.recover_from_failure(*last_failure);
      // This host may be cut off from the monitors or from some OSDs, although it can renew the lease.
      if (last_failure && last_failure->kind == FailureKind::kTransient &&
          channel_.may_have_other_workers()) {
        has_resigned_ = true;
        throw Interrupted();
      }
      run.load_catalog();
      run.load_scratch();
      return {RequestState::kSucceeded, program.driver(run, request)};
    } catch (const std::exception& exception) {
      last_failure = classify_exception(exception);
      if (last_failure->kind == FailureKind::kBlocklisted) throw;
    }
    // The failure of a driver whose lease is lost may be a consequence of that.
    if (is_stopped_) throw Interrupted();
    if (run.count_visible_stages() > most_stages) recompute_count = 0;
    most_stages = std::max(most_stages, run.count_visible_stages());
    const FailureKind kind = last_failure->kind;
    if (kind != FailureKind::kTransient &&
        (kind != FailureKind::kCorruptRun || ++recompute_count > kMaxRecomputeCount)) {
      const ExitCode exit_code = last_failure->exit_code;
      return {exit_code == ExitCode::kPaused ? RequestState::kPaused : RequestState::kFailed,
              last_failure->message, exit_code};
    }
  }
}

void Term::run_renewal_thread() {
  for (renewal_wakeup_->wait_for(kLeaseRenewalInterval); !is_stopped_;
       renewal_wakeup_->wait_for(kLeaseRenewalInterval)) {
    write_or_stop([&] { lease_.write_values(encode_progress()); });
    // A stage may wait for workers that only this host cannot reach, and its driver gets no error.
    if (channel_.has_timed_out() && channel_.may_have_other_workers()) {
      has_resigned_ = true;
      request_stop();
    }
  }
}

void Term::write_or_stop(const std::function<void()>& write) {
  try {
    return write();
  } catch (const Interrupted&) {
    spdlog::debug("the coordinator lease has ended");
  } catch (const std::exception& exception) {
    const std::lock_guard lock(mutex_);
    if (!failure_) failure_ = classify_exception(exception);
  }
  is_stopped_ = true;
  driver_wakeup_->notify();
}

void Term::set_stage_progress(Progress progress) {
  const std::lock_guard lock(mutex_);
  stage_progress_ = std::move(progress);
}

OmapValues Term::encode_progress() {
  std::unique_lock lock(mutex_);
  if (!stage_progress_) return {};
  Progress progress = *stage_progress_;
  lock.unlock();
  progress.update_time_us = context_.runtime.get_wall_time().count();
  progress.coordinator_host = host_;
  progress.peak_coordinator_memory_bytes = context_.runtime.get_peak_memory_bytes();
  progress.coordinator_store_operations = counting_store_.get_operation_count();
  channel_.describe_workers(progress);
  lease_.set_worker_count(progress.agent_count);
  return {{kProgressKey, encode_record(progress)}};
}

}  // namespace nsrebuild::engine
