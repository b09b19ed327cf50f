#include "rules/snapshots/snapshot_findings.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "rules/snapshots/snapshot_repairs.h"
#include "rules/snapshots/snapshot_resolution.h"

namespace nsrebuild::rules {
namespace {

class LossReporter {
 public:
  LossReporter(const SnapshotContext& context, const Resolution& resolution, const Placement& placement,
               SnapshotTable table, SnapshotViews& result)
      : context_(context),
        resolution_(resolution),
        placement_(placement),
        table_(std::move(table)),
        result_(result) {}

  void report_visible_losses() {
    report_losses();
    discard_invisible_snapshots();
  }

 private:
  void add_finding(const EntryLocation& location, Finding finding, std::span<const SnapId> ids,
                   SnapIds& affected_ids) {
    if (ids.empty()) return;
    evidence::insert_snap_ids(affected_ids, ids);
    result_.findings.push_back({location.parent,
                                location.name,
                                {.inode = resolution_.inode, .file_type = resolution_.file_type},
                                {{finding, fmt::format("snapshots {}", fmt::join(ids, ", "))}}});
  }

  // Reports the absent objects of a deleted file at each of its snapshot dentries.
  void report_absent_clones() {
    for (const evidence::SnapshotReference& reference : state_.references) {
      if (!state_.lacks_objects || !may_have_data(reference)) continue;
      add_finding(get_location(reference), Finding::kDataUncertain,
                  list_snapshots(context_, reference.parent, reference.range), result_.uncertain_snap_ids);
    }
  }

  // Only a lost journal entry can have had a dentry of an unstored directory, or a path to the directory in a
  // snapshot that does not show it.
  void report_lost_entries() {
    const EntryLocation location{resolution_.inode, ""};
    const Realm& realm = context_.get_realm(resolution_.inode);
    SnapIds lost_ids;
    for (const SnapId id : evidence::select_snap_ids(
             realm.snap_ids, {has_recorded_first(context_, resolution_) ? state_.oldest_snap_id : 0})) {
      if (!state_.is_unstored && absl::c_binary_search(realm.visible_snap_ids, id)) {
        lost_ids.push_back(id);
      } else if (context_.history.has_damaged_journal) {
        evidence::insert_snap_ids(table_.inferred_ids[location], {&id, 1});
      }
    }
    add_finding(location, Finding::kSnapshotEntriesLost, lost_ids, result_.incomplete_snap_ids);
  }

  void report_losses() {
    if (placement_.exists && state_.has_lost_entries) report_lost_entries();
    for (const auto& [location, ids] : table_.inferred_ids)
      add_finding(location, Finding::kSnapshotEntryInferred, ids, result_.uncertain_snap_ids);
    if (!placement_.exists || resolution_.is_unlinked_everywhere) report_absent_clones();
    if (!placement_.exists) return;
    for (const FindingNote& note : placement_.link.findings.notes) {
      const audit::Severity severity = audit::get_finding_info(note.finding).severity;
      if (note.finding == Finding::kSnapshotRestored) {
        for (const cephfs::SnapInfo& snapshot : resolution_.directory.restored_snapshots)
          evidence::insert_snap_ids(result_.uncertain_snap_ids, {&snapshot.id, 1});
      } else if (severity == audit::Severity::kLost) {
        add_affected_snapshots(result_.incomplete_snap_ids);
      } else if (severity == audit::Severity::kReview) {
        add_affected_snapshots(result_.uncertain_snap_ids);
      }
    }
  }

  // A loss does not affect a snapshot in which no path leads to the inode. If a lost journal entry may have
  // had such a path, the snapshot is uncertain.
  void discard_invisible_snapshots() {
    const std::vector<InodeNumber> directories =
        resolution_.is_directory() ? std::vector{resolution_.inode} : list_realm_directories(resolution_);
    const auto is_invisible = [&](SnapId id) {
      return absl::c_none_of(directories, [&](InodeNumber directory) {
        return absl::c_binary_search(context_.get_realm(directory).visible_snap_ids, id);
      });
    };
    if (context_.history.has_damaged_journal) {
      evidence::insert_snap_ids(result_.uncertain_snap_ids, result_.incomplete_snap_ids);
    } else {
      std::erase_if(result_.uncertain_snap_ids, is_invisible);
    }
    std::erase_if(result_.incomplete_snap_ids, is_invisible);
  }

  // Adds the snapshots that a finding about the head inode applies to as well.
  void add_affected_snapshots(SnapIds& ids) const {
    evidence::insert_snap_ids(ids, table_.shown_ids);
    evidence::insert_snap_ids(ids, table_.linked_ids);
    evidence::insert_snap_ids(ids, table_.copied_ids);
    // Primary snapshot dentries have their own attributes, but share the objects.
    if (summary_) evidence::insert_snap_ids(ids, table_.referenced_ids);
    if (resolution_.is_directory())
      evidence::insert_snap_ids(ids, list_snapshots(context_, resolution_.inode));
  }

  const SnapshotContext& context_;
  const Resolution& resolution_;
  const std::optional<InodeSummary>& summary_ = resolution_.summary;
  const SnapshotState& state_ = resolution_.snapshots;
  const Placement& placement_;
  SnapshotTable table_;
  SnapshotViews& result_;
};

}  // namespace

void report_snapshot_losses(const SnapshotContext& context, const Resolution& resolution,
                            const Placement& placement, SnapshotTable table, SnapshotViews& views) {
  LossReporter(context, resolution, placement, std::move(table), views).report_visible_losses();
}

}  // namespace nsrebuild::rules
