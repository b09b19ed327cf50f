#include "rules/resolve.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <set>
#include <tuple>

#include "rules/attributes.h"
#include "rules/files/file_data.h"
#include "rules/fragments.h"
#include "rules/location/committed_versions.h"
#include "rules/location/location.h"
#include "rules/location/peer_renames.h"
#include "rules/location/reused_numbers.h"
#include "rules/snapshots/snapshot_resolution.h"
#include "rules/snapshots/snapshot_table.h"

namespace nsrebuild::rules {
namespace {

bool is_system_directory(InodeNumber inode) {
  return cephfs::is_base_inode(inode) || cephfs::is_stray_directory(inode);
}

bool belongs_to_job_rank(InodeNumber inode, const Settings& settings) {
  return absl::c_binary_search(settings.ranks, cephfs::get_inode_rank(inode));
}

// The MDS journals every ancestor of a change. That must not fence the ancestors' parents, so only attributes
// that decide access, layout or snapshots count as a difference.
bool differ_only_in_statistics(const InodeSummary& left, const InodeSummary& right) {
  if (!left.directory || !right.directory) return false;
  const auto get_attributes = [](const InodeSummary& summary) {
    const evidence::DirectorySummary& directory = *summary.directory;
    return std::tie(summary.link_count, summary.layout.pool, summary.layout.custom, summary.realm_sequence,
                    directory.dir_hash, directory.frag_tree, directory.ownership, directory.snapshots,
                    directory.xattr_version);
  };
  return get_attributes(left) == get_attributes(right);
}

void resolve_attributes(const InodeEvidence& evidence, Resolution& resolution) {
  const AttributeChoice choice = choose_attributes(evidence);
  if (choice.summary == nullptr || (is_system_directory(evidence.inode) && !choice.summary->directory))
    return;
  const InodeSummary& summary = resolution.summary.emplace(*choice.summary);
  resolution.source = get_attribute_source(evidence);
  if (choice.stored == nullptr) {
    if (!evidence.stored_primaries.empty()) resolution.findings.push_back({Finding::kJournalUpdate});
    resolution.has_journaled_statistics =
        evidence.stored_primaries.size() == 1 &&
        differ_only_in_statistics(summary, evidence.stored_primaries.front().summary);
  }
  if ((summary.flags & InodeSummary::kInjected) != 0)
    resolution.findings.push_back({Finding::kAttributesLost, "it keeps the defaults of cephfs-data-scan"});
  else if ((summary.flags & InodeSummary::kLostOwnership) != 0)
    resolution.findings.push_back({.finding = Finding::kAttributesLost,
                                   .detail = "only its owner and mode are replaced",
                                   .former_ownership = evidence.former_ownership});
  if ((summary.flags & InodeSummary::kInvalidFirst) != 0)
    resolution.findings.push_back({Finding::kFirstInvalid});
  if ((summary.flags & InodeSummary::kWrongStatistics) != 0)
    resolution.findings.push_back({Finding::kStatistics});
  resolution.has_pending_statistics = (summary.flags & InodeSummary::kPendingStatistics) != 0;
}

// Without attributes, the objects decide. But any client can create one, so against other evidence of a
// directory, only one that an MDS creates for each file counts. It needs its backtrace too: a crash leaves
// the data of files whose creation was never journaled, and their numbers are used again.
void resolve_file_type(const InodeEvidence& evidence, const Settings& settings, Resolution& resolution) {
  if (resolution.summary) {
    resolution.file_type = resolution.summary->file_type;
    return;
  }
  const evidence::OwnBacktrace* backtrace =
      find_newest_backtrace(evidence, [&](const evidence::OwnBacktrace& candidate) {
        return candidate.object_pool != settings.metadata_pool;
      });
  const bool is_file =
      !evidence.is_parent || absl::c_any_of(evidence.data_objects, [&](const evidence::DataObject& object) {
        return object.pool == settings.data_pools.front() && object.rados_namespace.empty() &&
               backtrace != nullptr;
      });
  resolution.file_type = is_file && !is_system_directory(evidence.inode) ? DT_REG : DT_DIR;
  if (resolution.is_directory() || has_file_data(evidence)) return;
  if (backtrace != nullptr && backtrace->symlink_target) {
    resolution.file_type = DT_LNK;
    resolution.file.symlink_target = backtrace->symlink_target;
  }
  for (const evidence::StoredRemote& remote : evidence.stored_remotes) {
    if (remote.file_type == DT_FIFO || remote.file_type == DT_SOCK) resolution.file_type = remote.file_type;
  }
}

// The event of an unlink lacks the old_inode that the MDS makes for a remote snapshot dentry.
bool is_needed_by_snapshots(const InodeSummary& stray, const InodeEvidence& evidence) {
  if ((stray.flags & InodeSummary::kNeededBySnapshots) != 0) return true;
  return stray.versions &&
         absl::c_any_of(evidence.snapshot_references, [&](const evidence::SnapshotReference& reference) {
           return reference.remote_type != 0 &&
                  !evidence::select_snap_ids(stray.versions->past_parent_snap_ids, reference.range).empty();
         });
}

void resolve_deletion(const InodeEvidence& evidence, const Settings& settings, Resolution& resolution) {
  if (is_system_directory(evidence.inode)) return;
  const std::optional<Claim>& location = resolution.location;
  const std::optional<InodeSummary>& summary = resolution.summary;
  const bool is_stray = location && cephfs::is_stray_directory(location->parent);
  const bool has_no_links = summary && summary->link_count <= 0;
  resolution.is_unlinked_everywhere = evidence.is_deleted || (is_stray && has_no_links);
  if (evidence.is_deleted || is_stray) {
    const bool is_retained = !evidence.is_deleted && has_no_links &&
                             (is_needed_by_snapshots(*summary, evidence) || evidence.is_unlinked_by_mount) &&
                             belongs_to_job_rank(location->parent, settings);
    if (!is_retained) resolution.lost_reason = Finding::kDeleted;
  } else if (!location) {
    resolution.lost_reason = !resolution.claims.empty()  ? Finding::kInvalidName
                             : resolution.is_directory() ? Finding::kUnknownParent
                                                         : Finding::kNoBacktrace;
  }
}

// As an MDS does when it stops a rank. No client can reach the strays of a rank that is not in, and an MDS
// that creates the rank anew empties its stray directories.
void migrate_retained_stray(const Settings& settings, Resolution& resolution) {
  if (!resolution.is_retained_stray()) return;
  Claim& location = *resolution.location;
  const cephfs::Rank rank = cephfs::get_inode_rank(location.parent);
  if (!absl::c_binary_search(settings.inactive_ranks, rank)) return;
  location.parent = cephfs::get_stray_inode(0, location.parent - cephfs::get_stray_inode(rank, 0));
  // No dentry is stored at the new location.
  if (location.source == Source::kDentry) location.source = Source::kOwnBacktrace;
}

// Such an inode's stored dentries are obsolete, so they do not show that it still exists.
bool is_moved_by_journal(const InodeEvidence& evidence, const Resolution& resolution) {
  const std::optional<Claim>& location = resolution.location;
  return location && location->source == Source::kJournal && resolution.rule != evidence::Rule::kPeerRename &&
         absl::c_none_of(evidence.stored_primaries, [&](const evidence::StoredPrimary& stored) {
           return stored.address.parent == location->parent && stored.address.name == location->name;
         });
}

// An empty object without a backtrace proves nothing: a publisher that wakes from a pause may create one.
Presence resolve_presence(const InodeEvidence& evidence, const Settings& settings,
                          const Resolution& resolution) {
  if (!evidence.backtraces.empty() || !evidence.fragments.empty() || has_file_data(evidence) ||
      evidence.is_renumbered()) {
    return Presence::kExists;
  }
  if (is_system_directory(evidence.inode) && belongs_to_job_rank(evidence.inode, settings)) {
    return Presence::kExists;
  }
  const bool has_remote_link = !evidence.stored_remotes.empty() || !evidence.journal_remotes.empty();
  const bool is_deleted =
      resolution.lost_reason == Finding::kDeleted && (resolution.is_unlinked_everywhere || !has_remote_link);
  const bool is_linked_empty_file = has_remote_link && !evidence.data_objects.empty();
  if (!is_deleted && (is_linked_empty_file || evidence.has_unfinished_move)) return Presence::kExists;
  if (!is_deleted && !evidence.stored_primaries.empty()) {
    return is_moved_by_journal(evidence, resolution) ? Presence::kJournalOnly : Presence::kExists;
  }
  // A journal also holds clean copies of inodes as context, which another rank may have deleted since.
  if (!is_deleted && evidence.has_dirty_journal_primary) return Presence::kJournalOnly;
  return resolution.is_directory() ? Presence::kReferenced : Presence::kAbsent;
}

RemoteLink make_journaled_link(const evidence::JournalRemote& remote) {
  return {{remote.parent, remote.name, remote.version, Source::kJournal, remote.rank},
          std::optional(DentrySource{.encoded_dentry = remote.encoded_dentry}),
          remote.first,
          remote.file_type};
}

// Adds the links that only an import has journaled, unless they would exceed the `link_count` hard links that
// nlink counts.
void add_imported_links(const InodeEvidence& evidence, int64_t link_count, std::vector<RemoteLink>& links) {
  // A link does not tell which of two inodes with one number it had.
  if (evidence.clean_remotes.empty() || evidence.reuse) return;
  std::set<std::pair<InodeNumber, std::string>> known_names;
  for (const RemoteLink& link : links) known_names.emplace(link.claim.parent, link.claim.name);
  std::set<std::pair<InodeNumber, std::string>> names = known_names;
  for (const evidence::JournalRemote& remote : evidence.clean_remotes)
    names.emplace(remote.parent, remote.name);
  if (std::ssize(names) - evidence.removed_link_count > link_count) return;
  for (const evidence::JournalRemote& remote : evidence.clean_remotes) {
    if (!known_names.contains({remote.parent, remote.name})) links.push_back(make_journaled_link(remote));
  }
}

void collect_links(const InodeEvidence& evidence, const Settings& settings, Resolution& resolution) {
  resolution.stored_links.reserve(evidence.stored_primaries.size() + evidence.stored_remotes.size());
  for (const evidence::StoredPrimary& primary : evidence.stored_primaries) {
    resolution.stored_links.push_back(
        {primary.address, evidence::get_summary_usage(primary.summary), true, primary.summary.first});
  }
  std::vector<RemoteLink>& links = resolution.remote_links;
  links.reserve(evidence.stored_remotes.size() + evidence.journal_remotes.size());
  for (const evidence::StoredRemote& remote : evidence.stored_remotes) {
    const evidence::DentryAddress& address = remote.address;
    resolution.stored_links.push_back({address, {.entry_files = 1}, false, remote.first});
    links.push_back(
        {{address.parent, address.name, remote.fnode_version, Source::kDentry, address.frag.value},
         {},
         remote.first,
         remote.file_type});
  }
  for (const evidence::JournalRemote& remote : evidence.journal_remotes)
    links.push_back(make_journaled_link(remote));
  if (resolution.summary) {
    const bool is_stray = resolution.location && cephfs::is_stray_directory(resolution.location->parent);
    const int64_t link_count = int64_t{resolution.summary->link_count} - (is_stray ? 0 : 1);
    add_renamed_links(evidence, settings, link_count, links);
    add_imported_links(evidence, link_count, links);
  } else if (resolution.presence == Presence::kExists) {
    // No nlink shows that a link was removed, and the inode is root's, so a stale name gives no access.
    add_imported_links(evidence, INT64_MAX, links);
  }
  const auto get_location = [](const Claim& claim) { return std::tie(claim.parent, claim.name); };
  absl::c_sort(resolution.stored_links, [](const StoredLink& left, const StoredLink& right) {
    return std::tie(left.address.parent, left.address.name, left.address.frag) <
           std::tie(right.address.parent, right.address.name, right.address.frag);
  });
  if (links.empty()) return;
  absl::c_stable_sort(links, [&](const RemoteLink& left, const RemoteLink& right) {
    const auto order = get_location(left.claim) <=> get_location(right.claim);
    return order != 0 ? order < 0 : evidence::is_stronger_claim(left.claim, right.claim);
  });
  for (size_t index = 1, strongest = 0; index < links.size(); ++index) {
    if (get_location(links[index].claim) != get_location(links[strongest].claim)) strongest = index;
    links[strongest].changes_first |=
        links[index].claim.source == Source::kDentry && links[index].first != links[strongest].first;
  }
  links.erase(std::unique(links.begin(), links.end(),
                          [&](const RemoteLink& left, const RemoteLink& right) {
                            return get_location(left.claim) == get_location(right.claim);
                          }),
              links.end());
  const auto is_linkable = [&](const RemoteLink& link) {
    if (resolution.is_directory() || resolution.is_unlinked_everywhere || evidence.has_cancelled_purge)
      return false;
    // A journaled link to a lost inode competes for its name, so that it is reported only if it is current.
    return resolution.presence != Presence::kAbsent ||
           (!settings.incomplete_journal_ranks.empty() &&
            count_stored_links(resolution, link.claim, false) == 0);
  };
  // When the MDS reintegrates a stray, the primary dentry replaces one of the inode's own links.
  std::erase_if(links, [&](const RemoteLink& link) {
    return !is_linkable(link) || !is_valid_location(link.claim) ||
           cephfs::is_stray_directory(link.claim.parent) ||
           (resolution.location && get_location(link.claim) == get_location(*resolution.location));
  });
}

// A rank's journal keeps an inode after another rank has unlinked it, and the MDS may leave its objects
// behind.
AbsenceProof classify_absence(const InodeEvidence& evidence, const Settings& settings,
                              const Resolution& resolution) {
  if (!resolution.location || is_system_directory(evidence.inode)) return AbsenceProof::kNothing;
  const Claim& claim = *resolution.location;
  const bool is_journaled = claim.source == Source::kJournal;
  // No MDS has written these to that dirfrag, so its version does not date them.
  if (resolution.is_retained_stray() || (is_journaled && claim.source_object == evidence::kEarlierJobRank))
    return AbsenceProof::kNothing;
  // The name is not absent if it is a hard link to the same inode.
  if (count_stored_links(resolution, claim, true) + count_stored_links(resolution, claim, false) > 0)
    return AbsenceProof::kNothing;
  if (!resolution.summary)
    return resolution.stored_links.empty() ? AbsenceProof::kRemoval : AbsenceProof::kNothing;
  // A peer rank records a rename at the stale version of its replica.
  const bool may_be_from_peer =
      claim.source == Source::kDescendantBacktrace || (is_journaled && !evidence.peer_renames.empty());
  if (may_be_from_peer && !settings.incomplete_journal_ranks.empty()) return AbsenceProof::kNothing;
  if (is_journaled || evidence.stored_primaries.empty()) return AbsenceProof::kRemoval;
  return claim.source == Source::kOwnBacktrace ? AbsenceProof::kPossibleRemoval : AbsenceProof::kNothing;
}

BacktraceState get_backtrace_state(const InodeEvidence& evidence, int64_t own_pool, int64_t first_pool) {
  BacktraceState state{.lacks_first_pool_copy = own_pool != first_pool,
                       .is_pending = evidence.has_pending_backtrace};
  for (const evidence::OwnBacktrace& backtrace : evidence.backtraces) {
    // The MDS follows a copy that names another pool, so only that name must be current.
    if (backtrace.object_pool == first_pool && backtrace.inode_pool == own_pool)
      state.lacks_first_pool_copy = false;
    if (backtrace.object_pool != own_pool) continue;
    state.status = backtrace.is_corrupt ? BacktraceState::kCorrupt : BacktraceState::kReadable;
    state.parent = backtrace.parent;
    state.name = backtrace.name;
    // The journal that had the next backtrace write is reset. Without that write, the other claim or pool
    // would win once the dentry is lost.
    state.is_outdated =
        !backtrace.is_corrupt &&
        (backtrace.inode_pool || (evidence.reuse && evidence.reuse->max_version > backtrace.version) ||
         absl::c_any_of(evidence.claims, [&](const Claim& claim) {
           return claim.source >= Source::kOwnBacktrace && claim.version > backtrace.version &&
                  is_valid_location(claim) &&
                  (claim.parent != backtrace.parent || claim.name != backtrace.name);
         }));
  }
  return state;
}

// No file can be created below a directory whose layout names a pool that is not a data pool. The RADOS
// namespace stays, since clients' capabilities depend on it.
void replace_deleted_pool(const Settings& settings, Resolution& resolution) {
  cephfs::FileLayout layout = evidence::expand_layout(get_directory_layout(resolution));
  if (!cephfs::is_valid_layout(layout) || absl::c_linear_search(settings.data_pools, layout.pool)) return;
  const int64_t deleted_pool = std::exchange(layout.pool, settings.data_pools.front());
  resolution.directory.layout = evidence::compact_layout(layout);
  resolution.findings.push_back(
      {Finding::kLayoutInferred, fmt::format("pool {} replaces pool {}", layout.pool, deleted_pool)});
}

void resolve_directory_state(const InodeEvidence& evidence, const Settings& settings,
                             Resolution& resolution) {
  DirectoryState& directory = resolution.directory;
  const std::optional<InodeSummary>& summary = resolution.summary;
  directory.journal_fnode_version = evidence.journal_fnode_version;
  directory.has_changed_ownership =
      evidence.has_journaled_access_change ||
      (summary && absl::c_any_of(evidence.stored_primaries, [&](const evidence::StoredPrimary& stored) {
         return evidence::has_other_directory_access(stored.summary, *summary);
       }));
  const evidence::OwnBacktrace* backtrace =
      find_newest_backtrace(evidence, [&](const evidence::OwnBacktrace& candidate) {
        return candidate.object_pool == settings.metadata_pool;
      });
  if (backtrace != nullptr) {
    directory.backtrace_depth = backtrace->depth;
    if (!summary) directory.layout = backtrace->layout;
  }
  if (summary && (summary->flags & InodeSummary::kPartialLayout) != 0) {
    directory.layout = summary->layout;
    resolution.findings.push_back({Finding::kLayoutInferred, summary->layout.pool < 0
                                                                 ? "its invalid layout is removed"
                                                                 : "its invalid layout is completed"});
  }
  replace_deleted_pool(settings, resolution);
  restore_table_snapshots(evidence, resolution);
  if (has_file_data(evidence)) report_unreferenced_data(evidence, nullptr, {}, resolution);
  if (!summary && absl::c_any_of(evidence.fragments, [](const evidence::FragmentSummary& fragment) {
        return fragment.has_alternate_names || fragment.has_encrypted_files;
      })) {
    resolution.findings.push_back(
        {Finding::kNameEncodingLost, "its entries have alternate names or are encrypted"});
  }
  resolve_fragments(evidence, resolution);
  find_committed_versions(evidence, settings, directory);
  // They decide only whether the verdict is "No damage".
  if (settings.ranks.size() > 1 && settings.incomplete_journal_ranks.empty())
    find_unreplayed_versions(evidence, directory);
}

}  // namespace

evidence::CompactLayout get_directory_layout(const Resolution& resolution) {
  return resolution.directory.layout.value_or(resolution.summary ? resolution.summary->layout
                                                                 : evidence::CompactLayout{});
}

size_t count_stored_links(const Resolution& resolution, const Claim& claim, bool is_primary) {
  const auto get_location = [](const StoredLink& link) {
    return std::tie(link.address.parent, link.address.name);
  };
  const auto location = std::tie(claim.parent, claim.name);
  size_t count = 0;
  for (auto link =
           absl::c_partition_point(resolution.stored_links,
                                   [&](const StoredLink& stored) { return get_location(stored) < location; });
       link != resolution.stored_links.end() && get_location(*link) == location; ++link) {
    count += link->is_primary == is_primary ? 1 : 0;
  }
  return count;
}

Resolution resolve_inode(const InodeEvidence& evidence, const Settings& settings) {
  Resolution resolution{.inode = evidence.inode};
  resolution.has_objects =
      !evidence.backtraces.empty() || !evidence.fragments.empty() || !evidence.data_objects.empty();
  resolve_location(evidence, settings, resolution);
  if (evidence.has_ignored_claims)
    resolution.findings.push_back({Finding::kDescendantOverride,
                                   "they are ignored for their pool, their age or a contradicting dentry"});
  resolve_attributes(evidence, resolution);
  resolve_file_type(evidence, settings, resolution);
  resolve_deletion(evidence, settings, resolution);
  resolution.presence = resolve_presence(evidence, settings, resolution);
  if (resolution.presence == Presence::kReferenced && resolution.is_retained_stray()) {
    resolution.lost_reason = Finding::kDeleted;
  }
  migrate_retained_stray(settings, resolution);
  collect_links(evidence, settings, resolution);
  resolution.absence_proof = classify_absence(evidence, settings, resolution);

  resolution.directory.fragments = evidence.fragments;
  absl::c_sort(resolution.directory.fragments,
               [](const evidence::FragmentSummary& left, const evidence::FragmentSummary& right) {
                 return left.frag < right.frag;
               });
  if (resolution.is_directory()) {
    resolve_directory_state(evidence, settings, resolution);
    resolution.backtrace = get_backtrace_state(evidence, settings.metadata_pool, settings.metadata_pool);
  } else {
    resolve_file_state(evidence, settings, resolution);
    resolution.backtrace =
        get_backtrace_state(evidence, resolution.file.layout.pool, settings.data_pools.front());
    resolution.backtrace.has_stale_layout =
        absl::c_any_of(evidence.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
          const evidence::CompactLayout& layout = resolution.file.layout;
          return backtrace.object_pool == layout.pool && backtrace.layout && backtrace.layout != layout;
        });
    if (!evidence.fragments.empty()) resolution.findings.push_back({Finding::kFragmentLeftover});
    resolution.directory.restored_snapshots = evidence.table_snapshots;
  }
  resolve_snapshot_state(evidence, settings, resolution);
  if (resolution.summary && resolution.summary->version < resolution.max_version) {
    resolution.findings.push_back({Finding::kVersionBehind});
  }
  add_reuse_findings(evidence, settings, resolution);
  return resolution;
}

bool is_intact_file(const Resolution& resolution) {
  const BacktraceState& backtrace = resolution.backtrace;
  const std::optional<Claim>& location = resolution.location;
  return !resolution.is_directory() && resolution.findings.empty() && !resolution.has_pending_statistics &&
         !resolution.lost_reason && location && location->source == Source::kDentry &&
         resolution.summary->link_count == 1 && resolution.stored_links.size() == 1 &&
         resolution.remote_links.empty() && resolution.directory.restored_snapshots.empty() &&
         !may_have_snapshot_dentries(resolution) && backtrace.status == BacktraceState::kReadable &&
         !backtrace.lacks_first_pool_copy && !backtrace.is_outdated && !backtrace.has_stale_layout &&
         backtrace.parent == location->parent && backtrace.name == location->name &&
         absl::c_all_of(resolution.claims, [](const Claim& claim) {
           return claim.source == Source::kDentry || claim.source == Source::kOwnBacktrace;
         });
}

Resolution resolve_intact_file(const InodeEvidence& evidence, const Settings& settings) {
  const evidence::StoredPrimary& dentry = evidence.stored_primaries.front();
  const evidence::DentryAddress& address = dentry.address;
  const InodeSummary& summary = dentry.summary;
  Resolution resolution{
      .inode = evidence.inode,
      .presence = Presence::kExists,
      .file_type = summary.file_type,
      .summary = summary,
      .source = {address},
      .stored_links = {{address, evidence::get_summary_usage(summary), true, summary.first}},
      .backtrace = {BacktraceState::kReadable, address.parent, address.name},
      .file = {.layout = summary.layout, .size = summary.size}};
  resolve_location(evidence, settings, resolution);
  if (summary.layout.pool != settings.data_pools.front())
    resolution.file.old_pools = {settings.data_pools.front()};
  resolve_snapshot_state(evidence, settings, resolution);
  return resolution;
}

Resolution resolve_stored_file(InodeNumber inode, evidence::StoredPrimary dentry, const Settings& settings) {
  InodeEvidence evidence{inode};
  evidence.add_record(std::move(dentry));
  return resolve_intact_file(evidence, settings);
}

}  // namespace nsrebuild::rules
