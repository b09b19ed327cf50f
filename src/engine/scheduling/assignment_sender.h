// Decides when and through which mailbox each assignment travels. It does no I/O.
//
// An agent watches two mailboxes: its own, and that of its group. One notification of a group's mailbox
// serves all members, so a stage on any number of agents starts with at most kGroupCount messages, always to
// the same OSDs. Each of the two mailboxes stands in while the other's OSD does not answer.
#pragma once

#include <array>
#include <map>
#include <set>

#include "engine/state/job_object.h"

namespace nsrebuild::engine {

using InlineDescriptors = std::map<uint64_t, std::shared_ptr<const std::string>>;  // Encoded, by id.

struct OutgoingMessage {
  std::optional<store::ObjectId> mailbox;  // Unset for the coordinator's own worker.
  std::string encoded;                     // A MailboxMessage.
};

// Not thread-safe.
class AssignmentSender {
 public:
  AssignmentSender(const JobContext& context, const Control& control, WorkerId own_worker_id)
      : context_(context),
        epoch_(control.epoch),
        request_number_(control.request_number),
        own_worker_id_(own_worker_id) {}

  // Queues the first assignment of the epoch, which a live worker answers at once.
  void greet_worker(const WorkerInfo& worker);
  // Must precede the methods below for that worker.
  void record_report(const Report& report);
  // See WorkerChannel.
  uint64_t queue_assignment(WorkerId worker_id, Assignment assignment, InlineDescriptors descriptors,
                            bool is_urgent);
  void probe_worker(WorkerId worker_id);

  // `latency` is that of a typical read.
  std::vector<OutgoingMessage> take_messages(Duration latency);
  // Stores each assignment whose notifications a live worker has evidently not received.
  std::vector<store::WriteRequest> take_mailbox_writes();

 private:
  struct Recipient {
    bool is_group_member = false;
    uint64_t sequence = 0;
    uint64_t acknowledged_sequence = 0;
    std::string assignment;  // Serialized. Empty once it is acknowledged.
    InlineDescriptors descriptors;
    // When the first assignment after the acknowledged one was sent.
    std::optional<Duration> unacknowledged_since;
    uint64_t broadcast_sequence = 0;  // Of the latest assignment, if the group's mailbox carried it. Else 0.
    std::optional<Duration> suspect_until;  // Of its own mailbox.
  };

  struct Group {
    std::map<WorkerId, bool> unsent;  // Whether each is urgent.
    size_t urgent_count = 0;
    Duration due_time{};  // Of the oldest unsent assignment.
    std::optional<Duration> broadcast_time;
    std::optional<Duration> unconfirmed_since;  // The first urgent broadcast after the last confirmed one.
    std::optional<Duration> suspect_until;
  };

  struct Probe {
    Duration time{};
    int sent_count = 0;
  };

  void queue_recipient(WorkerId worker_id, bool is_urgent);
  void check_broadcasts(uint64_t group_index, Duration latency, Duration now);
  bool should_broadcast(const Group& group, Duration now);
  void flush_group(uint64_t group_index, Duration now);
  void send_probes(Duration latency, Duration now);
  void add_delivery(MailboxMessage& message, WorkerId worker_id, ReportRequest request);
  void send_directly(WorkerId worker_id, ReportRequest request);
  void send_broadcast(uint64_t group_index, const MailboxMessage& message);

  const JobContext& context_;
  const uint64_t epoch_;
  const uint64_t request_number_;
  const WorkerId own_worker_id_;
  std::map<WorkerId, Recipient> recipients_;
  std::array<Group, kGroupCount> groups_;
  std::map<WorkerId, Probe> probes_;
  std::set<WorkerId> unreached_workers_;
  std::vector<OutgoingMessage> messages_;
};

}  // namespace nsrebuild::engine
