#include "rules/snapshots/snapshot_table.h"

#include <fmt/format.h>

#include <set>

#include "base/text.h"

namespace nsrebuild::rules {
namespace {

// For two snapshots of one directory. It does not depend on their ids, which may be damaged or unknown.
bool is_same_creation(const cephfs::SnapInfo& left, const cephfs::SnapInfo& right) {
  return left.stamp == right.stamp && left.name == right.name;
}

std::span<const cephfs::SnapInfo> list_realm_snapshots(const Resolution& resolution) {
  if (!resolution.summary || !resolution.summary->directory) return {};
  return resolution.summary->directory->snapshots;
}

// Replaces the directory's snapshot that has the id of `snapshot`.
void rewrite_snapshot(const cephfs::SnapInfo& snapshot, Resolution& resolution) {
  const auto has_id = [&](const cephfs::SnapInfo& other) { return other.id == snapshot.id; };
  if (resolution.summary) std::erase_if(resolution.summary->directory->snapshots, has_id);
  std::erase_if(resolution.directory.restored_snapshots, has_id);
  resolution.directory.restored_snapshots.push_back(snapshot);
}

// After a reset of the snap table, the MDS assigns the ids of removed snapshots again. So an OSD map counts
// only if the table may have lost the removal, and no map lists the id before the snapshot's creation.
bool is_removed_snapshot(const SnapshotHistory& history, const InodeEvidence& evidence,
                         const cephfs::SnapInfo& snapshot, SnapId realm_sequence) {
  if (absl::c_binary_search(history.table_removed_ids, snapshot.id)) return true;
  if (history.is_table_complete && is_listed_in_table(evidence, snapshot)) return false;
  if (realm_sequence < history.table_last_removal_id &&
      absl::c_any_of(history.forgotten_removals,
                     [&](SnapRange range) { return range.contains(snapshot.id); })) {
    return true;
  }
  const evidence::PoolSnapshots& pools = history.pools;
  for (size_t index = 0; index < pools.removal_seconds.size(); ++index) {
    if (pools.removed[index].contains(snapshot.id) && pools.removal_seconds[index] < snapshot.stamp.seconds)
      return false;
  }
  return history.is_removed(snapshot.id);
}

}  // namespace

bool is_listed_in_table(const InodeEvidence& evidence, const cephfs::SnapInfo& snapshot) {
  return absl::c_any_of(evidence.table_snapshots, [&](const cephfs::SnapInfo& listed) {
    return listed.id == snapshot.id || is_same_creation(listed, snapshot);
  });
}

std::vector<cephfs::SnapInfo> drop_removed_snapshots(const SnapshotHistory& history,
                                                     const InodeEvidence& evidence, Resolution& resolution) {
  std::vector<cephfs::SnapInfo> removed;
  const auto drop_snapshots = [&](std::vector<cephfs::SnapInfo>& snapshots) {
    const auto is_removed = [&](const cephfs::SnapInfo& snapshot) {
      return is_removed_snapshot(history, evidence, snapshot,
                                 resolution.summary ? resolution.summary->realm_sequence : 0);
    };
    absl::c_copy_if(snapshots, std::back_inserter(removed), is_removed);
    return std::erase_if(snapshots, is_removed) > 0;
  };
  if (resolution.summary && resolution.summary->directory)
    drop_snapshots(resolution.summary->directory->snapshots);
  for (const cephfs::SnapInfo& snapshot : removed)
    evidence::insert_snap_ids(resolution.snapshots.removed_snapshots, {&snapshot.id, 1});
  if (drop_snapshots(resolution.directory.restored_snapshots) &&
      resolution.directory.restored_snapshots.empty()) {
    std::erase_if(resolution.findings,
                  [](const FindingNote& note) { return note.finding == Finding::kSnapshotRestored; });
  }
  if (!removed.empty() && resolution.is_directory())
    resolution.findings.push_back({Finding::kSnapRealmStale});
  return removed;
}

bool has_current_snapshot(const SnapshotHistory& history, const InodeEvidence& evidence,
                          const Resolution& resolution) {
  const auto is_current = [&](const cephfs::SnapInfo& snapshot) {
    return (!history.is_table_complete && snapshot.id > history.table_last_snap_id) ||
           is_listed_in_table(evidence, snapshot);
  };
  return !resolution.directory.restored_snapshots.empty() ||
         (resolution.summary && absl::c_any_of(resolution.summary->directory->snapshots, is_current));
}

void restore_table_snapshots(const InodeEvidence& evidence, Resolution& resolution) {
  std::optional<InodeSummary>& summary = resolution.summary;
  const bool is_realm_valid = summary && (summary->flags & InodeSummary::kInvalidSnapshotFields) == 0;
  for (const cephfs::SnapInfo& snapshot : evidence.table_snapshots) {
    // A snapshot that the realm lacks was either removed, which raised the realm's sequence, or is newer.
    if (is_realm_valid && snapshot.id <= summary->realm_sequence) continue;
    const std::span<const cephfs::SnapInfo> own = list_realm_snapshots(resolution);
    if (absl::c_any_of(own, [&](const cephfs::SnapInfo& other) { return other.id == snapshot.id; })) continue;
    // The replay of a damaged table assigns other ids than the MDS did.
    if (const auto same = absl::c_find_if(own, std::bind_front(is_same_creation, snapshot));
        same != own.end()) {
      if (is_realm_valid) continue;
      evidence::insert_snap_ids(resolution.snapshots.removed_snapshots, {&same->id, 1});
      std::erase_if(summary->directory->snapshots, std::bind_front(is_same_creation, snapshot));
    }
    resolution.directory.restored_snapshots.push_back(snapshot);
  }
  if (!resolution.directory.restored_snapshots.empty())
    resolution.findings.push_back({Finding::kSnapshotRestored});
}

SnapIds correct_snapshot_names(const SnapshotHistory& history, const InodeEvidence& evidence,
                               Resolution& resolution) {
  std::map<SnapId, cephfs::SnapInfo, std::greater<>> snapshots;
  for (const cephfs::SnapInfo& snapshot : list_realm_snapshots(resolution)) snapshots[snapshot.id] = snapshot;
  for (const cephfs::SnapInfo& snapshot : resolution.directory.restored_snapshots)
    snapshots[snapshot.id] = snapshot;
  std::string detail;
  const auto rename_snapshot = [&](cephfs::SnapInfo& snapshot, const std::string& name,
                                   const std::string& alternate_name) {
    detail += fmt::format("{}snapshot {} ({}) is named {}", detail.empty() ? "" : "; ", snapshot.id,
                          escape_name(snapshot.name), escape_name(name));
    snapshot.name = name;
    snapshot.alternate_name = alternate_name;
    rewrite_snapshot(snapshot, resolution);
  };
  // A rename raises no sequence. The table commits it after the realm has it, so a realm with another name
  // has lost the update, unless the transaction is still pending.
  for (const cephfs::SnapInfo& listed : evidence.table_snapshots) {
    const auto found = snapshots.find(listed.id);
    if (history.is_table_complete && history.has_damaged_journal && found != snapshots.end() &&
        found->second.name != listed.name && !absl::c_binary_search(history.table_pending_ids, listed.id)) {
      rename_snapshot(found->second, listed.name, listed.alternate_name);
    }
  }
  // A lookup finds only the oldest snapshot of a name. The newest one got it after the others had lost it.
  std::multiset<std::string> names;
  for (const auto& [id, snapshot] : snapshots) names.insert(snapshot.name);
  std::set<std::string> taken_names;
  SnapIds invented_ids;
  for (auto& [id, snapshot] : snapshots) {
    if (taken_names.insert(snapshot.name).second) continue;
    // Clients also list a snapshot as _<name>_<inode number>, which must be a valid name too.
    constexpr size_t kMaxPrefixLength = 200;
    std::string name = fmt::format("{}.{}", snapshot.name.substr(0, kMaxPrefixLength), id);
    for (size_t count = 1; names.contains(name); ++count)
      name = fmt::format("{}.{}.{}", snapshot.name.substr(0, kMaxPrefixLength), id, count);
    names.insert(name);
    rename_snapshot(snapshot, name, "");
    evidence::insert_snap_ids(invented_ids, {&id, 1});
  }
  if (!detail.empty())
    resolution.findings.insert(resolution.findings.begin(), {Finding::kSnapRealmStale, detail});
  return invented_ids;
}

SnapIds list_unfinished_removals(const SnapshotHistory& history, const InodeEvidence& evidence,
                                 const Resolution& resolution) {
  const std::optional<InodeSummary>& summary = resolution.summary;
  if (history.is_table_complete || evidence.reuse || !summary || !summary->directory ||
      (summary->flags & InodeSummary::kInvalidSnapshotFields) != 0) {
    return {};
  }
  // A removal raises the realm's sequence above the snapshot's id.
  SnapIds ids;
  for (const SnapId id : evidence::select_snap_ids(evidence.recorded_snap_ids, {cephfs::kFirstSnapId})) {
    if (id < summary->realm_sequence && !history.is_removed(id) &&
        absl::c_none_of(summary->directory->snapshots,
                        [&](const cephfs::SnapInfo& own) { return own.id == id; })) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::vector<cephfs::SnapInfo> list_unnumbered_snapshots(const SnapshotHistory& history,
                                                        const Resolution& resolution) {
  std::vector<cephfs::SnapInfo> snapshots;
  absl::c_copy_if(history.unnumbered_snapshots, std::back_inserter(snapshots),
                  [&](const cephfs::SnapInfo& snapshot) {
                    // A rename keeps the stamp, but the table has that of the MDS and the realm that of the
                    // client.
                    const auto is_same_snapshot = [&](const cephfs::SnapInfo& own) {
                      return own.stamp == snapshot.stamp ||
                             (own.name == snapshot.name && own.id > history.table_last_snap_id);
                    };
                    return snapshot.inode == resolution.inode &&
                           absl::c_none_of(list_realm_snapshots(resolution), is_same_snapshot);
                  });
  return snapshots;
}

}  // namespace nsrebuild::rules
