#include "scan/replay_outcome.h"

#include <endian.h>

#include <cstring>

#include "scan/log_reader.h"

namespace nsrebuild::scan {
namespace {

// An event raises the version by one for each change of a session. That is two for a creation that uses one
// preallocated number and gets more.
constexpr uint64_t kMaxVersionStep = 2;

// Both kinds of session event have the version as their first undecoded field.
uint64_t read_tail_version(const cephfs::Envelope& envelope) {
  uint64_t version = 0;
  if (envelope.tail.size() >= sizeof(version)) std::memcpy(&version, envelope.tail.data(), sizeof(version));
  return le64toh(version);
}

// Returns the version after an event that opens any number of sessions, or 0.
uint64_t get_import_version(const cephfs::JournalEvent& event) {
  if (const auto* sessions = std::get_if<cephfs::SessionsEvent>(&event.body))
    return read_tail_version(sessions->envelope);
  if (const auto* start = std::get_if<cephfs::ImportStartEvent>(&event.body))
    return start->client_map_version;
  const auto* update = std::get_if<cephfs::UpdateEvent>(&event.body);
  return update != nullptr ? update->client_map_version : 0;
}

}  // namespace

void ReplayTracker::check_session_map_version(const cephfs::JournalEvent& event) {
  if (!session_map_version_ || continues_session_map_) return;
  const auto* session = std::get_if<cephfs::SessionEvent>(&event.body);
  const cephfs::MetaBlob* metablob = event.get_metablob();
  const uint64_t version = session != nullptr    ? read_tail_version(session->envelope)
                           : metablob != nullptr ? metablob->session_map_version
                                                 : 0;
  if (get_import_version(event) > *session_map_version_) {
    continues_session_map_ = true;
  } else if (version > *session_map_version_) {
    continues_session_map_ = version - *session_map_version_ <= kMaxVersionStep;
  }
}

// A released number is not returned to the table: no inode has it unless it was allocated again.
void ReplayTracker::add_event(const cephfs::JournalEvent& event) {
  if (!starts_with_segment_) {
    starts_with_segment_ = std::holds_alternative<cephfs::SubtreeMapEvent>(event.body) ||
                           std::holds_alternative<cephfs::ResetJournalEvent>(event.body) ||
                           std::holds_alternative<cephfs::SegmentEvent>(event.body) ||
                           std::holds_alternative<cephfs::LidEvent>(event.body);
  }
  check_session_map_version(event);
  if (first_seconds_ == 0) first_seconds_ = find_event_stamp(event).value_or(cephfs::Time{}).seconds;
  const cephfs::MetaBlob* metablob = event.get_metablob();
  if (metablob == nullptr || metablob->inode_table_version <= table_.version) return;
  table_.mark_used({metablob->allocated_inode, 1});
  for (const cephfs::InodeRange range : metablob->preallocated_inodes) table_.mark_used(range);
}

ReplayOutcome ReplayTracker::make_outcome() const {
  return {starts_with_segment_.value_or(false),
          continues_session_map_.value_or(session_map_version_.has_value()), first_seconds_,
          table_.free_ranges};
}

}  // namespace nsrebuild::scan
