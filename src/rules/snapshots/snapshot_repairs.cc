#include "rules/snapshots/snapshot_repairs.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/shortcuts.h"
#include "rules/snapshots/snapshot_resolution.h"

namespace nsrebuild::rules {

bool may_have_lost_link_removal(const SnapshotHistory& history, const Resolution& resolution) {
  return history.has_damaged_journal && resolution.summary && !resolution.is_directory() &&
         absl::c_any_of(resolution.snapshots.references, [](const evidence::SnapshotReference& reference) {
           return reference.remote_type != 0;
         });
}

SnapIds list_snapshots_outside_realm(const SnapshotContext& context, const Resolution& resolution) {
  const std::optional<InodeSummary>& summary = resolution.summary;
  if (!context.repairs_realms || !summary || !resolution.location) return {};
  if (!summary->directory && !may_have_lost_link_removal(context.history, resolution)) return {};
  const evidence::RealmSummary versions = summary->versions.value_or(evidence::RealmSummary{});
  SnapIds recorded = versions.past_parent_snap_ids;
  evidence::insert_snap_ids(
      recorded, list_snapshots(context, get_source_location(resolution).parent, {versions.parent_since}));
  SnapIds required;
  if (summary->directory) {
    required = context.get_realm(resolution.inode).snap_ids;
    for (const auto* snapshots : {&summary->directory->snapshots, &resolution.directory.restored_snapshots}) {
      for (const cephfs::SnapInfo& snapshot : *snapshots)
        evidence::insert_snap_ids(recorded, {&snapshot.id, 1});
    }
  } else {
    for (const evidence::SnapshotReference& reference : resolution.snapshots.references)
      evidence::insert_snap_ids(required, list_snapshots(context, reference.parent, reference.range));
    // An inode enters the global realm when it gets a link, and keeps the earlier snapshots of its parent.
    if (versions.is_global)
      evidence::insert_snap_ids(recorded, list_snapshots(context, get_source_location(resolution).parent));
  }
  SnapIds outside;
  absl::c_set_difference(required, recorded, std::back_inserter(outside));
  return outside;
}

bool changes_data(const Resolution& resolution) {
  const std::optional<InodeSummary>& summary = resolution.summary;
  if (!summary || resolution.file_type != DT_REG) return false;
  const FileState& file = resolution.file;
  return file.size != summary->size || file.mtime_ns != 0 || file.truncate_sequence != 0 ||
         resolution.snapshots.has_larger_clones;
}

std::vector<InodeNumber> list_realm_directories(const Resolution& resolution) {
  std::vector<InodeNumber> directories;
  if (resolution.is_directory()) directories.push_back(resolution.inode);
  for (const Claim& claim : resolution.claims) directories.push_back(claim.parent);
  for (const StoredLink& link : resolution.stored_links) directories.push_back(link.address.parent);
  for (const RemoteLink& link : resolution.remote_links) directories.push_back(link.claim.parent);
  for (const evidence::SnapshotReference& reference : resolution.snapshots.references)
    directories.push_back(reference.parent);
  for (const evidence::CloneBacktrace& backtrace : resolution.snapshots.clone_backtraces)
    directories.push_back(backtrace.parent);
  for (const EntryLocation& destination : resolution.snapshots.rename_destinations)
    directories.push_back(destination.parent);
  absl::c_sort(directories);
  directories.erase(std::unique(directories.begin(), directories.end()), directories.end());
  return directories;
}

void require_snapshot_repairs(const SnapshotContext& context, Resolution& resolution) {
  const SnapId max_first = context.history.max_first;
  if (resolution.summary && resolution.summary->first > max_first)
    resolution.findings.push_back({Finding::kFirstInvalid});
  for (RemoteLink& link : resolution.remote_links) {
    if (link.first > max_first) link.first = cephfs::kHeadSnapId;
  }
  if (awaits_stray_truncation(resolution)) {
    SnapIds ids;
    for (const evidence::SnapshotReference& reference : list_uncopied_references(resolution))
      evidence::insert_snap_ids(ids, list_snapshots(context, reference.parent, reference.range));
    if (!ids.empty()) {
      resolution.findings.push_back(
          {Finding::kSnapRealmStale, fmt::format("no old_inode for snapshots {}", fmt::join(ids, ", "))});
    }
  }
  if (const SnapIds ids = list_snapshots_outside_realm(context, resolution);
      !ids.empty() && !resolution.snapshots.source_location && !resolution.lost_reason) {
    resolution.findings.push_back(
        {Finding::kSnapRealmStale, fmt::format("the realm lacks snapshots {}", fmt::join(ids, ", "))});
  }
  if (context.may_have_lost_subvolume)
    resolution.findings.push_back({Finding::kSnapRealmStale, "its hard links may have lost their subvolume"});
  if (resolution.presence <= Presence::kJournalOnly) return;
  // The MDS keeps a snapshot dentry for any snapshot of its directory's realm, also after it purged the
  // inode.
  const auto is_in_snapshot = [&](InodeNumber directory, SnapRange range) {
    const Realm& realm = context.get_realm(directory);
    return !evidence::select_snap_ids(context.may_have_lost_paths ? realm.snap_ids : realm.visible_snap_ids,
                                      range)
                .empty();
  };
  const bool is_needed =
      resolution.is_directory()
          ? context.get_realm(resolution.inode).has_snapshot_link && is_in_snapshot(resolution.inode, {})
          : absl::c_any_of(
                resolution.snapshots.references, [&](const evidence::SnapshotReference& reference) {
                  return reference.remote_type != 0 && is_in_snapshot(reference.parent, reference.range);
                });
  const auto is_required = [](const LinkDecision& decision) {
    return decision.kind == LinkDecision::kRequired;
  };
  if (!is_needed || absl::c_any_of(context.decisions, is_required)) return;
  resolution.presence = Presence::kExists;
  resolution.lost_reason = Finding::kDeleted;
}

bool require_clone_sizes(const SnapshotFileSizes& extents, Resolution& resolution) {
  SnapshotState& state = resolution.snapshots;
  if (!state.has_later_whiteout || changes_data(resolution)) return false;
  const InodeSummary& summary = *resolution.summary;
  const SnapId first_id = std::max(summary.first, evidence::get_last_old_inode_id(summary) + 1);
  state.has_larger_clones = std::any_of(extents.lower_bound(first_id), extents.end(), [&](const auto& entry) {
    return !entry.second.is_head && entry.second.size > summary.size;
  });
  if (state.has_larger_clones)
    resolution.findings.push_back({Finding::kSnapRealmStale, "its clones are larger than the file"});
  return state.has_larger_clones;
}

SnapIds list_needed_extents(const SnapshotContext& context, const Resolution& resolution,
                            const Placement& placement) {
  if (resolution.snapshots.object_ranges.empty() || !context.history.has_snapshots) return {};
  const std::vector<InodeNumber> directories = list_realm_directories(resolution);
  const std::optional<InodeSummary>& summary = resolution.summary;
  const bool is_recorded = summary && summary->first <= context.history.max_first && placement.exists &&
                           !placement.lost_reason && !resolution.snapshots.source_location &&
                           !changes_data(resolution) && !resolution.snapshots.has_later_whiteout &&
                           resolution.snapshots.outdated_dentries.empty();
  const auto has_lost_entries = [&](InodeNumber directory) {
    return context.get_realm(directory).has_lost_entries;
  };
  // Such a file has no head dentry to copy, so only lost entries can give it a new snapshot dentry.
  const bool is_only_in_snapshots =
      !summary && !placement.exists && resolution.stored_links.empty() && resolution.remote_links.empty();
  if ((is_recorded || is_only_in_snapshots) && are_shortcuts_enabled() &&
      absl::c_none_of(directories, has_lost_entries)) {
    return {};
  }
  SnapIds ids;
  for (const InodeNumber directory : directories)
    evidence::insert_snap_ids(ids, list_snapshots(context, directory));
  return ids;
}

}  // namespace nsrebuild::rules
