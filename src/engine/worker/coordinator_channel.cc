#include "engine/worker/coordinator_channel.h"

#include <spdlog/spdlog.h>

#include "engine/state/job_object.h"

namespace nsrebuild::engine {
namespace {

// A heartbeat that is this much later than its interval is overdue.
constexpr Duration kHeartbeatGrace = std::chrono::milliseconds(750);
// Both mailboxes carry a repeated probe, which must change the inbox only once.
constexpr Duration kMinInboxChangeInterval = std::chrono::milliseconds(500);

std::string get_inbox_key(WorkerId id) { return fmt::format("{:016x}", id); }

}  // namespace

CoordinatorChannel::CoordinatorChannel(const JobContext& context, const WorkerInfo& worker,
                                       StateEncoder encode_state, Receiver receive_message)
    : context_(context),
      worker_(worker),
      encode_state_(std::move(encode_state)),
      receive_message_(std::move(receive_message)),
      heartbeat_wakeup_(context.runtime.create_event()),
      group_wakeup_(context.runtime.create_event()),
      heartbeat_time_(context.runtime.get_monotonic_time()),
      inbox_index_(worker.id % kInboxCount) {}

void CoordinatorChannel::start_threads() {
  threads_.push_back(context_.runtime.start_thread([this] { run_heartbeat_thread(); }));
  if (worker_.is_agent) threads_.push_back(context_.runtime.start_thread([this] { run_group_thread(); }));
}

void CoordinatorChannel::request_stop() {
  is_stopping_ = true;
  heartbeat_wakeup_->notify();
  group_wakeup_->notify();
}

void CoordinatorChannel::check_health() const {
  if (has_failed_) std::rethrow_exception(error_);
}

void CoordinatorChannel::set_local_receiver(Receiver receiver) {
  const std::lock_guard lock(local_receiver_mutex_);
  local_receiver_ = std::move(receiver);
}

void CoordinatorChannel::change_inbox() {
  const Duration now = context_.runtime.get_monotonic_time();
  if (next_inbox_change_time_.exchange(now + kMinInboxChangeInterval) <= now)
    inbox_index_ = (inbox_index_ + 1) % kInboxCount;
}

std::unique_ptr<store::Watch> CoordinatorChannel::watch_mailbox(const store::ObjectId& mailbox) {
  context_.store.write_object({.object = mailbox, .replace_data = ""});
  return context_.store.watch_object(mailbox, receive_message_);
}

void CoordinatorChannel::run_group_thread() {
  std::unique_ptr<store::Watch> watch;
  for (; !is_stopping_; group_wakeup_->wait_for(watch ? std::chrono::hours(1) : kMinHeartbeatInterval)) {
    try {
      if (!watch) watch = watch_mailbox(get_group_mailbox_object(context_, get_group_index(worker_.id)));
      if (!is_watching_group_.exchange(true)) heartbeat_wakeup_->notify();
    } catch (const std::exception& exception) {
      spdlog::debug("cannot watch the group's mailbox: {}", exception.what());
    }
  }
}

void CoordinatorChannel::run_heartbeat_thread() {
  std::unique_ptr<store::Watch> watch;
  while (!is_stopping_) {
    const Duration start_time = context_.runtime.get_monotonic_time();
    try {
      const bool is_first = !watch;
      if (is_first) {
        watch = watch_mailbox(get_mailbox_object(context_, worker_.id));
        // The first assignment probably comes through the group's mailbox.
        if (worker_.is_agent && !is_watching_group_) heartbeat_wakeup_->wait_for(kRetryDelay);
      }
      if (is_first || is_request_running_) store_heartbeat(is_first);
      heartbeat_time_ = start_time;
    } catch (const std::exception& exception) {
      // An agent waits for space, but a command that cannot even register must tell its operator.
      const bool is_pool_full = classify_exception(exception).kind == FailureKind::kPoolFull;
      if (!is_recoverable(exception) || (is_pool_full && !worker_.is_agent)) {
        error_ = std::current_exception();
        has_failed_ = true;
        break;
      }
      spdlog::debug("cannot reach the coordinator: {}", exception.what());
    }
    const Duration next_time = start_time + heartbeat_interval_.load();
    for (Duration now{}; !is_stopping_ && (now = context_.runtime.get_monotonic_time()) < next_time;)
      heartbeat_wakeup_->wait_for(next_time - now);
  }
  watch.reset();
  send_departure();
}

void CoordinatorChannel::store_heartbeat(bool is_first) {
  const std::string report = encode_state_(true);
  const uint64_t inbox_index = inbox_index_;
  written_inboxes_.insert(inbox_index);
  // In a large job, the coordinator polls the inboxes more often than a worker writes to them.
  if (has_attempts_ && heartbeat_interval_.load() == kMinHeartbeatInterval) deliver_report(report);
  // An unconditional write would recreate the inbox of a deleted job.
  store::WriteRequest write{.object = get_inbox_object(context_, inbox_index),
                            .require_exists = !is_first,
                            .set_omap = {{get_inbox_key(worker_.id), report}}};
  if (!context_.store.write_object(write).applied) {
    if (read_control(context_).is_deleted) return;
    write.require_exists = false;
    context_.store.write_object(write);
  }
  if (is_first) return deliver_report(report);
  receive_message_(
      context_.store
          .read_object({.object = get_mailbox_object(context_, worker_.id), .data = store::ByteRange{}})
          .data);
}

void CoordinatorChannel::send_report(bool is_due, bool has_attempts) {
  has_attempts_ = has_attempts;
  const Duration now = context_.runtime.get_monotonic_time();
  const Duration interval = heartbeat_interval_;
  if (!is_request_running_ || now - heartbeat_time_.load() < interval + kHeartbeatGrace) {
    overdue_report_time_.reset();
  } else if (!overdue_report_time_ || now - *overdue_report_time_ >= interval) {
    if (!overdue_report_time_) change_inbox();
    overdue_report_time_ = now;
    is_due = true;
  }
  if (is_due) deliver_report(encode_state_(false));
}

void CoordinatorChannel::deliver_report(const std::string& report) {
  if (const std::lock_guard lock(local_receiver_mutex_); local_receiver_) return local_receiver_(report);
  try {
    context_.store.notify_watchers(get_inbox_object(context_, inbox_index_), report);
  } catch (const store::StoreError& error) {
    spdlog::debug("cannot notify the coordinator, which will poll instead: {}", error.what());
  }
}

void CoordinatorChannel::send_departure() {
  deliver_report(encode_state_(false));
  std::vector<store::WriteRequest> requests{
      {.object = get_mailbox_object(context_, worker_.id), .remove = true}};
  for (const uint64_t index : written_inboxes_) {
    requests.push_back({.object = get_inbox_object(context_, index),
                        .require_exists = true,
                        .remove_omap_keys = {get_inbox_key(worker_.id)}});
  }
  try {
    context_.store.write_batch(requests);
  } catch (const std::exception& exception) {
    spdlog::debug("cannot deregister the worker: {}", exception.what());
  }
}

}  // namespace nsrebuild::engine
