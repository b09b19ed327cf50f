#include "scan/snap_table_replay.h"

#include "evidence/plausibility.h"

namespace nsrebuild::scan {
namespace {

// The highest id of a committed or pending transaction. It equals `last_snap`, unless the latest transaction
// was rolled back or one of the values is damaged.
cephfs::SnapId find_last_recorded_id(const cephfs::SnapTable& table) {
  cephfs::SnapId id = std::max(table.last_created, table.last_destroyed);
  if (!table.snapshots.empty()) id = std::max(id, table.snapshots.rbegin()->first);
  for (const auto& [transaction_id, snapshot] : table.pending_update) id = std::max(id, snapshot.id);
  for (const auto& [transaction_id, ids] : table.pending_destroy) id = std::max(id, ids.second);
  return id;
}

}  // namespace

SnapTableReplay::SnapTableReplay(std::optional<cephfs::SnapTable> stored)
    : is_readable_(stored.has_value()),
      is_contiguous_(is_readable_),
      table_(stored ? std::move(*stored)
                    : cephfs::SnapTable{.version = 0, .last_snap = 0, .last_destroyed = 0}),
      stored_last_snap_id_(table_.last_snap),
      last_recorded_id_(find_last_recorded_id(table_)) {
  for (const auto& [pool, ids] : table_.need_to_purge)
    removed_ids_.insert(ids.begin(), ids.upper_bound(table_.last_snap));
}

void SnapTableReplay::apply_event(const cephfs::TableServerEvent& event) {
  if (event.table != cephfs::kSnapTableId || event.table_version <= table_.version) return;
  evidence::check_version(event.table_version);
  is_contiguous_ &= event.table_version == table_.version + 1;
  if (event.operation == cephfs::TableOperation::kPrepare) {
    prepare_transaction(event.transaction_id, cephfs::decode_snap_mutation(event.mutation));
  } else if (event.operation == cephfs::TableOperation::kCommit) {
    commit_transaction(event.transaction_id);
  } else if (event.operation == cephfs::TableOperation::kRollback) {
    table_.pending_update.erase(event.transaction_id);
    table_.pending_destroy.erase(event.transaction_id);
  }
  table_.version = event.table_version;
}

void SnapTableReplay::prepare_transaction(uint64_t transaction_id, const cephfs::SnapMutation& mutation) {
  if (mutation.kind == cephfs::SnapMutation::kNone) return;
  cephfs::SnapInfo snapshot = mutation.snapshot;
  evidence::require_plausible(evidence::is_tree_inode(snapshot.inode) && snapshot.id < evidence::kSnapIdLimit,
                              "snapshot");
  if (is_contiguous_ && mutation.kind != cephfs::SnapMutation::kRename &&
      last_recorded_id_ != stored_last_snap_id_) {
    is_contiguous_ = false;
    table_.last_snap = std::min(table_.last_snap, last_recorded_id_);
  }
  const cephfs::SnapId new_id =
      is_contiguous_ && mutation.kind != cephfs::SnapMutation::kRename ? ++table_.last_snap : 0;
  if (mutation.kind == cephfs::SnapMutation::kCreate) snapshot.id = new_id;
  if (mutation.kind == cephfs::SnapMutation::kRemove) {
    table_.pending_destroy[transaction_id] = {snapshot.id, new_id};
  } else {
    table_.pending_update[transaction_id] = std::move(snapshot);
  }
}

void SnapTableReplay::commit_transaction(uint64_t transaction_id) {
  if (const auto update = table_.pending_update.extract(transaction_id)) {
    const cephfs::SnapInfo& snapshot = update.mapped();
    if (snapshot.id > table_.last_snap || !evidence::is_tree_inode(snapshot.inode)) return;
    if (snapshot.id == 0) return unnumbered_snapshots_.push_back(snapshot);
    cephfs::SnapInfo& listed = table_.snapshots.try_emplace(snapshot.id, snapshot).first->second;
    listed.name = snapshot.name;
    listed.alternate_name = snapshot.alternate_name;
  } else if (const auto removal = table_.pending_destroy.extract(transaction_id)) {
    const auto [snap_id, removal_id] = removal.mapped();
    if (std::max(snap_id, removal_id) >= evidence::kSnapIdLimit) return;
    table_.snapshots.erase(snap_id);
    table_.last_destroyed = std::max(table_.last_destroyed, removal_id);
    removed_ids_.insert(snap_id);
    released_ids_.insert({snap_id, removal_id});
  }
}

void SnapTableReplay::commit_pending_creations() {
  std::vector<uint64_t> transaction_ids;
  for (const auto& [transaction_id, snapshot] : table_.pending_update) {
    if (!table_.snapshots.contains(snapshot.id)) transaction_ids.push_back(transaction_id);
  }
  for (const uint64_t transaction_id : transaction_ids) commit_transaction(transaction_id);
}

evidence::SnapTableReport SnapTableReplay::make_report(bool is_journal_complete) const {
  std::set<cephfs::SnapId> released_ids = released_ids_;
  for (const auto& [transaction_id, ids] : table_.pending_destroy)
    released_ids.insert({ids.first, ids.second});
  evidence::SnapIds listed_ids;
  for (const auto& [id, snapshot] : table_.snapshots) listed_ids.push_back(id);
  std::set<cephfs::SnapId> pending_ids;
  for (const auto& [transaction_id, snapshot] : table_.pending_update) pending_ids.insert(snapshot.id);
  return {.is_readable = is_readable_,
          .last_snap_id = stored_last_snap_id_,
          .is_complete = is_contiguous_ && is_journal_complete,
          .replayed_last_snap_id = table_.last_snap,
          .last_removal_id = table_.last_destroyed,
          .removed_ids = {removed_ids_.begin(), removed_ids_.end()},
          .released_ids = {released_ids.lower_bound(cephfs::kFirstSnapId),
                           released_ids.lower_bound(evidence::kSnapIdLimit)},
          .listed_ids = std::move(listed_ids),
          .pending_ids = {pending_ids.begin(), pending_ids.end()},
          .unnumbered_snapshots = unnumbered_snapshots_,
          .replayed_version = table_.version};
}

}  // namespace nsrebuild::scan
