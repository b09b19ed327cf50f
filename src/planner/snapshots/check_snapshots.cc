#include <fmt/format.h>

#include <map>

#include "engine/groups.h"
#include "planner/snapshots/snapshot_planner.h"
#include "planner/stages.h"

namespace nsrebuild::planner {
namespace {

// An id that no directory has belongs to a removed snapshot, unless the snap table never recorded it.
void check_unknown_id(cephfs::SnapId id, bool has_clones, Emitter& emitter) {
  const rules::SnapshotHistory& history = emitter.get_parameters().snapshot_history;
  if (id <= history.table_last_snap_id || id > history.last_snap_id || history.is_removed(id)) return;
  if (!has_clones && (!history.has_damaged_journal || id <= history.pools.forgotten_removal_id)) return;
  // A removal takes an id too. Only a clone proves that the id was a snapshot's.
  const std::string detail = fmt::format(
      "snapshot {} (name and directory unknown); {}", id,
      has_clones ? "its clones stay in the data pools" : "it is lost, or the id is that of a removal");
  emitter.emit_findings(
      {{.record = {.inode = cephfs::kRootInode, .file_type = DT_DIR},
        .notes = {{has_clones ? Finding::kSnapshotLost : Finding::kSnapshotUncertain, detail}}}});
}

void check_snapshot(cephfs::SnapId id, const DirectorySnapshot& snapshot,
                    const std::map<SnapshotMark, uint64_t>& marks, bool has_clones, Emitter& emitter) {
  // The OSDs trim the clones of a removed snapshot before the OSD map forgets its id.
  const bool may_be_removed = snapshot.may_be_removed && !has_clones;
  const auto count_inodes = [&](SnapshotMark mark) { return marks.contains(mark) ? marks.at(mark) : 0; };
  const auto format_count = [](uint64_t count) { return fmt::format(": affected inodes: {}", count); };
  const uint64_t uncertain_count =
      count_inodes(SnapshotMark::kUncertain) + count_inodes(SnapshotMark::kSparse);
  if (marks.contains(SnapshotMark::kIncomplete))
    emit_snapshot_finding(emitter, Finding::kSnapshotIncomplete, id, snapshot,
                          format_count(count_inodes(SnapshotMark::kIncomplete)));
  if (emitter.get_parameters().snapshot_history.is_removed(id)) {
    emit_snapshot_finding(emitter, Finding::kSnapshotUncertain, id, snapshot,
                          ": an OSD map lists its id as removed, so the OSDs may trim its clones");
  } else if (may_be_removed) {
    emit_snapshot_finding(emitter, Finding::kSnapshotUncertain, id, snapshot,
                          ": if it was removed, files that changed since its creation read as zeros");
  } else if (marks.contains(SnapshotMark::kRenamed)) {
    emit_snapshot_finding(emitter, Finding::kSnapshotUncertain, id, snapshot,
                          ": a newer snapshot has its name, so it was renamed or removed");
  } else if (uncertain_count > 0 && !marks.contains(SnapshotMark::kIncomplete)) {
    emit_snapshot_finding(emitter, Finding::kSnapshotUncertain, id, snapshot, format_count(uncertain_count),
                          /*is_replay=*/!marks.contains(SnapshotMark::kUncertain));
  }
}

}  // namespace

void check_snapshots(engine::TaskContext& context) {
  Emitter emitter(context);
  engine::GroupReader snapshots(context, kDirectorySnapshotsDataset);
  engine::GroupReader mark_reader(context, kSnapshotMarksDataset);
  const auto cloned_ids = context.open_cursor(evidence::kClonedSnapIdsDataset, context.get_range());
  const auto check_ids = [&](std::span<const uint64_t> ids) {
    for (const cephfs::SnapId id : ids) {
      if (cloned_ids->is_valid() && cloned_ids->get_key() < id) cloned_ids->seek_forward(id);
      const bool has_clones = cloned_ids->is_valid() && cloned_ids->get_key() == id;
      std::map<SnapshotMark, uint64_t> marks;
      mark_reader.read_group(id,
                             [&](const SnapshotMarkCount& count) { marks[count.mark] += count.inode_count; });
      if (const std::optional<DirectorySnapshot> snapshot = snapshots.read_last(id)) {
        check_snapshot(id, *snapshot, marks, has_clones, emitter);
      } else if (!marks.contains(SnapshotMark::kRemoved)) {
        check_unknown_id(id, has_clones, emitter);
      }
    }
  };
  engine::for_each_key_batch(
      context, {kDirectorySnapshotsDataset, kSnapshotMarksDataset, evidence::kClonedSnapIdsDataset},
      check_ids);
}

}  // namespace nsrebuild::planner
