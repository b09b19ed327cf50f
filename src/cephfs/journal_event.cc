#include "cephfs/journal_event.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "cephfs/wire_metablob.h"

namespace nsrebuild::cephfs {
namespace {

using wire::Ref;
using EventBody = decltype(JournalEvent::body);

struct EventType {
  uint32_t code;
  wire::Format format;
};

// In the order of the alternatives of JournalEvent::body.
constexpr std::array<EventType, std::variant_size_v<EventBody>> kEventTypes{{
    {20, {"UPDATE", 4, 4}},
    {2, {"SUBTREEMAP", 5, 6}},
    {3, {"EXPORT", 3, 4}},
    {4, {"IMPORTSTART", 3, 4}},
    {5, {"IMPORTFINISH", 3, 3}},
    {6, {"FRAGMENT", 4, 5}},
    {9, {"RESETJOURNAL", 2, 2}},
    {10, {"SESSION", 3, 6}},
    {12, {"SESSIONS", 1, 2}},
    {21, {"PEERUPDATE", 3, 3}},
    {22, {"OPEN", 3, 4}},
    {23, {"COMMITTED", 3, 3}},
    {24, {"PURGED", 1, 1}},
    {42, {"TABLECLIENT", 3, 3}},
    {43, {"TABLESERVER", 3, 3}},
    {51, {"NOOP", 2, 2}},
    {100, {"SEGMENT", 1, 1}},
    {101, {"LID", 1, 1}},
    {50, {"SUBTREEMAP_TEST", 5, 6}},
}};

// The codes that a future release is likely to assign next.
constexpr uint32_t kFirstFutureCode = 102;
constexpr uint32_t kLastFutureCode = 115;

// Each overload lists the payload of an event's envelope.

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, UpdateEvent> event) {
  fields(event.stamp, event.description, event.metablob, event.client_map, event.client_map_version,
         event.request_id, event.had_peers);
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, SubtreeMapEvent> event) {
  fields(event.stamp, event.metablob, event.subtrees, event.ambiguous_subtrees, event.expire_position);
  if (event.envelope.version >= 6) fields(event.event_sequence);
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, ExportEvent> event) {
  fields(event.stamp, event.metablob, event.base, event.bounds);
  if (event.envelope.version >= 4) fields(event.target_rank);
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, ImportStartEvent> event) {
  fields(event.stamp, event.base, event.metablob, event.bounds, event.client_map_version, event.client_map);
  if (event.envelope.version >= 4) fields(event.source_rank);
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, ImportFinishEvent> event) {
  fields(event.stamp, event.base, event.success);
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, FragmentEvent> event) {
  fields(event.stamp, event.operation, event.inode, event.base_frag, event.bits, event.metablob);
  if (event.envelope.version >= 5) fields(event.original_frags, event.rollback);
  fields.require(
      event.operation >= FragmentOperation::kPrepare && event.operation <= FragmentOperation::kOneShot,
      "has an unknown operation");
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, ResetJournalEvent> event) {
  fields(event.stamp);
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, SessionEvent> event) {
  fields(event.stamp, event.client, event.is_open);
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, SessionsEvent> event) {
  fields(event.clients);
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, PeerUpdateEvent> event) {
  fields(event.stamp, event.description, event.request_id, event.leader_rank, event.operation,
         event.request_type, event.metablob, event.rollback);
  fields.require(event.operation >= PeerOperation::kPrepare && event.operation <= PeerOperation::kRollback,
                 "has an unknown operation");
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, OpenEvent> event) {
  fields(event.stamp, event.metablob, event.inodes);
  if (event.envelope.version >= 4) fields(event.snapshot_inodes);
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, CommittedEvent> event) {
  fields(event.stamp, event.request_id);
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, PurgedEvent> event) {
  fields(event.inodes, event.inode_table_version, event.segment_sequence);
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, TableClientEvent> event) {
  fields(event.stamp, event.table, event.operation, event.transaction_id);
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, TableServerEvent> event) {
  fields(event.stamp, event.table, event.operation, event.request_id, event.rank, event.mutation,
         event.transaction_id, event.table_version);
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, NoOpEvent> event) {
  fields(event.padding);
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, SegmentEvent> event) {
  fields(event.sequence);
}

template <class Codec>
void transcode_fields(Codec& fields, Ref<Codec, LidEvent> event) {
  fields(event.sequence);
}

template <class Codec>
void transcode_body(Codec& codec, Ref<Codec, EventBody> body) {
  std::visit(
      [&](auto& event) {
        codec.transcode_envelope(
            kEventTypes[body.index()].format, event,
            [&](Codec& fields, uint8_t /*version*/) { transcode_fields(fields, event); });
      },
      body);
}

EventBody make_body(size_t index) {
  return [&]<size_t... Indexes>(std::index_sequence<Indexes...>) {
    EventBody body;
    ((index == Indexes ? void(body.emplace<Indexes>()) : void()), ...);
    return body;
  }
  (std::make_index_sequence<kEventTypes.size()>());
}

// Whether `event` has exactly the version and the fields that Ceph 16 to 20 write.
template <class Event>
bool has_current_encoding(const Event& event) {
  Envelope expected = Event{}.envelope;
  if constexpr (std::is_same_v<Event, SessionEvent>) {
    if (!format_entity_address(event.client.address)) return false;
  }
  if constexpr (std::is_same_v<Event, SessionEvent> || std::is_same_v<Event, SessionsEvent>) {
    expected.tail = event.envelope.tail;
  }
  return event.envelope == expected;
}

// Whether the remaining bytes of `reader` are an event of some known type.
bool matches_known_type(const wire::Reader& reader) {
  for (size_t index = 0; index < kEventTypes.size(); ++index) {
    wire::Reader copy = reader;
    EventBody body = make_body(index);
    try {
      transcode_body(copy, body);
    } catch (const DecodeError&) {
      continue;
    } catch (const IncompatibleEncodingError&) {
      continue;
    }
    if (std::visit([](const auto& event) { return has_current_encoding(event); }, body)) return true;
  }
  return false;
}

void read_body_of_type(wire::Reader& reader, uint32_t code, EventBody& body) {
  const auto* type = std::find_if(kEventTypes.begin(), kEventTypes.end(),
                                  [&](const EventType& candidate) { return candidate.code == code; });
  if (type == kEventTypes.end()) {
    reader.require(code >= kFirstFutureCode && code <= kLastFutureCode && wire::may_have_newer_release(),
                   "has an unknown type");
    throw IncompatibleEncodingError(fmt::format(
        "journal event type {} was written by a newer Ceph release than nsrebuild supports", code));
  }
  body = make_body(type - kEventTypes.begin());
  transcode_body(reader, body);
}

void read_body(wire::Reader& reader, EventBody& body) {
  uint32_t code = 0;
  reader(code);
  const wire::Reader start = reader;
  try {
    read_body_of_type(reader, code, body);
  } catch (const IncompatibleEncodingError&) {
    // Event types differ in their versions, so a corrupt type code can resemble a newer release.
    start.require(!matches_known_type(start), "has a corrupt type");
    throw;
  }
}

}  // namespace

namespace wire {

template <class Codec>
void transcode(Codec& codec, Ref<Codec, JournalEvent> event) {
  uint32_t legacy_type = 0;  // Releases before 2013 stored the type code here.
  codec(legacy_type);
  codec.require(legacy_type == 0, "does not start with 0");
  codec.transcode_envelope({"journal event", 1, 1}, event, [&](Codec& fields, uint8_t /*version*/) {
    if constexpr (Codec::kIsReader) {
      read_body(fields, event.body);
    } else {
      fields(kEventTypes[event.body.index()].code);
      transcode_body(fields, event.body);
    }
  });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, RenamedDentry> dentry) {
  codec.transcode_envelope({"rename_rollback::drec", 2, 2}, dentry, [&](Codec& fields, uint8_t /*version*/) {
    fields(dentry.dirfrag, dentry.dirfrag_mtime, dentry.dirfrag_rctime, dentry.primary_inode,
           dentry.remote_inode, dentry.name, dentry.remote_type);
  });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, RenameRollback> rollback) {
  codec.transcode_envelope({"rename_rollback", 2, 3}, rollback, [&](Codec& fields, uint8_t /*version*/) {
    fields(rollback.request_id, rollback.source, rollback.destination);
  });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, LinkRollback> rollback) {
  codec.transcode_envelope({"link_rollback", 2, 3}, rollback, [&](Codec& fields, uint8_t /*version*/) {
    fields(rollback.request_id, rollback.inode, rollback.is_increment, rollback.previous_ctime);
  });
}

}  // namespace wire

RenameRollback decode_rename_rollback(std::string_view bytes) {
  return wire::decode_prefix<RenameRollback>(bytes, "rename rollback");
}

std::string encode_rename_rollback(const RenameRollback& rollback) { return wire::encode(rollback); }

LinkRollback decode_link_rollback(std::string_view bytes) {
  return wire::decode_prefix<LinkRollback>(bytes, "link rollback");
}

std::string encode_link_rollback(const LinkRollback& rollback) { return wire::encode(rollback); }

const MetaBlob* JournalEvent::get_metablob() const {
  return std::visit(
      [](const auto& event) -> const MetaBlob* {
        if constexpr (requires { event.metablob; }) return &event.metablob;
        return nullptr;
      },
      body);
}

std::string_view JournalEvent::get_type_name() const { return kEventTypes[body.index()].format.name; }

JournalEvent make_initial_event(Rank rank) {
  SubtreeMapEvent event;
  // The lump's fnode has version 0, so the MDS replaces it with the stored one when it fetches the dirfrag.
  const auto add_subtree = [&](InodeNumber inode) {
    event.metablob.add_lump({inode, {}}).fnode.version = 0;
    event.subtrees.try_emplace({inode, {}});
  };
  if (rank == 0) add_subtree(kRootInode);
  add_subtree(get_mdsdir_inode(rank));
  return {std::move(event)};
}

bool is_initial_event(const JournalEvent& event) {
  const auto* map = std::get_if<SubtreeMapEvent>(&event.body);
  return map != nullptr ? map->event_sequence == 0 && map->stamp == Time{} && !map->subtrees.empty()
                        : std::holds_alternative<ResetJournalEvent>(event.body);
}

JournalEvent decode_journal_event(std::string_view payload) {
  return wire::decode_exactly<JournalEvent>(payload, "journal event");
}

std::string encode_journal_event(const JournalEvent& event) { return wire::encode(event); }

}  // namespace nsrebuild::cephfs
