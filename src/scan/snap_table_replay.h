// Applies the snap table's events in rank 0's journal to the stored table, as an MDS's replay does.
#pragma once

#include "cephfs/journal_event.h"
#include "evidence/records.h"

namespace nsrebuild::scan {

class SnapTableReplay {
 public:
  explicit SnapTableReplay(std::optional<cephfs::SnapTable> stored);

  // Throws cephfs::DecodeError if the event's mutation is corrupt.
  void apply_event(const cephfs::TableServerEvent& event);

  const std::map<cephfs::SnapId, cephfs::SnapInfo>& get_snapshots() const { return table_.snapshots; }
  bool has_pending_updates() const { return !table_.pending_update.empty(); }
  // For a journal that may have lost their commits. Nearly every prepared creation commits.
  void commit_pending_creations();
  evidence::SnapTableReport make_report(bool is_journal_complete) const;

 private:
  void prepare_transaction(uint64_t transaction_id, const cephfs::SnapMutation& mutation);
  void commit_transaction(uint64_t transaction_id);

  bool is_readable_;
  // An event does not hold the id that it takes, so new ids are known only while no event is missing, and
  // only if last_recorded_id_ confirms stored_last_snap_id_.
  bool is_contiguous_;
  cephfs::SnapTable table_;
  cephfs::SnapId stored_last_snap_id_;
  cephfs::SnapId last_recorded_id_;
  std::set<cephfs::SnapId> removed_ids_;
  std::set<cephfs::SnapId> released_ids_;
  std::vector<cephfs::SnapInfo> unnumbered_snapshots_;
};

}  // namespace nsrebuild::scan
