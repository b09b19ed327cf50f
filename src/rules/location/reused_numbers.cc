#include "rules/location/reused_numbers.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <tuple>

#include "rules/attributes.h"
#include "rules/files/absent_objects.h"
#include "rules/files/file_layout.h"

namespace nsrebuild::rules {
namespace {

// Returns the stored dentries and the newest journaled one.
std::vector<evidence::StoredPrimary> list_copies(const InodeEvidence& evidence) {
  std::vector<evidence::StoredPrimary> copies = evidence.stored_primaries;
  if (const auto& journal = evidence.journal_primary)
    copies.push_back({{journal->parent, {}, journal->name}, journal->summary});
  return copies;
}

bool is_at_any(const Claim& claim, const std::vector<evidence::StoredPrimary>& copies) {
  return absl::c_any_of(copies, [&](const evidence::StoredPrimary& copy) {
    return claim.parent == copy.address.parent && claim.name == copy.address.name;
  });
}

bool has_file_and_directory(const InodeEvidence& evidence, const Settings& settings) {
  bool has_file = false;
  bool has_directory = false;
  for (const evidence::StoredPrimary& stored : evidence.stored_primaries)
    (stored.summary.directory ? has_directory : has_file) = true;
  if (evidence.has_dirty_journal_primary)
    (evidence.journal_primary->summary.directory ? has_directory : has_file) = true;
  for (const evidence::OwnBacktrace& backtrace : evidence.backtraces) {
    if (backtrace.depth > 0)
      (backtrace.object_pool == settings.metadata_pool ? has_directory : has_file) = true;
  }
  return has_file && has_directory;
}

// cephfs-data-scan injects dentries without a btime, and on Ceph 16 gives every non-directory the type of a
// regular file. Such a copy can be of any inode with its number.
bool has_identity(const InodeSummary& summary) { return summary.birth_seconds != 0; }

auto get_birth_time(const InodeSummary& summary) {
  return std::pair(summary.birth_seconds, summary.birth_nanoseconds);
}

bool is_same_inode(const InodeSummary& left, const InodeSummary& right) {
  if (!has_identity(left) || !has_identity(right))
    return left.directory.has_value() == right.directory.has_value();
  return left.file_type == right.file_type && get_birth_time(left) == get_birth_time(right);
}

// Whether `later` can be `earlier` after a client has set its btime back, as one that copies files does.
// Inodes of two owners are never taken for one, since one would get the other's entries or data.
bool may_be_backdated_copy(const InodeSummary& later, const InodeSummary& earlier) {
  return later.file_type == earlier.file_type && get_birth_time(later) < get_birth_time(earlier) &&
         later.version > earlier.version && later.ctime_ceiling >= earlier.ctime_ceiling &&
         later.uid == earlier.uid;
}

// Whether a journal records a rename that explains several stored dentries.
bool has_journaled_rename(const InodeEvidence& evidence) {
  if (evidence.has_pending_backtrace && !evidence.is_created_in_journal) return true;
  if (absl::c_any_of(evidence.peer_renames, [&](const evidence::PeerRename& rename) {
        return is_at_any({rename.source_parent, rename.source_name}, evidence.stored_primaries);
      })) {
    return true;
  }
  const std::optional<evidence::JournalPrimary>& newest = evidence.journal_primary;
  return newest && absl::c_any_of(evidence.claims, [&](const Claim& claim) {
           return claim.source == Source::kJournal &&
                  (claim.parent != newest->parent || claim.name != newest->name) &&
                  is_at_any(claim, evidence.stored_primaries);
         });
}

// Returns the journal's copy of `stored` if there is a later one, since that has the btime which a client has
// set.
const InodeSummary& get_current_summary(const evidence::StoredPrimary& stored,
                                        const InodeEvidence& evidence) {
  const std::optional<evidence::JournalPrimary>& journal = evidence.journal_primary;
  const bool is_updated = journal && !evidence.is_created_in_journal &&
                          journal->parent == stored.address.parent && journal->name == stored.address.name &&
                          journal->summary.version > stored.summary.version;
  return is_updated ? journal->summary : stored.summary;
}

enum class InodeCount : uint8_t { kOne, kUndecided, kSeveral };

// A client can set btime, so copies of one inode differ in it too. They then share a name, or a rename
// connects them.
InodeCount count_inodes(const InodeEvidence& evidence, const Settings& settings) {
  const auto first = absl::c_find_if(evidence.stored_primaries, [](const evidence::StoredPrimary& stored) {
    return has_identity(stored.summary);
  });
  if (first == evidence.stored_primaries.end() || has_journaled_rename(evidence)) return InodeCount::kOne;
  const InodeSummary& first_summary = get_current_summary(*first, evidence);
  const auto differs_from_first = [&](InodeNumber parent, const std::string& name,
                                      const InodeSummary& summary) {
    return !is_same_inode(first_summary, summary) &&
           (parent != first->address.parent || name != first->address.name);
  };
  if (const auto& journal = evidence.journal_primary;
      evidence.is_created_in_journal && journal &&
      differs_from_first(journal->parent, journal->name, journal->summary)) {
    return InodeCount::kSeveral;
  }
  InodeCount count = InodeCount::kOne;
  for (const evidence::StoredPrimary& stored : evidence.stored_primaries) {
    const InodeSummary& summary = get_current_summary(stored, evidence);
    if (!differs_from_first(stored.address.parent, stored.address.name, summary)) continue;
    if (settings.incomplete_journal_ranks.empty() ||
        (!may_be_backdated_copy(summary, first_summary) && !may_be_backdated_copy(first_summary, summary))) {
      return InodeCount::kSeveral;
    }
    count = InodeCount::kUndecided;
  }
  return count;
}

bool is_named_by_backtrace(const evidence::StoredPrimary& copy, const InodeEvidence& evidence) {
  const evidence::OwnBacktrace* newest =
      find_newest_backtrace(evidence, [](const evidence::OwnBacktrace&) { return true; });
  return newest != nullptr && newest->parent == copy.address.parent && newest->name == copy.address.name;
}

// It uses only what every scan path provides: the objects' names, and the size of object 0.
bool has_data_beyond_size(const InodeSummary& summary, const InodeEvidence& evidence) {
  const cephfs::FileLayout layout = evidence::expand_layout(summary.layout);
  return !cephfs::is_valid_layout(layout) ||
         absl::c_any_of(evidence.data_objects, [&](const evidence::DataObject& object) {
           const uint64_t min_size = object.index > 0 ? 1 : object.stat.value_or(evidence::ObjectStat{}).size;
           return is_in_layout(object, layout) &&
                  cephfs::get_object_end_offset(layout, object.index, min_size) > summary.size;
         });
}

// The file that the backtrace names keeps the objects if they hold no more than its data: the number in the
// other dentry may be corrupt. Otherwise the larger file does, so that every byte stays readable. Then the
// later.
evidence::StoredPrimary choose_kept_copy(const InodeEvidence& evidence, const Settings& settings) {
  const std::vector<evidence::StoredPrimary> copies = list_copies(evidence);
  // The backtrace is outdated if the copies are of one user's file, whose rename is in a lost journal.
  const bool may_be_one_file = !settings.incomplete_journal_ranks.empty() &&
                               absl::c_all_of(copies, [&](const evidence::StoredPrimary& copy) {
                                 return copy.summary.uid == copies.front().summary.uid;
                               });
  const auto get_priority = [&](const evidence::StoredPrimary& copy) {
    const InodeSummary& summary = copy.summary;
    const bool is_regular = summary.file_type == DT_REG;
    const bool owns_objects = is_regular && summary.size > 0 && !may_be_one_file &&
                              !evidence.is_created_in_journal && is_named_by_backtrace(copy, evidence) &&
                              !has_data_beyond_size(summary, evidence);
    return std::tuple(has_identity(summary), is_regular, owns_objects, is_regular ? summary.size : 0,
                      get_birth_time(summary), summary.version);
  };
  return *absl::c_max_element(copies,
                              [&](const evidence::StoredPrimary& left, const evidence::StoredPrimary& right) {
                                return get_priority(left) < get_priority(right);
                              });
}

// Sets the members of evidence.reuse that describe the other files with data.
void record_shared_objects(const InodeSummary& kept, InodeEvidence& evidence) {
  for (const evidence::StoredPrimary& copy : list_copies(evidence)) {
    const InodeSummary& other = copy.summary;
    if (is_same_inode(other, kept) || other.file_type != DT_REG || other.size == 0) continue;
    evidence.reuse->has_larger_file |= other.size > kept.size;
    if (other.uid != kept.uid && other.layout == kept.layout &&
        get_birth_time(other) > get_birth_time(kept) &&
        (evidence.is_created_in_journal || is_named_by_backtrace(copy, evidence))) {
      evidence.reuse->later_writer_uid = other.uid;
    }
  }
}

template <class Element, class Predicate>
std::vector<Element> extract_elements(std::vector<Element>& elements, Predicate is_extracted) {
  std::vector<Element> extracted;
  absl::c_copy_if(elements, std::back_inserter(extracted), is_extracted);
  std::erase_if(elements, is_extracted);
  return extracted;
}

bool has_stray_claim(const std::vector<Claim>& claims) {
  return absl::c_any_of(claims, [](const Claim& claim) { return cephfs::is_stray_directory(claim.parent); });
}

// Moves the copies that `is_displaced` selects, with the claims of dentries and journals.
template <class Predicate>
DisplacedInode extract_copies(InodeEvidence& evidence, Predicate is_displaced) {
  DisplacedInode displaced;
  displaced.stored_primaries =
      extract_elements(evidence.stored_primaries,
                       [&](const evidence::StoredPrimary& stored) { return is_displaced(stored.summary); });
  if (evidence.journal_primary && is_displaced(evidence.journal_primary->summary)) {
    displaced.journal_primary = std::exchange(evidence.journal_primary, std::nullopt);
    evidence.has_dirty_journal_primary = false;
  }
  displaced.claims = extract_elements(evidence.claims, [&](const Claim& claim) {
    if (claim.source > Source::kDentry || is_at_any(claim, evidence.stored_primaries)) return false;
    return displaced.journal_primary || is_at_any(claim, displaced.stored_primaries);
  });
  return displaced;
}

DisplacedInode extract_directory(InodeEvidence& evidence, const Settings& settings) {
  DisplacedInode displaced =
      extract_copies(evidence, [](const InodeSummary& summary) { return summary.directory.has_value(); });
  displaced.is_directory = true;
  absl::c_move(
      extract_elements(evidence.claims,
                       [&](const Claim& claim) {
                         return claim.source == Source::kDescendantBacktrace ||
                                (claim.source == Source::kOwnBacktrace &&
                                 claim.source_object == static_cast<uint64_t>(settings.metadata_pool));
                       }),
      std::back_inserter(displaced.claims));
  std::erase_if(evidence.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
    return backtrace.object_pool == settings.metadata_pool;
  });
  return displaced;
}

// A backtrace does not say which of the two inodes it is about, so only the dentries locate them.
DisplacedInode extract_other_copies(InodeEvidence& evidence, const Settings& settings) {
  const evidence::StoredPrimary kept = choose_kept_copy(evidence, settings);
  record_shared_objects(kept.summary, evidence);
  DisplacedInode displaced = extract_copies(
      evidence, [&](const InodeSummary& summary) { return !is_same_inode(summary, kept.summary); });
  displaced.is_directory = kept.summary.directory.has_value();
  if (displaced.is_directory) displaced.later_directory = kept;
  const std::vector<evidence::StoredPrimary> copies = list_copies(evidence);
  std::erase_if(evidence.claims, [&](const Claim& claim) {
    return claim.source > Source::kDentry && !is_at_any(claim, copies);
  });
  for (evidence::OwnBacktrace& backtrace : evidence.backtraces) backtrace.version = 0;
  return displaced;
}

bool lists_snapshot(const InodeSummary& summary, SnapId id) {
  return summary.directory &&
         absl::c_any_of(summary.directory->snapshots,
                        [&](const cephfs::SnapInfo& snapshot) { return snapshot.id == id; });
}

bool owns_snapshot(const DisplacedInode& displaced, SnapId id) {
  if (!displaced.later_directory) return displaced.is_directory;
  return (displaced.journal_primary && lists_snapshot(displaced.journal_primary->summary, id)) ||
         absl::c_any_of(displaced.stored_primaries, [&](const evidence::StoredPrimary& stored) {
           return lists_snapshot(stored.summary, id);
         });
}

// Splits `evidence` in two. Each part may still be about several inodes.
std::optional<DisplacedInode> split_evidence(InodeEvidence& evidence, const Settings& settings) {
  const bool has_both_types = has_file_and_directory(evidence, settings);
  if (!has_both_types && count_inodes(evidence, settings) != InodeCount::kSeveral) return std::nullopt;
  if (!evidence.reuse) evidence.reuse = {evidence.inode};
  for (const Claim& claim : evidence.claims)
    evidence.reuse->max_version = std::max(evidence.reuse->max_version, claim.version);
  DisplacedInode displaced =
      has_both_types ? extract_directory(evidence, settings) : extract_other_copies(evidence, settings);
  displaced.table_snapshots = extract_elements(
      evidence.table_snapshots,
      [&](const cephfs::SnapInfo& snapshot) { return owns_snapshot(displaced, snapshot.id); });
  if (has_stray_claim(displaced.claims) && !has_stray_claim(evidence.claims)) evidence.is_deleted = false;
  return displaced;
}

void swap_records(DisplacedInode& displaced, InodeEvidence& evidence) {
  std::swap(displaced.stored_primaries, evidence.stored_primaries);
  std::swap(displaced.journal_primary, evidence.journal_primary);
  std::swap(displaced.claims, evidence.claims);
  std::swap(displaced.table_snapshots, evidence.table_snapshots);
}

void set_snapshot_directory(std::vector<cephfs::SnapInfo>& snapshots, InodeNumber directory) {
  for (cephfs::SnapInfo& snapshot : snapshots) snapshot.inode = directory;
}

}  // namespace

std::vector<DisplacedInode> split_reused_number(InodeEvidence& evidence, const Settings& settings) {
  std::vector<DisplacedInode> inodes;
  if (!cephfs::is_regular_inode(evidence.inode)) return inodes;
  const auto extract_inodes = [&](InodeEvidence& source) {
    while (auto displaced = split_evidence(source, settings)) inodes.push_back(std::move(*displaced));
  };
  extract_inodes(evidence);
  for (uint32_t index = 0; index < inodes.size(); ++index) {
    InodeEvidence part{
        .inode = evidence.inode,
        .has_pending_backtrace = evidence.has_pending_backtrace && inodes[index].journal_primary,
        .is_created_in_journal = evidence.is_created_in_journal};
    swap_records(inodes[index], part);
    extract_inodes(part);
    swap_records(inodes[index], part);
    inodes[index].index = index;
  }
  return inodes;
}

InodeEvidence make_renumbered_evidence(DisplacedInode displaced, InodeNumber former_number,
                                       InodeNumber new_number) {
  InodeEvidence evidence{new_number};
  swap_records(displaced, evidence);
  const auto renumber_snapshots = [&](InodeSummary& summary) {
    if (summary.directory) set_snapshot_directory(summary.directory->snapshots, new_number);
  };
  for (evidence::StoredPrimary& stored : evidence.stored_primaries) renumber_snapshots(stored.summary);
  if (evidence.journal_primary) renumber_snapshots(evidence.journal_primary->summary);
  set_snapshot_directory(evidence.table_snapshots, new_number);
  evidence.is_parent = displaced.is_directory;
  evidence.reuse = {former_number};
  return evidence;
}

void add_reuse_findings(const InodeEvidence& evidence, const Settings& settings, Resolution& resolution) {
  if (count_inodes(evidence, settings) == InodeCount::kUndecided) {
    resolution.findings.push_back(
        {Finding::kInodeReused, "its dentries have different btimes, and are taken for a lost rename"});
  }
  if (!evidence.reuse) return;
  // Descendants of the other inode keep backtraces that claim this number. Those must never win.
  resolution.max_version = std::max(resolution.max_version, evidence.reuse->max_version);
  if (const std::optional<uint32_t> uid = evidence.reuse->later_writer_uid) {
    resolution.file.is_root_only = true;
    return resolution.findings.push_back(
        {Finding::kInodeReused, fmt::format("keeps its number; a file of uid {} has overwritten part of it, "
                                            "so it belongs to root",
                                            *uid)});
  }
  if (!evidence.is_renumbered())
    return resolution.findings.push_back({Finding::kInodeReused, "keeps its number"});
  const InodeNumber former_number = resolution.former_number = evidence.reuse->shared_number;
  resolution.findings.push_back({Finding::kInodeReused, fmt::format("was inode {:#x}", former_number)});
  if (resolution.file_type == DT_REG && resolution.file.size > 0 &&
      (resolution.summary->flags & InodeSummary::kInlineData) == 0) {
    resolution.findings.push_back({Finding::kDataMissing,
                                   fmt::format("its objects belong to inode {:#x}", former_number),
                                   resolution.file.size, format_total_loss_marker(Finding::kDataMissing)});
  }
}

bool apply_new_parents(Resolution& resolution, std::vector<LinkDecision>& decisions) {
  bool is_moved = false;
  const auto is_reparented = [](const LinkDecision& decision) {
    return decision.kind == LinkDecision::kReparented;
  };
  for (const LinkDecision& decision : extract_elements(decisions, is_reparented)) {
    if (!decision.is_remote) resolution.location->parent = decision.winner_inode;
    is_moved |= !decision.is_remote;
    // The claims decide which snap realms are loaded for the inode.
    for (Claim& claim : resolution.claims) {
      if (claim.parent == decision.parent && claim.name == decision.name)
        claim.parent = decision.winner_inode;
    }
    for (evidence::SnapshotReference& reference : resolution.snapshots.references) {
      if (reference.parent == decision.parent) reference.parent = decision.winner_inode;
    }
    for (RemoteLink& link : resolution.remote_links) {
      if (link.claim.parent != decision.parent || link.claim.name != decision.name) continue;
      link.other_source = std::optional(link.get_source());
      link.claim.parent = decision.winner_inode;
    }
  }
  return is_moved;
}

}  // namespace nsrebuild::rules
