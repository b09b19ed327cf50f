#include "engine/scheduling/worker_channel.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "engine/worker/worker.h"
#include "store/omap_paging.h"

namespace nsrebuild::engine {
namespace {

// Discovery ends when no worker has answered for this long, or this long after the first poll.
constexpr Duration kDiscoveryIdleTimeout = std::chrono::milliseconds(300);
constexpr Duration kDiscoveryTimeout = std::chrono::seconds(3);
constexpr Duration kProbeTimeout = std::chrono::milliseconds(1500);
// When more probes fail, the cause is probably not in the workers, so the others wait for their heartbeats.
constexpr size_t kMinFailedProbeLimit = 4;
constexpr size_t kWorkersPerFailedProbe = 8;

// The start of a Report in every build. The rest of another build's report may have any layout.
struct ReportHeader {
  uint64_t job_id = 0;
  WorkerId worker_id = 0;
  std::string host;
  std::string build_id;
  uint32_t thread_count = 0;
  uint64_t thread_memory_bytes = 0;
  bool is_agent = false;
  NSREBUILD_FIELDS(job_id, worker_id, host, build_id, thread_count, thread_memory_bytes, is_agent)
};

ReportHeader decode_report_header(std::string_view contents) {
  ReportHeader header;
  consume_serialized(contents, header);
  return header;
}

}  // namespace

WorkerChannel::WorkerChannel(JobContext context, const Control& control, Worker& own_worker, Event& on_report)
    : context_(std::move(context)),
      epoch_(control.epoch),
      build_id_(control.build_id),
      initial_agent_count_(control.worker_count),
      own_worker_(own_worker),
      on_report_(on_report),
      mailbox_wakeup_(context_.runtime.create_event()),
      sender_(context_, control, own_worker.get_id()),
      peak_worker_count_(control.worker_count) {
  for (uint64_t index = 0; index < kInboxCount; ++index) {
    inboxes_[index].wakeup = context_.runtime.create_event();
    inboxes_[index].thread = context_.runtime.start_thread([this, index] { run_inbox_thread(index); });
  }
  mailbox_thread_ = context_.runtime.start_thread([this] { run_mailbox_thread(); });
  own_worker_.set_local_receiver([this](std::string_view encoded) { receive_report(encoded, false); });
}

WorkerChannel::~WorkerChannel() {
  own_worker_.set_local_receiver(nullptr);
  is_stopping_ = true;
  mailbox_wakeup_->notify();
  for (Inbox& inbox : inboxes_) inbox.wakeup->notify();
  for (Inbox& inbox : inboxes_) inbox.thread.reset();
}

void WorkerChannel::run_inbox_thread(uint64_t index) {
  std::unique_ptr<store::Watch> watch;
  // The polls are spread over the interval, because each one also checks the timeouts.
  Duration interval = kMinHeartbeatInterval * static_cast<int64_t>(index + 1) / kInboxCount;
  while (!is_stopping_) {
    std::optional<Failure> failure;
    try {
      poll_inbox(index, watch);
    } catch (const std::exception& exception) {
      failure = classify_exception(exception);
    }
    {
      const std::lock_guard lock(mutex_);
      inboxes_[index].failure = failure;
    }
    inboxes_[index].wakeup->wait_for(failure ? kRetryDelay : std::exchange(interval, kMinHeartbeatInterval));
  }
}

void WorkerChannel::poll_inbox(uint64_t index, std::unique_ptr<store::Watch>& watch) {
  const store::ObjectId inbox = get_inbox_object(context_, index);
  if (!watch) {
    context_.store.write_object({.object = inbox, .replace_data = ""});
    watch = context_.store.watch_object(inbox,
                                        [this](std::string_view encoded) { receive_report(encoded, false); });
  }
  const Duration poll_time = context_.runtime.get_monotonic_time();
  store::for_each_omap_entry(context_.store, inbox, "", [&](const std::string&, const std::string& encoded) {
    receive_report(encoded, true);
  });
  const Duration now = context_.runtime.get_monotonic_time();
  const std::lock_guard lock(mutex_);
  inboxes_[index].latency = now - poll_time;
  inboxes_[index].poll_time = now;
  if (!first_poll_time_) first_poll_time_ = now;
  // After a gap, the other inboxes have reports that this process has not seen.
  if (poll_time - std::exchange(last_poll_time_, now) > 2 * kMinHeartbeatInterval)
    previous_observation_start_ = std::exchange(observation_start_, poll_time);
  expire_peers(poll_time);
  on_report_.notify();
}

bool WorkerChannel::is_any_inbox_unreachable() const {
  return absl::c_any_of(inboxes_, [](const Inbox& inbox) {
    return inbox.failure && inbox.failure->kind == FailureKind::kTransient;
  });
}

bool WorkerChannel::has_timed_out() const {
  const std::lock_guard lock(mutex_);
  return has_mailbox_timeout_ || is_any_inbox_unreachable();
}

bool WorkerChannel::may_have_other_workers() const {
  const std::lock_guard lock(mutex_);
  const bool has_seen_all = first_poll_time_ && !is_any_inbox_unreachable();
  if (!has_seen_all && (initial_agent_count_ > 0 || peak_worker_count_ > 1)) return true;
  return absl::c_any_of(
      peers_, [&](const auto& entry) { return entry.second.is_live && entry.first != own_worker_.get_id(); });
}

// The median, because one slow OSD says nothing about the workers.
Duration WorkerChannel::measure_latency() const {
  std::vector<Duration> latencies;
  for (const Inbox& inbox : inboxes_) {
    if (inbox.latency) latencies.push_back(*inbox.latency);
  }
  absl::c_sort(latencies);
  return latencies.empty() ? Duration() : latencies[latencies.size() / 2];
}

// Only a complete poll shows that a worker is unresponsive, and not this process partitioned.
void WorkerChannel::expire_peers(Duration poll_time) {
  const Duration now = poll_time - kLatencyFactor * measure_latency();
  const Duration worker_timeout = get_worker_timeout(engine::get_heartbeat_interval(peak_worker_count_));
  size_t failed_probe_count = absl::c_count_if(peers_, [&](const auto& entry) {
    return entry.second.has_failed_probe && now - entry.second.last_seen_time < worker_timeout;
  });
  const bool has_polled_all =
      absl::c_all_of(inboxes_, [&](const Inbox& inbox) { return inbox.poll_time >= observation_start_; });
  for (auto& [id, peer] : peers_) {
    if (!peer.is_live || id == own_worker_.get_id()) continue;
    // If every poll follows a gap, no observation lasts for the timeout.
    const bool is_silent_across_gaps = has_polled_all && peer.last_seen_time < previous_observation_start_;
    peer.has_failed_probe =
        peer.probe_time && now - std::max(*peer.probe_time, observation_start_) >= kProbeTimeout &&
        failed_probe_count < kMinFailedProbeLimit + peak_worker_count_ / kWorkersPerFailedProbe;
    if (peer.has_failed_probe) {
      ++failed_probe_count;
    } else if (!is_silent_across_gaps &&
               now - std::max(peer.last_seen_time, observation_start_) < worker_timeout) {
      continue;
    }
    spdlog::warn("the worker on {} does not respond; other workers take its tasks", peer.report.worker.host);
    peer.is_live = false;
    --live_worker_count_;
    changed_peers_.insert(id);
  }
}

void WorkerChannel::run_mailbox_thread() {
  for (mailbox_wakeup_->wait_for(kMinHeartbeatInterval); !is_stopping_;
       mailbox_wakeup_->wait_for(kMinHeartbeatInterval)) {
    std::unique_lock lock(mutex_);
    const std::vector<store::WriteRequest> writes = sender_.take_mailbox_writes();
    lock.unlock();
    bool has_timeout = false;
    try {
      if (!writes.empty()) context_.store.write_batch(writes);
    } catch (const std::exception& exception) {
      spdlog::debug("cannot store assignments: {}", exception.what());
      has_timeout = is_transient(exception);
    }
    lock.lock();
    has_mailbox_timeout_ = has_timeout;
  }
}

void WorkerChannel::receive_report(std::string_view encoded, bool is_polled) {
  const std::optional<std::string> contents = unwrap_envelope(encoded);
  if (!contents) return;
  const ReportHeader header = decode_report_header(*contents);
  if (header.job_id != context_.job_id) return;
  if (header.build_id != build_id_) {
    const std::lock_guard lock(mutex_);
    if (header.is_agent && mismatched_hosts_.insert(header.host).second) {
      spdlog::warn("the agent on {} gets no tasks: its build {} differs from this build {}", header.host,
                   header.build_id, build_id_);
    }
    return;
  }
  auto report = deserialize<Report>(*contents);
  const WorkerId id = report.worker.id;
  const Duration now = context_.runtime.get_monotonic_time();
  const std::lock_guard lock(mutex_);
  Peer& peer = peers_[id];
  if (report.sequence <= peer.report.sequence) return;
  // A stored report may be that of a dead worker. One with attempts of another epoch does not describe them.
  const bool is_outdated =
      (is_polled && peer.report.sequence == 0) || (report.epoch != epoch_ && !report.attempts.empty());
  if (report.epoch != epoch_) {
    report.attempts.clear();
    report.assignment_sequence = 0;
  }
  peer.report = std::move(report);
  if (!peer.is_live) last_discovery_time_ = now;
  on_report_.notify();
  if (is_outdated) return sender_.greet_worker(peer.report.worker);
  sender_.record_report(peer.report);
  live_worker_count_ -= std::exchange(peer.is_live, !peer.report.is_gone);
  live_worker_count_ += peer.is_live;
  peak_worker_count_ = std::max(peak_worker_count_, live_worker_count_);
  peer.last_seen_time = now;
  peer.probe_time.reset();
  peer.has_failed_probe = false;
  changed_peers_.insert(id);
}

std::vector<Report> WorkerChannel::take_reports() {
  const std::lock_guard lock(mutex_);
  std::vector<Report> reports;
  for (const WorkerId id : changed_peers_) {
    Peer& peer = peers_[id];
    // The worker repeats the attempts in its next report, if they still matter.
    auto attempts = std::exchange(peer.report.attempts, {});
    auto operations = std::exchange(peer.report.operations, {});
    reports.push_back(peer.report);
    reports.back().operations = std::move(operations);
    reports.back().attempts = std::move(attempts);
    reports.back().is_gone = !peer.is_live;
  }
  changed_peers_.clear();
  return reports;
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

bool WorkerChannel::is_discovery_complete() const {
  const std::lock_guard lock(mutex_);
  if (is_discovery_complete_) return true;
  const auto is_live = [](const auto& entry) { return entry.second.is_live; };
  if (!first_poll_time_ || absl::c_none_of(peers_, is_live)) return false;
  const Duration now = context_.runtime.get_monotonic_time();
  const bool has_polled_all =
      absl::c_all_of(inboxes_, [](const Inbox& inbox) { return inbox.latency.has_value(); });
  is_discovery_complete_ = (has_polled_all && absl::c_all_of(peers_, is_live)) ||
                           now - std::max(*first_poll_time_, last_discovery_time_) > kDiscoveryIdleTimeout ||
                           now - *first_poll_time_ > kDiscoveryTimeout;
  return is_discovery_complete_;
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
  if (const Failure& failure = inboxes_.front().failure.value_or(Failure());
      absl::c_all_of(inboxes_, [](const Inbox& inbox) { return inbox.failure.has_value(); })) {
    progress.wait_reasons.push_back("the coordinator cannot exchange messages with the workers: " +
                                    failure.message);
  }
}

uint64_t WorkerChannel::queue_assignment(WorkerId worker_id, Assignment assignment,
                                         InlineDescriptors descriptors, bool is_urgent) {
  const std::lock_guard lock(mutex_);
  return sender_.queue_assignment(worker_id, std::move(assignment), std::move(descriptors), is_urgent);
}

void WorkerChannel::ping_worker(WorkerId worker_id) {
  const std::lock_guard lock(mutex_);
  sender_.probe_worker(worker_id);
}

void WorkerChannel::probe_worker(WorkerId worker_id) {
  const std::lock_guard lock(mutex_);
  Peer& peer = peers_[worker_id];
  if (peer.probe_time) return;
  peer.probe_time = context_.runtime.get_monotonic_time();
  sender_.probe_worker(worker_id);
}

void WorkerChannel::send_messages() {
  std::unique_lock lock(mutex_);
  const std::vector<OutgoingMessage> messages = sender_.take_messages(measure_latency());
  lock.unlock();
  for (const OutgoingMessage& message : messages) {
    try {
      if (message.mailbox) {
        context_.store.notify_watchers(*message.mailbox, message.encoded);
      } else {
        own_worker_.receive_message(message.encoded);
      }
    } catch (const store::StoreError& error) {
      spdlog::debug("cannot notify a worker, which will poll instead: {}", error.what());
    }
  }
}

}  // namespace nsrebuild::engine
