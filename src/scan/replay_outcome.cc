#include "scan/replay_outcome.h"

#include "scan/log_reader.h"

namespace nsrebuild::scan {

// A released number is not returned to the table: no inode has it unless it was allocated again.
void ReplayTracker::add_event(const cephfs::JournalEvent& event) {
  if (!starts_with_segment_) {
    starts_with_segment_ = std::holds_alternative<cephfs::SubtreeMapEvent>(event.body) ||
                           std::holds_alternative<cephfs::ResetJournalEvent>(event.body) ||
                           std::holds_alternative<cephfs::SegmentEvent>(event.body) ||
                           std::holds_alternative<cephfs::LidEvent>(event.body);
  }
  if (first_seconds_ == 0) first_seconds_ = find_event_stamp(event).value_or(cephfs::Time{}).seconds;
  const cephfs::MetaBlob* metablob = event.get_metablob();
  if (metablob == nullptr || metablob->inode_table_version <= table_.version) return;
  table_.mark_used({metablob->allocated_inode, 1});
  for (const cephfs::InodeRange range : metablob->preallocated_inodes) table_.mark_used(range);
}

ReplayOutcome ReplayTracker::make_outcome() const {
  return {starts_with_segment_.value_or(false), first_seconds_, table_.free_ranges};
}

}  // namespace nsrebuild::scan
