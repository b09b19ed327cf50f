#include "rules/location/untrusted_backtraces.h"

#include <absl/algorithm/container.h>
#include <sys/stat.h>

#include <set>

#include "rules/attributes.h"
#include "rules/files/file_layout.h"

namespace nsrebuild::rules {
namespace {

void remove_own_claim(int64_t pool, InodeEvidence& evidence) {
  std::erase_if(evidence.claims, [&](const Claim& claim) {
    return claim.source == Source::kOwnBacktrace && claim.source_object == static_cast<uint64_t>(pool);
  });
}

bool precedes_birth(uint64_t mtime_ns, const InodeSummary& summary) {
  const uint32_t seconds = evidence::make_time(mtime_ns).seconds;
  return seconds != 0 && seconds < summary.birth_seconds;
}

// Returns the pools in which an MDS may write the inode's backtrace, or nothing if they are unknown. It
// writes one to the first data pool for each new file, and names the new pool in the old ones when that
// changes.
std::set<int64_t> list_own_pools(const InodeEvidence& evidence, const Settings& settings) {
  if (absl::c_none_of(evidence.claims,
                      [&](const Claim& claim) { return is_from_metadata_pool(claim, settings); }))
    return {};
  std::set<int64_t> pools = {settings.data_pools.front()};
  const auto add_file_pool = [&](const InodeSummary& summary) {
    if (!summary.directory) pools.insert(summary.layout.pool);
  };
  for (const evidence::StoredPrimary& stored : evidence.stored_primaries) add_file_pool(stored.summary);
  if (evidence.journal_primary) add_file_pool(evidence.journal_primary->summary);
  for (const std::set<int64_t> recorded_pools = pools;
       const evidence::OwnBacktrace& backtrace : evidence.backtraces) {
    if (backtrace.inode_pool && recorded_pools.contains(backtrace.object_pool))
      pools.insert(*backtrace.inode_pool);
  }
  // A pool that was deleted may have been copied to any other.
  if (!absl::c_all_of(pools, [&](int64_t pool) { return absl::c_linear_search(settings.data_pools, pool); }))
    return {};
  pools.insert(settings.metadata_pool);
  return pools;
}

void discard_foreign_backtraces(InodeEvidence& evidence, const Settings& settings,
                                const OldPoolReader& read_old_pools) {
  if (settings.data_pools.size() == 1) return;
  const std::set<int64_t> pools = list_own_pools(evidence, settings);
  if (pools.empty()) return;
  std::set<int64_t> discarded_pools;
  std::erase_if(evidence.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
    if (pools.contains(backtrace.object_pool)) return false;
    remove_own_claim(backtrace.object_pool, evidence);
    discarded_pools.insert(backtrace.object_pool);
    return true;
  });
  if (discarded_pools.empty() || !evidence.backtraces.empty() ||
      choose_attributes(evidence).summary == nullptr)
    return;
  // The users of a former pool may have no access to the file, so its backtrace only shows that an object
  // remains.
  for (const int64_t pool : read_old_pools()) {
    if (discarded_pools.contains(pool)) evidence.backtraces.push_back({.object_pool = pool});
  }
}

// Whether `backtrace` is that of an earlier file with the same number. The file's own writes keep it until
// the MDS has written the file's first backtrace.
bool precedes_file(const evidence::OwnBacktrace& backtrace, const InodeEvidence& evidence,
                   const InodeSummary& summary) {
  return absl::c_any_of(evidence.data_objects, [&](const evidence::DataObject& object) {
    if (!can_hold_backtrace(object) || object.pool != backtrace.object_pool || !object.stat) return false;
    return precedes_birth(object.stat->mtime_ns, summary) ||
           (evidence.is_created_in_journal &&
            evidence::round_up_seconds(evidence::make_time(object.stat->mtime_ns)) <= summary.ctime_ceiling);
  });
}

bool is_destination(const evidence::OwnBacktrace& backtrace, const evidence::PeerRename& rename) {
  return !rename.is_rolled_back && rename.parent == backtrace.parent && rename.name == backtrace.name;
}

// The source's rank journals such a rename without the new dentry.
bool is_rename_destination(const evidence::OwnBacktrace& backtrace, const InodeEvidence& evidence) {
  return absl::c_any_of(evidence.peer_renames, [&](const evidence::PeerRename& rename) {
    return is_destination(backtrace, rename);
  });
}

// Whether the file had the name of `backtrace` in a snapshot that precedes its head dentry. The MDS can write
// the backtrace of that snapshot's inode, whose version is from the former dirfrag and may exceed the head's.
bool is_name_of_earlier_snapshot(const evidence::OwnBacktrace& backtrace, const InodeEvidence& evidence,
                                 const InodeSummary& summary) {
  return absl::c_any_of(evidence.snapshot_references, [&](const evidence::SnapshotReference& reference) {
    return reference.remote_type == 0 && reference.parent == backtrace.parent &&
           reference.name == backtrace.name && reference.range.last < summary.first;
  });
}

// The backtrace of a snapshot's inode outlives the snapshot and its dentry.
bool may_be_of_removed_snapshot(const evidence::OwnBacktrace& backtrace, const InodeSummary& summary) {
  return summary.first > cephfs::kFirstSnapId && !cephfs::is_stray_directory(backtrace.parent);
}

// Returns the claim of the dentry with the newest attributes. That of a journal only if no dirfrag has the
// name.
Claim get_newest_link(const InodeEvidence& evidence) {
  const AttributeChoice choice = choose_attributes(evidence);
  const uint64_t version = choice.summary->version;
  if (choice.stored != nullptr)
    return {choice.stored->address.parent, choice.stored->address.name, version, Source::kDentry};
  const evidence::JournalPrimary& copy = *evidence.journal_primary;
  const bool is_stored =
      absl::c_any_of(evidence.stored_primaries, [&](const evidence::StoredPrimary& stored) {
        return stored.address.parent == copy.parent && stored.address.name == copy.name;
      });
  return {copy.parent, copy.name, version, is_stored ? Source::kDentry : Source::kJournal};
}

// Whether the rank that had `link` has journaled, as a peer, its rename to the name of `backtrace`.
bool is_renamed_by_peer(const Claim& link, const evidence::OwnBacktrace& backtrace,
                        const InodeEvidence& evidence) {
  return absl::c_any_of(evidence.peer_renames, [&](const evidence::PeerRename& rename) {
    return is_destination(backtrace, rename) && rename.remote_type == 0 && rename.is_source_authority &&
           rename.source_parent == link.parent && rename.source_name == link.name &&
           rename.version >= link.version;
  });
}

// With the version 0, such a backtrace decides nothing, and is rewritten.
void disarm_earlier_backtraces(InodeEvidence& evidence, const Settings& settings,
                               const SupersededLinkPredicate& is_superseded,
                               const VacatedLinkPredicate& is_vacated) {
  const InodeSummary* summary = choose_attributes(evidence).summary;
  if (summary == nullptr || summary->directory) return;
  const auto is_earlier = [&](const evidence::OwnBacktrace& backtrace) {
    const auto has_dentry = [&](uint64_t min_version) {
      return absl::c_any_of(evidence.claims, [&](const Claim& claim) {
        return claim.source <= Source::kDentry && claim.parent == backtrace.parent &&
               claim.name == backtrace.name && claim.version >= min_version;
      });
    };
    if (backtrace.version <= summary->version || has_dentry(summary->version)) return false;
    const Claim link = get_newest_link(evidence);
    if (is_renamed_by_peer(link, backtrace, evidence)) return false;
    const bool has_snapshot_name = is_name_of_earlier_snapshot(backtrace, evidence, *summary);
    const bool has_complete_journals = settings.incomplete_journal_ranks.empty();
    const bool has_known_name = has_dentry(0) || is_rename_destination(backtrace, evidence);
    if (has_complete_journals && !has_known_name && precedes_file(backtrace, evidence, *summary)) return true;
    // Complete journals do not make it so: another rank may have trimmed a newer copy into a lost dirfrag.
    const auto is_copy_current = [&] {
      return has_complete_journals && (cephfs::is_stray_directory(link.parent) || !is_vacated(link));
    };
    if (has_snapshot_name && is_copy_current()) return true;
    // A lost journal entry that has moved the file back has a version of its own.
    if (has_snapshot_name) {
      return !has_dentry(0) && absl::c_linear_search(evidence.snapshot_inode_versions,
                                                     std::pair(backtrace.parent, backtrace.version));
    }
    if (!may_be_of_removed_snapshot(backtrace, *summary)) return false;
    evidence.ambiguous_claim = {backtrace.parent, backtrace.name, backtrace.version, Source::kOwnBacktrace};
    return is_copy_current() && is_superseded(backtrace);
  };
  for (evidence::OwnBacktrace& backtrace : evidence.backtraces) {
    if (!is_earlier(backtrace)) continue;
    remove_own_claim(backtrace.object_pool, evidence);
    backtrace.version = 0;
  }
}

void limit_versions(InodeEvidence& evidence, const Settings& settings) {
  std::optional<uint64_t> recorded_version;
  for (const Claim& claim : evidence.claims) {
    if (is_from_metadata_pool(claim, settings))
      recorded_version = std::max(recorded_version.value_or(0), claim.version);
  }
  const uint64_t max_version = recorded_version.value_or(0) + evidence::kMaxVersionLead;
  if (recorded_version)
    std::erase_if(evidence.claims, [&](const Claim& claim) { return claim.version > max_version; });
  for (Claim& claim : evidence.claims) claim.version = std::min(claim.version, max_version);
  for (evidence::OwnBacktrace& backtrace : evidence.backtraces) {
    // The versions in the backtraces below a directory are checked against the one in its own.
    if (backtrace.object_pool == settings.metadata_pool && backtrace.depth > 0 &&
        recorded_version > backtrace.version + evidence::kMaxVersionLead)
      backtrace.is_corrupt = true;
    if (backtrace.version <= max_version) continue;
    backtrace.version = recorded_version ? 0 : max_version;
    backtrace.is_corrupt = true;  // A scrub rejects it, so it is rewritten.
  }
}

}  // namespace

bool is_from_metadata_pool(const Claim& claim, const Settings& settings) {
  return claim.source <= Source::kDentry ||
         (claim.source == Source::kOwnBacktrace &&
          claim.source_object == static_cast<uint64_t>(settings.metadata_pool));
}

void discard_untrusted_backtraces(InodeEvidence& evidence, const Settings& settings,
                                  const OldPoolReader& read_old_pools,
                                  const SupersededLinkPredicate& is_superseded,
                                  const VacatedLinkPredicate& is_vacated) {
  discard_foreign_backtraces(evidence, settings, read_old_pools);
  disarm_earlier_backtraces(evidence, settings, is_superseded, is_vacated);
  limit_versions(evidence, settings);
}

bool overrules_mds_records(const InodeEvidence& evidence, const Claim& claim, const Settings& settings) {
  if (claim.source != Source::kDescendantBacktrace) return false;
  const Claim* recorded = nullptr;
  for (const Claim& other : evidence.claims) {
    if (is_from_metadata_pool(other, settings) &&
        (recorded == nullptr || evidence::is_stronger_claim(other, *recorded)))
      recorded = &other;
  }
  return recorded != nullptr && evidence::is_stronger_claim(claim, *recorded) &&
         (claim.parent != recorded->parent || claim.name != recorded->name);
}

bool is_trusted_link(std::span<const BacktraceOrigin> origins, const InodeSummary* directory,
                     int64_t directory_pool, const Settings& settings) {
  // A recovery gives a directory that it builds this ownership, and the btime of its newest entry.
  const bool has_btime = directory != nullptr && directory->directory &&
                         directory->directory->ownership != evidence::Ownership{0, 0, S_IRWXU};
  return absl::c_any_of(origins, [&](const BacktraceOrigin& origin) {
    if (origin.pool == settings.metadata_pool) return true;
    return (origin.is_written_by_mds || origin.pool == settings.data_pools.front() ||
            origin.pool == directory_pool) &&
           (!has_btime || !precedes_birth(origin.mtime_ns, *directory));
  });
}

}  // namespace nsrebuild::rules
