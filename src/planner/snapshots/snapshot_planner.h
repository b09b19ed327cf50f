// Connects the rules for snapshots to the planner's datasets, in resolve_inodes and place_inodes.
#pragma once

#include <map>

#include "engine/groups.h"
#include "evidence/inode_evidence.h"
#include "planner/emitter.h"
#include "planner/snapshots/realm_reader.h"
#include "planner/snapshots/snapshot_records.h"

namespace nsrebuild::planner {

// Emits `finding` at the snapshot's path, <directory>/.snap/<name>.
void emit_snapshot_finding(Emitter& emitter, Finding finding, cephfs::SnapId id,
                           const DirectorySnapshot& snapshot, std::string_view detail_suffix = {},
                           bool is_replay = false);

class MarkEmitter {
 public:
  explicit MarkEmitter(engine::TaskContext& context) : context_(context) {}
  void add_mark(cephfs::SnapId id, SnapshotMark mark) { ++counts_[{id, mark}]; }
  // Call before each checkpoint.
  void emit_marks();

 private:
  engine::TaskContext& context_;
  std::map<std::pair<cephfs::SnapId, SnapshotMark>, uint64_t> counts_;
};

class SnapshotResolver {
 public:
  SnapshotResolver(engine::TaskContext& context, Emitter& emitter)
      : context_(context),
        emitter_(emitter),
        history_(emitter.get_parameters().snapshot_history),
        marks_(context) {}

  // `id` is implied by a dentry's `first`, which may be invalid.
  void record_implied_id(cephfs::SnapId id) {
    newest_id_ = std::max(newest_id_, id);
    if (id > history_.table_last_snap_id && history_.is_table_readable)
      marks_.add_mark(id, SnapshotMark::kUnlisted);
  }
  // Drops the removed snapshots from `resolution`, and emits its other snapshots and its realm record.
  void resolve_snapshots(const evidence::InodeEvidence& evidence, rules::Resolution& resolution);
  // Call before each checkpoint.
  void report_maxima();

 private:
  void record_confirmed_id(cephfs::SnapId id);
  void report_unnumbered_snapshots(const rules::Resolution& resolution);
  void emit_directory_snapshots(const evidence::InodeEvidence& evidence, const rules::Resolution& resolution);

  engine::TaskContext& context_;
  Emitter& emitter_;
  const rules::SnapshotHistory& history_;
  MarkEmitter marks_;
  cephfs::SnapId newest_id_ = 0;
  cephfs::SnapId confirmed_id_ = 0;
};

struct PlacedInode {
  rules::Resolution resolution;
  std::vector<rules::LinkDecision> decisions;
  rules::Placement placement;
};

class MovedInodeRestrictor;

class SnapshotPlacer {
 public:
  SnapshotPlacer(engine::TaskContext& context, Emitter& emitter);

  // Sets each `placement`, and emits the snapshot dentries, findings and marks that go with it.
  void place_inodes(std::span<PlacedInode> inodes, MovedInodeRestrictor& restrictor);

 private:
  bool may_have_lost_subvolume(const rules::Resolution& resolution);
  void load_realms(std::span<const PlacedInode> inodes);
  std::map<InodeNumber, std::vector<rules::JournaledRemoval>> read_journaled_removals(
      std::span<const PlacedInode> inodes);
  void discard_unknown_snapshots(rules::SnapshotFileSizes& extents);
  void emit_views(rules::SnapshotViews views);

  engine::TaskContext& context_;
  Emitter& emitter_;
  const rules::SnapshotHistory& history_;
  RealmReader realms_;
  MarkEmitter marks_;
  std::unique_ptr<engine::RecordTable<rules::JournaledRemoval>> journaled_removals_;
  std::unique_ptr<engine::Table> snapshots_;
  std::optional<Ancestry> ancestry_;
};

}  // namespace nsrebuild::planner
