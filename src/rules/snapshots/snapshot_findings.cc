#include "rules/snapshots/snapshot_findings.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "rules/files/absent_objects.h"
#include "rules/snapshots/absent_clones.h"
#include "rules/snapshots/snapshot_resolution.h"

namespace nsrebuild::rules {
namespace {

class LossReporter {
 public:
  LossReporter(const InodeSnapshots& inode, const SnapIds& dependent_ids, SnapshotViews& result)
      : inode_(inode),
        context_(inode.context),
        resolution_(inode.resolution),
        summary_(resolution_.summary),
        state_(resolution_.snapshots),
        placement_(inode.placement),
        entries_(inode.entries),
        dependent_ids_(dependent_ids),
        uncertain_ids_(entries_.uncertain_ids),
        result_(result) {}

  void report_losses() {
    add_findings();
    discard_invisible_snapshots();
    evidence::insert_snap_ids(result_.uncertain_snap_ids, entries_.dropped_ids);
    std::erase_if(result_.sparse_snap_ids,
                  [&](SnapId id) { return absl::c_binary_search(result_.uncertain_snap_ids, id); });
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

  // Only a lost journal entry can have had a dentry of an unstored directory, or a path to the directory in a
  // snapshot that does not show it.
  void report_lost_entries() {
    const EntryLocation location{resolution_.inode, ""};
    const Realm& realm = context_.get_realm(resolution_.inode);
    SnapIds lost_ids;
    for (const SnapId id : evidence::select_snap_ids(
             realm.snap_ids, {inode_.has_recorded_first() ? state_.oldest_snap_id : 0})) {
      if (!state_.is_unstored && absl::c_binary_search(realm.visible_snap_ids, id)) {
        lost_ids.push_back(id);
      } else if (context_.history.has_damaged_journal) {
        evidence::insert_snap_ids(uncertain_ids_[location], {&id, 1});
      }
    }
    add_finding(location, Finding::kSnapshotEntriesLost, lost_ids, result_.incomplete_snap_ids);
  }

  // A clone also lists the snapshots of other directories if the file had hard links, so it proves no loss.
  void report_unnamed_clones() {
    SnapIds ids;
    for (const auto& [id, extent] : inode_.file_sizes) ids.push_back(id);
    add_finding({}, Finding::kSnapshotEntryInferred, ids, result_.uncertain_snap_ids);
  }

  void add_findings() {
    if (placement_.exists && state_.has_lost_entries) report_lost_entries();
    for (const auto& [location, ids] : uncertain_ids_)
      add_finding(location, Finding::kSnapshotEntryInferred, ids, result_.uncertain_snap_ids);
    if (state_.is_unnamed) report_unnamed_clones();
    // The head path may be that of an intact file, which the operator must not restore.
    for (const auto& [location, ids] :
         find_absent_clones(context_, resolution_, inode_.file_sizes, placement_))
      add_finding({location.parent, ".snap/*/" + location.name}, Finding::kDataUncertain, ids,
                  result_.uncertain_snap_ids);
    if (!placement_.exists) return;
    for (const FindingNote& note : placement_.link.findings.notes) {
      const audit::Severity severity = audit::get_finding_info(note.finding).severity;
      if (note.finding == Finding::kSnapshotRestored) {
        for (const cephfs::SnapInfo& snapshot : resolution_.directory.restored_snapshots)
          evidence::insert_snap_ids(result_.uncertain_snap_ids, {&snapshot.id, 1});
      } else if (note.finding == Finding::kMtimeUncertain) {
        // With complete journals, the snapshots of an open file keep its recorded mtime, as in file recovery.
        if (context_.history.has_damaged_journal)
          add_snapshots_with_head_attributes(result_.uncertain_snap_ids);
      } else if (is_leading_hole(note) && !context_.may_have_lost_paths && !context_.is_in_damaged_pg) {
        add_affected_snapshots(result_.sparse_snap_ids);
      } else if (severity == audit::Severity::kLost) {
        add_affected_snapshots(result_.incomplete_snap_ids);
      } else if (severity == audit::Severity::kReview) {
        add_affected_snapshots(result_.uncertain_snap_ids);
      }
    }
  }

  SnapIds list_visible_snapshots() const {
    if (resolution_.is_directory()) return context_.get_realm(resolution_.inode).visible_snap_ids;
    SnapIds ids;
    const auto add_dentry = [&](InodeNumber parent, SnapRange range) {
      evidence::insert_snap_ids(
          ids, evidence::select_snap_ids(context_.get_realm(parent).visible_snap_ids, range));
    };
    for (const evidence::SnapshotReference& reference : state_.references)
      add_dentry(reference.parent, reference.range);
    // The snapshots of a link that the MDS has removed are those of its snapshot dentry.
    for (const RemoteLink& link : resolution_.remote_links) {
      if (!inode_.is_removal_recorded(get_entry_location(link.claim)))
        add_dentry(link.claim.parent, {inode_.is_valid_first(link.first) ? link.first : 0});
    }
    if (entries_.head) add_dentry(entries_.head->parent, {});
    if (summary_) add_dentry(get_source_location(resolution_).parent, {});
    for (const auto& [location, views] : entries_.views) add_dentry(location.parent, {});
    return ids;
  }

  // A loss does not affect a snapshot in which no path leads to the inode. If a lost journal entry may have
  // had such a path, the snapshot is uncertain.
  void discard_invisible_snapshots() {
    if (result_.incomplete_snap_ids.empty() && result_.uncertain_snap_ids.empty() &&
        result_.sparse_snap_ids.empty())
      return;
    const SnapIds visible_ids = list_visible_snapshots();
    const auto is_invisible = [&](SnapId id) { return !absl::c_binary_search(visible_ids, id); };
    if (context_.history.has_damaged_journal) {
      evidence::insert_snap_ids(result_.uncertain_snap_ids, result_.incomplete_snap_ids);
    } else {
      std::erase_if(result_.uncertain_snap_ids, is_invisible);
    }
    std::erase_if(result_.incomplete_snap_ids, is_invisible);
    std::erase_if(result_.sparse_snap_ids, is_invisible);
  }

  // Adds the snapshots that a finding about the head inode applies to as well.
  void add_affected_snapshots(SnapIds& ids) const {
    evidence::insert_snap_ids(ids, dependent_ids_);
    evidence::insert_snap_ids(ids, entries_.linked_ids);
    // Primary snapshot dentries have their own attributes, but share the objects.
    if (summary_) evidence::insert_snap_ids(ids, entries_.referenced_ids);
    if (resolution_.is_directory())
      evidence::insert_snap_ids(ids, list_snapshots(context_, resolution_.inode));
  }

  // Likewise, but without the snapshots for which the MDS has copied the attributes.
  void add_snapshots_with_head_attributes(SnapIds& ids) const {
    SnapIds affected_ids;
    add_affected_snapshots(affected_ids);
    const SnapId first = inode_.has_recorded_first()
                             ? std::max(summary_->first, evidence::get_last_old_inode_id(*summary_) + 1)
                             : 0;
    evidence::insert_snap_ids(ids, evidence::select_snap_ids(affected_ids, {first}));
  }

  const InodeSnapshots& inode_;
  const SnapshotContext& context_;
  const Resolution& resolution_;
  const std::optional<InodeSummary>& summary_;
  const SnapshotState& state_;
  const Placement& placement_;
  const SnapshotEntries& entries_;
  const SnapIds& dependent_ids_;
  std::map<EntryLocation, SnapIds> uncertain_ids_;
  SnapshotViews& result_;
};

}  // namespace

void report_snapshot_losses(const InodeSnapshots& inode, const SnapIds& dependent_ids, SnapshotViews& views) {
  LossReporter(inode, dependent_ids, views).report_losses();
}

}  // namespace nsrebuild::rules
