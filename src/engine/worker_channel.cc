#include "engine/worker_channel.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "store/omap_paging.h"

namespace nsrebuild::engine {
namespace {

constexpr Duration kDiscoveryTimeout = std::chrono::milliseconds(300);

}  // namespace

WorkerChannel::WorkerChannel(JobContext context, const Control& control, Event& on_report)
    : context_(std::move(context)),
      epoch_(control.epoch),
      build_id_(control.build_id),
      on_report_(on_report),
      wakeup_(context_.runtime.create_event()),
      peak_worker_count_(control.worker_count),
      thread_(context_.runtime.start_thread([this] { run_poll_thread(); })) {}

WorkerChannel::~WorkerChannel() {
  is_stopping_ = true;
  wakeup_->notify();
  thread_.reset();
}

void WorkerChannel::run_poll_thread() {
  while (!is_stopping_) {
    std::string error;
    bool has_timed_out = false;
    try {
      poll_inboxes();
    } catch (const std::exception& exception) {
      error = fmt::format("the coordinator cannot exchange messages with the workers: {}", exception.what());
      has_timed_out = is_transient(exception);
    }
    {
      const std::lock_guard lock(mutex_);
      poll_error_ = error;
      has_poll_timed_out_ = has_timed_out;
    }
    wakeup_->wait_for(error.empty() ? kMinHeartbeatInterval : kRetryDelay);
  }
  watches_.clear();
}

void WorkerChannel::poll_inboxes() {
  if (watches_.empty()) {
    std::vector<store::WriteRequest> creations;
    for (uint64_t index = 0; index < kInboxCount; ++index) {
      creations.push_back({.object = get_inbox_object(context_, index), .replace_data = ""});
    }
    context_.store.write_batch(creations);
  }
  while (watches_.size() < kInboxCount) {
    watches_.push_back(
        context_.store.watch_object(get_inbox_object(context_, watches_.size()),
                                    [this](std::string_view encoded) { receive_report(encoded, false); }));
  }
  const Duration poll_time = context_.runtime.get_monotonic_time();
  for (uint64_t index = 0; index < kInboxCount; ++index) {
    store::for_each_omap_entry(context_.store, get_inbox_object(context_, index), "",
                               [&](const std::string&, const std::string& encoded) {
                                 // A live worker answers the first assignment of an epoch at once.
                                 if (const auto worker_id = receive_report(encoded, true))
                                   send_assignment(*worker_id, {});
                               });
  }
  write_mailboxes(poll_time);

  const Duration worker_timeout = get_worker_timeout(get_heartbeat_interval());
  const std::lock_guard lock(mutex_);
  if (!first_poll_time_) first_poll_time_ = context_.runtime.get_monotonic_time();
  const Duration timeout =
      worker_timeout + kLatencyFactor * (context_.runtime.get_monotonic_time() - poll_time) / kInboxCount;
  // Only a complete poll shows that a worker is unresponsive, and not this process partitioned.
  for (auto& [id, peer] : peers_) {
    if (!peer.is_live || poll_time - peer.last_seen_time < timeout) continue;
    spdlog::warn("the worker on {} does not respond; other workers take its tasks", peer.report.worker.host);
    peer.is_live = false;
    changed_peers_.insert(id);
  }
  on_report_.notify();
}

// Stores each assignment whose notification a live worker has evidently not received.
void WorkerChannel::write_mailboxes(Duration poll_time) {
  const Duration heartbeat_interval = get_heartbeat_interval();
  std::vector<store::WriteRequest> requests;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, peer] : peers_) {
      if (peer.is_live && !peer.assignment.empty() && peer.last_seen_time > peer.assignment_time &&
          poll_time - peer.assignment_time > heartbeat_interval) {
        requests.push_back({.object = get_mailbox_object(context_, id), .replace_data = peer.assignment});
      }
    }
  }
  if (!requests.empty()) context_.store.write_batch(requests);
}

std::optional<WorkerId> WorkerChannel::receive_report(std::string_view encoded, bool is_polled) {
  auto report = decode_record<Report>(encoded);
  if (!report || report->job_id != context_.job_id) return std::nullopt;
  const WorkerId id = report->worker.id;
  const std::lock_guard lock(mutex_);
  if (report->worker.build_id != build_id_) {
    if (report->worker.is_agent && mismatched_hosts_.insert(report->worker.host).second) {
      spdlog::warn("the agent on {} gets no tasks: its build {} differs from this build {}",
                   report->worker.host, report->worker.build_id, build_id_);
    }
    return std::nullopt;
  }
  Peer& peer = peers_[id];
  if (report->sequence <= peer.report.sequence) return std::nullopt;
  const bool may_be_stale = is_polled && peer.report.sequence == 0;
  if (report->epoch != epoch_) {
    report->attempts.clear();
    report->assignment_sequence = 0;
  }
  peer.report = std::move(*report);
  if (may_be_stale) return id;
  if (peer.report.assignment_sequence == peer.assignment_sequence) std::string().swap(peer.assignment);
  const bool was_live = std::exchange(peer.is_live, !peer.report.is_gone);
  if (peer.is_live && !was_live) {
    const auto live_count =
        std::ranges::count_if(peers_, [](const auto& entry) { return entry.second.is_live; });
    peak_worker_count_ = std::max<uint64_t>(peak_worker_count_, live_count);
  }
  peer.last_seen_time = context_.runtime.get_monotonic_time();
  changed_peers_.insert(id);
  on_report_.notify();
  return std::nullopt;
}

std::vector<Report> WorkerChannel::take_reports() {
  const std::lock_guard lock(mutex_);
  std::vector<Report> reports;
  for (const WorkerId id : changed_peers_) {
    Peer& peer = peers_[id];
    // The worker repeats the attempts in its next report, if they still matter.
    auto attempts = std::exchange(peer.report.attempts, {});
    reports.push_back(peer.report);
    reports.back().attempts = std::move(attempts);
    reports.back().is_gone = !peer.is_live;
  }
  changed_peers_.clear();
  return reports;
}

void WorkerChannel::replay_reports() {
  const std::lock_guard lock(mutex_);
  for (const auto& [id, peer] : peers_) {
    if (peer.is_live) changed_peers_.insert(id);
  }
}

std::vector<WorkerInfo> WorkerChannel::list_live_workers() const {
  const std::lock_guard lock(mutex_);
  std::vector<WorkerInfo> workers;
  for (const auto& [id, peer] : peers_) {
    if (peer.is_live) workers.push_back(peer.report.worker);
  }
  return workers;
}

Duration WorkerChannel::get_heartbeat_interval() const {
  const std::lock_guard lock(mutex_);
  return engine::get_heartbeat_interval(peak_worker_count_);
}

bool WorkerChannel::has_polled() const {
  const std::lock_guard lock(mutex_);
  return first_poll_time_.has_value();
}

bool WorkerChannel::has_poll_timed_out() const {
  const std::lock_guard lock(mutex_);
  return has_poll_timed_out_;
}

bool WorkerChannel::is_discovery_complete() const {
  const std::lock_guard lock(mutex_);
  if (!first_poll_time_ && has_poll_timed_out_) throw store::StoreError(poll_error_, ETIMEDOUT);
  const auto is_live = [](const auto& entry) { return entry.second.is_live; };
  if (!first_poll_time_ || std::none_of(peers_.begin(), peers_.end(), is_live)) return false;
  return context_.runtime.get_monotonic_time() - *first_poll_time_ > kDiscoveryTimeout ||
         std::all_of(peers_.begin(), peers_.end(), is_live);
}

void WorkerChannel::describe_workers(Progress& progress) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [id, peer] : peers_) {
    progress.peak_agent_memory_bytes =
        std::max(progress.peak_agent_memory_bytes, peer.report.peak_memory_bytes);
    if (!peer.is_live || !peer.report.worker.is_agent) continue;
    ++progress.agent_count;
    progress.thread_count += peer.report.worker.thread_count;
  }
  if (!poll_error_.empty()) progress.wait_reasons.push_back(poll_error_);
}

uint64_t WorkerChannel::count_unacknowledged_bytes() const {
  const std::lock_guard lock(mutex_);
  uint64_t bytes = 0;
  for (const auto& [id, peer] : peers_) {
    if (peer.is_live && peer.assignment.size() >= kLargeAssignmentBytes) bytes += peer.assignment.size();
  }
  return bytes;
}

uint64_t WorkerChannel::send_assignment(WorkerId worker_id, Assignment assignment) {
  std::unique_lock lock(mutex_);
  Peer& peer = peers_[worker_id];
  assignment.epoch = epoch_;
  assignment.sequence = ++peer.assignment_sequence;
  const std::string encoded = encode_record(assignment);
  if (peer.assignment.empty() || peer.report.assignment_sequence > peer.acknowledged_sequence) {
    peer.assignment_time = context_.runtime.get_monotonic_time();
    peer.acknowledged_sequence = peer.report.assignment_sequence;
  }
  peer.assignment = encoded;
  lock.unlock();
  try {
    context_.store.notify_watchers(get_mailbox_object(context_, worker_id), encoded);
  } catch (const store::StoreError& error) {
    spdlog::debug("cannot notify a worker, which will poll instead: {}", error.what());
  }
  return assignment.sequence;
}

}  // namespace nsrebuild::engine
