#include "engine/scheduling/assignment_sender.h"

#include <absl/algorithm/container.h>

#include <utility>

namespace nsrebuild::engine {
namespace {

// An assignment that only confirms commits waits this long for others. The commits are durable by then.
constexpr Duration kBatchingDelay = std::chrono::milliseconds(750);
// A broadcast costs its OSD a message to each member, so one for fewer recipients must not follow another
// soon.
constexpr size_t kMinBroadcastRecipientCount = 3;
constexpr Duration kSmallBroadcastInterval = std::chrono::milliseconds(200);
// This many recipients confirm a broadcast. Without any answer, the group's mailbox is avoided for a while.
constexpr size_t kConfirmationCount = 2;
constexpr Duration kAnswerTimeout = std::chrono::milliseconds(600);
constexpr Duration kSuspectDuration = std::chrono::seconds(15);

}  // namespace

void AssignmentSender::greet_worker(const WorkerInfo& worker) {
  Recipient& recipient = recipients_[worker.id];
  recipient.is_group_member = worker.is_agent && worker.id != own_worker_id_;
  if (recipient.sequence == 0) {
    queue_assignment(worker.id, {.keeps_inherited_attempts = true}, {}, true);
  } else if (!recipient.assignment.empty()) {
    unreached_workers_.insert(worker.id);
  }
}

void AssignmentSender::record_report(const Report& report) {
  const WorkerId id = report.worker.id;
  const Duration now = context_.runtime.get_monotonic_time();
  Recipient& recipient = recipients_[id];
  recipient.is_group_member = report.worker.is_agent && id != own_worker_id_;
  // A report that does not acknowledge the assignment is no answer.
  if (report.assignment_sequence == recipient.sequence || report.is_gone) probes_.erase(id);
  if (recipient.broadcast_sequence != 0 && report.assignment_sequence >= recipient.broadcast_sequence) {
    groups_[get_group_index(id)].unconfirmed_since.reset();
    recipient.broadcast_sequence = 0;
  }
  if (report.assignment_sequence == recipient.sequence) {
    recipient.assignment = std::string();
    recipient.descriptors.clear();
    recipient.unacknowledged_since.reset();
  } else if (report.assignment_sequence > recipient.acknowledged_sequence) {
    recipient.unacknowledged_since = now;
  } else if (!report.is_gone && recipient.unacknowledged_since &&
             now - *recipient.unacknowledged_since > kMinHeartbeatInterval) {
    unreached_workers_.insert(id);
    probe_worker(id);
  }
  recipient.acknowledged_sequence = report.assignment_sequence;
}

uint64_t AssignmentSender::queue_assignment(WorkerId worker_id, Assignment assignment,
                                            InlineDescriptors descriptors, bool is_urgent) {
  Recipient& recipient = recipients_[worker_id];
  assignment.epoch = epoch_;
  assignment.request_number = request_number_;
  assignment.sequence = ++recipient.sequence;
  recipient.assignment = serialize(assignment);
  recipient.descriptors = std::move(descriptors);
  if (worker_id == own_worker_id_) {
    send_directly(worker_id, ReportRequest::kNone);
  } else {
    queue_recipient(worker_id, is_urgent);
  }
  return assignment.sequence;
}

void AssignmentSender::queue_recipient(WorkerId worker_id, bool is_urgent) {
  Group& group = groups_[get_group_index(worker_id)];
  if (group.unsent.empty()) group.due_time = context_.runtime.get_monotonic_time() + kBatchingDelay;
  bool& was_urgent = group.unsent[worker_id];
  if (is_urgent && !std::exchange(was_urgent, true)) ++group.urgent_count;
}

void AssignmentSender::probe_worker(WorkerId worker_id) {
  probes_.try_emplace(worker_id, Probe{context_.runtime.get_monotonic_time()});
}

std::vector<OutgoingMessage> AssignmentSender::take_messages(Duration latency) {
  const Duration now = context_.runtime.get_monotonic_time();
  for (uint64_t index = 0; index < kGroupCount; ++index) {
    check_broadcasts(index, latency, now);
    const Group& group = groups_[index];
    if (group.urgent_count > 0 || (!group.unsent.empty() && now >= group.due_time)) flush_group(index, now);
  }
  send_probes(latency, now);
  return std::exchange(messages_, {});
}

void AssignmentSender::check_broadcasts(uint64_t group_index, Duration latency, Duration now) {
  Group& group = groups_[group_index];
  if (!group.unconfirmed_since || now - *group.unconfirmed_since < kAnswerTimeout + kLatencyFactor * latency)
    return;
  group.unconfirmed_since.reset();
  group.suspect_until = now + kSuspectDuration;
  for (const auto& [id, recipient] : recipients_) {
    if (get_group_index(id) == group_index && recipient.broadcast_sequence != 0) queue_recipient(id, true);
  }
}

bool AssignmentSender::should_broadcast(const Group& group, Duration now) {
  if (group.suspect_until > now) return false;
  const size_t recipient_count = now >= group.due_time ? group.unsent.size() : group.urgent_count;
  return recipient_count >= kMinBroadcastRecipientCount || !group.broadcast_time ||
         now - *group.broadcast_time >= kSmallBroadcastInterval ||
         absl::c_any_of(group.unsent,
                        [&](const auto& entry) { return recipients_[entry.first].suspect_until > now; });
}

void AssignmentSender::flush_group(uint64_t group_index, Duration now) {
  Group& group = groups_[group_index];
  const bool is_due = now >= group.due_time;
  const bool is_broadcast = should_broadcast(group, now);
  MailboxMessage broadcast;
  size_t confirmation_count = 0;
  std::erase_if(group.unsent, [&](const auto& entry) {
    const auto [id, is_urgent] = entry;
    Recipient& recipient = recipients_[id];
    if (is_broadcast && recipient.is_group_member) {
      const bool confirms = is_urgent && ++confirmation_count <= kConfirmationCount;
      add_delivery(broadcast, id, confirms ? ReportRequest::kConfirmation : ReportRequest::kNone);
      recipient.broadcast_sequence = recipient.sequence;
    } else if (is_urgent || is_due) {
      send_directly(id, ReportRequest::kNone);
      recipient.broadcast_sequence = 0;
    } else {
      return false;
    }
    if (!recipient.unacknowledged_since && !recipient.assignment.empty())
      recipient.unacknowledged_since = now;
    return true;
  });
  group.urgent_count = 0;
  if (broadcast.deliveries.empty()) return;
  group.broadcast_time = now;
  if (confirmation_count > 0 && !group.unconfirmed_since) group.unconfirmed_since = now;
  send_broadcast(group_index, broadcast);
}

// The first probe takes the mailbox that an unacknowledged assignment has not. The second takes both, and its
// answer another inbox.
void AssignmentSender::send_probes(Duration latency, Duration now) {
  std::map<uint64_t, MailboxMessage> broadcasts;
  for (auto entry = probes_.begin(); entry != probes_.end();) {
    auto& [id, probe] = *entry;
    Recipient& recipient = recipients_[id];
    if (probe.sent_count == 0) {
      ++probe.sent_count;
      if (recipient.is_group_member && recipient.broadcast_sequence == 0 && !recipient.assignment.empty()) {
        recipient.suspect_until = now + kSuspectDuration;
        add_delivery(broadcasts[get_group_index(id)], id, ReportRequest::kProbe);
      } else {
        send_directly(id, ReportRequest::kProbe);
      }
    }
    if (now - probe.time < kAnswerTimeout + kLatencyFactor * latency) {
      ++entry;
      continue;
    }
    send_directly(id, ReportRequest::kRepeatedProbe);
    if (recipient.is_group_member)
      add_delivery(broadcasts[get_group_index(id)], id, ReportRequest::kRepeatedProbe);
    entry = probes_.erase(entry);
  }
  for (const auto& [group_index, message] : broadcasts) send_broadcast(group_index, message);
}

void AssignmentSender::add_delivery(MailboxMessage& message, WorkerId worker_id, ReportRequest request) {
  const Recipient& recipient = recipients_[worker_id];
  message.deliveries[worker_id] = {recipient.assignment, request};
  for (const auto& [id, encoded] : recipient.descriptors) message.descriptors.try_emplace(id, *encoded);
}

void AssignmentSender::send_directly(WorkerId worker_id, ReportRequest request) {
  MailboxMessage message;
  add_delivery(message, worker_id, request);
  OutgoingMessage& outgoing = messages_.emplace_back(OutgoingMessage{.encoded = encode_record(message)});
  if (worker_id != own_worker_id_) outgoing.mailbox = get_mailbox_object(context_, worker_id);
}

void AssignmentSender::send_broadcast(uint64_t group_index, const MailboxMessage& message) {
  messages_.push_back({get_group_mailbox_object(context_, group_index), encode_record(message)});
}

std::vector<store::WriteRequest> AssignmentSender::take_mailbox_writes() {
  std::vector<store::WriteRequest> writes;
  for (const WorkerId id : std::exchange(unreached_workers_, {})) {
    if (recipients_[id].assignment.empty()) continue;
    MailboxMessage message;
    add_delivery(message, id, ReportRequest::kNone);
    writes.push_back({.object = get_mailbox_object(context_, id), .replace_data = encode_record(message)});
  }
  return writes;
}

}  // namespace nsrebuild::engine
