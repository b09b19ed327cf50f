#include "engine/worker/worker.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "engine/worker/allocator.h"

namespace nsrebuild::engine {
namespace {

// Ticks are short while an attempt is new or is asked to yield, because they sample its progress.
constexpr Duration kShortTickInterval = std::chrono::milliseconds(40);
constexpr Duration kLongTickInterval = std::chrono::milliseconds(500);
constexpr Duration kShortTickDuration = std::chrono::seconds(3);
// A short attempt's own report serves as the confirmation.
constexpr Duration kConfirmationDelay = std::chrono::milliseconds(200);
constexpr uint64_t kMinThreadMemoryBytes = 16 << 20;

WorkerInfo describe_worker(Runtime& runtime, const Program& program, const WorkerOptions& options,
                           bool is_agent) {
  // The rest is for librados, stacks and the allocator's free lists.
  const uint64_t memory_bytes = options.memory_limit_bytes / 4 * 3;
  const auto thread_count = static_cast<uint32_t>(
      std::max<uint64_t>(1, std::min<uint64_t>(options.thread_count, memory_bytes / kMinThreadMemoryBytes)));
  return {runtime.generate_random(),   options.host, program.build_id,           thread_count,
          memory_bytes / thread_count, is_agent,     options.device_reader_count};
}

}  // namespace

Worker::Worker(JobContext context, const Program& program, const WorkerOptions& options, bool is_agent)
    : context_(std::move(context)),
      functions_(program.functions),
      info_(describe_worker(context_.runtime, program, options, is_agent)),
      wakeup_(context_.runtime.create_event()),
      channel_(std::make_unique<CoordinatorChannel>(
          context_, info_, [this](bool is_heartbeat) { return encode_state(is_heartbeat); },
          [this](std::string_view encoded) { receive_message(encoded); })) {
  fit_allocator_to_limit(options.memory_limit_bytes);
  channel_->start_threads();
  threads_.push_back(context_.runtime.start_thread([this] { run_control_thread(); }));
  for (uint32_t index = 0; index < info_.thread_count; ++index) {
    Event* wakeup = task_wakeups_.emplace_back(context_.runtime.create_event()).get();
    threads_.push_back(context_.runtime.start_thread([this, wakeup] { run_task_thread(*wakeup); }));
  }
}

Worker::~Worker() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    cancel_attempts([](AttemptId, const OwnedAttempt&) { return true; });
  }
  channel_->request_stop();
  wakeup_->notify();
  for (const auto& wakeup : task_wakeups_) wakeup->notify();
  threads_.clear();
}

void Worker::observe_control(const Control& control) {
  const std::lock_guard lock(mutex_);
  if (control.epoch < epoch_) return;
  const bool is_running = control.state == RequestState::kRunning;
  channel_->set_request_running(is_running);
  channel_->set_heartbeat_interval(get_heartbeat_interval(control.worker_count));
  if (control.epoch > epoch_) enter_epoch(control.epoch, is_running ? control.request_number : 0);
}

void Worker::set_local_receiver(std::function<void(std::string_view)> receiver) {
  const bool is_set = static_cast<bool>(receiver);
  channel_->set_local_receiver(std::move(receiver));
  const std::lock_guard lock(mutex_);
  if (is_set) request_report({});
}

void Worker::run_task_thread(Event& wakeup) {
  while (!is_stopping_) {
    std::shared_ptr<Attempt> attempt;
    {
      const std::lock_guard lock(mutex_);
      std::erase(idle_threads_, &wakeup);
      if (queue_.empty()) {
        idle_threads_.push_back(&wakeup);
      } else {
        attempt = std::move(queue_.front());
        queue_.pop_front();
      }
    }
    if (attempt) {
      attempt->run_task_ranges(context_, functions_, info_.thread_memory_bytes);
    } else {
      wakeup.wait_for(std::chrono::hours(1));
    }
  }
}

void Worker::run_control_thread() {
  while (!is_stopping_) {
    const Duration now = context_.runtime.get_monotonic_time();
    std::unique_lock lock(mutex_);
    bool is_report_due =
        std::erase_if(cancelled_attempts_, [](const auto& attempt) { return attempt->is_finished(); }) > 0;
    for (const auto& [id, owned] : attempts_) {
      owned.attempt->update_requests(now);
      is_report_due |= owned.attempt->has_unreported_change();
    }
    is_report_due |= report_due_time_ && now >= *report_due_time_;
    if (is_report_due) report_due_time_.reset();
    const bool has_attempts = !attempts_.empty();
    const Duration tick_interval = (has_attempts && now < short_ticks_until_) || report_due_time_
                                       ? kShortTickInterval
                                       : kLongTickInterval;
    lock.unlock();
    channel_->send_report(is_report_due, has_attempts);
    wakeup_->wait_for(tick_interval);
  }
}

void Worker::request_report(Duration delay) {
  report_due_time_ =
      std::min(report_due_time_.value_or(Duration::max()), context_.runtime.get_monotonic_time() + delay);
  wakeup_->notify();
}

void Worker::receive_message(std::string_view encoded) {
  auto message = decode_record<MailboxMessage>(encoded);
  if (!message || !message->deliveries.contains(info_.id)) return;
  const Delivery& delivery = message->deliveries.at(info_.id);
  const auto assignment =
      delivery.assignment.empty() ? Assignment() : deserialize<Assignment>(delivery.assignment);
  const std::lock_guard lock(mutex_);
  if (is_stopping_) return;
  if (delivery.report_request == ReportRequest::kRepeatedProbe) channel_->change_inbox();
  if (delivery.report_request != ReportRequest::kNone)
    request_report(delivery.report_request == ReportRequest::kConfirmation ? kConfirmationDelay : Duration());
  if (std::tie(assignment.epoch, assignment.sequence) <= std::tie(epoch_, assignment_sequence_)) return;
  channel_->set_request_running(true);
  if (assignment.epoch > epoch_) enter_epoch(assignment.epoch, assignment.request_number);
  if (assignment_sequence_ == 0 && assignment.attempts.empty()) request_report({});
  apply_assignment(assignment, message->descriptors);
}

// After a takeover within one request, the attempts continue until the new coordinator decides about them.
void Worker::enter_epoch(uint64_t epoch, uint64_t request_number) {
  epoch_ = epoch;
  assignment_sequence_ = 0;
  if (std::exchange(request_number_, request_number) != request_number)
    cancel_attempts([](AttemptId, const OwnedAttempt&) { return true; });
  for (auto& [id, owned] : attempts_) owned.is_inherited = true;
  stages_.clear();
  if (!attempts_.empty()) request_report({});
}

void Worker::apply_assignment(const Assignment& assignment, std::map<uint64_t, std::string>& descriptors) {
  assignment_sequence_ = assignment.sequence;
  if (descriptors.contains(kPlacementDescriptorId))
    placement_.offer_placement(std::move(descriptors[kPlacementDescriptorId]));
  cancel_attempts([&](AttemptId id, const OwnedAttempt& owned) {
    return !(owned.is_inherited && assignment.keeps_inherited_attempts) &&
           absl::c_none_of(assignment.attempts, [&](const AttemptOrder& order) { return order.id == id; });
  });
  std::erase_if(stages_, [&](const auto& entry) { return !assignment.descriptor_ids.contains(entry.first); });
  for (const uint64_t id : assignment.descriptor_ids) {
    std::shared_ptr<SharedStage>& stage = stages_[id];
    if (!stage)
      stage =
          std::make_shared<SharedStage>(context_.runtime, id, std::move(descriptors[id]), info_, placement_);
  }
  for (const AttemptOrder& order : assignment.attempts) {
    if (order.task_ranges.empty() && !attempts_.contains(order.id)) continue;
    OwnedAttempt& owned = attempts_[order.id];
    if (!owned.attempt || order.should_yield)
      short_ticks_until_ = context_.runtime.get_monotonic_time() + kShortTickDuration;
    if (!owned.attempt) {
      owned.attempt =
          queue_.emplace_back(std::make_shared<Attempt>(order, stages_.at(order.descriptor_id), *wakeup_));
      if (!idle_threads_.empty()) {
        idle_threads_.back()->notify();
        idle_threads_.pop_back();
      }
    }
    owned.is_inherited &= order.descriptor_id == 0;
    owned.attempt->apply_order(order);
  }
  wakeup_->notify();
}

void Worker::cancel_attempts(const std::function<bool(AttemptId, const OwnedAttempt&)>& is_cancelled) {
  std::erase_if(attempts_, [&](const auto& entry) {
    if (!is_cancelled(entry.first, entry.second)) return false;
    const std::shared_ptr<Attempt>& attempt = entry.second.attempt;
    attempt->cancel();
    if (!attempt->is_finished()) cancelled_attempts_.push_back(attempt);
    return true;
  });
}

std::string Worker::encode_state(bool is_heartbeat) {
  std::unique_lock lock(mutex_);
  Report report{.job_id = context_.job_id,
                .worker = info_,
                .sequence = ++report_sequence_,
                .epoch = epoch_,
                .assignment_sequence = assignment_sequence_,
                .blocked_thread_count = static_cast<uint32_t>(cancelled_attempts_.size()),
                .peak_memory_bytes = context_.runtime.get_peak_memory_bytes(),
                .is_gone = is_stopping_ || channel_->has_failed()};
  for (const auto& [id, owned] : attempts_) {
    // A heartbeat is only stored, so the change still needs a notification.
    if (is_heartbeat && owned.attempt->has_unreported_change()) request_report({});
    AttemptReport& attempt = report.attempts.emplace_back(owned.attempt->build_report());
    if (owned.is_inherited) attempt.origin = owned.attempt->describe_origin();
    if (attempt.is_finished) is_failing_ = attempt.failure && may_depend_on_host(*attempt.failure);
  }
  // Read last, so that they include the operations of every commit above.
  if (!attempts_.empty() || !cancelled_attempts_.empty()) {
    for (const auto& [id, stage] : stages_) report.operations.push_back(stage->meter.get_operations());
  }
  lock.unlock();
  return encode_record(report);
}

}  // namespace nsrebuild::engine
