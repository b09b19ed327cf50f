#include "rules/location/name_state.h"

#include <absl/algorithm/container.h>

#include "evidence/plausibility.h"
#include "rules/fragments.h"
#include "rules/location/committed_versions.h"

namespace nsrebuild::rules {
namespace {

using evidence::FragmentSummary;

bool is_obsolete(const NameState& state, cephfs::Frag frag) {
  return absl::c_any_of(state.obsolete, [&](const ObsoleteDentry& stored) { return stored.frag == frag; });
}

}  // namespace

bool NameState::has_conflict() const {
  return !conflict.candidates.empty() || conflict.null_dentry || conflict.replacement ||
         conflict.is_parent_deleted || !misplaced.empty() || renumberings;
}

bool NameState::has_dentry_of_candidate() const {
  return absl::c_any_of(obsolete, [&](const ObsoleteDentry& stored) {
    return absl::c_any_of(conflict.candidates,
                          [&](const Candidate& candidate) { return candidate.inode == stored.inode; });
  });
}

void NameState::add_snapshot_dentry(evidence::JournalSnapshotDentry dentry) {
  const auto [entry, is_new] = snapshot_dentries.try_emplace(dentry.last, dentry);
  if (!is_new && dentry.version > entry->second.version) entry->second = std::move(dentry);
}

void NameState::add_listed_entry(ListedEntry entry) {
  if (!entry.value) return;
  if (entry.last != cephfs::kHeadSnapId)
    return add_snapshot_dentry({name, entry.last, 0, std::move(*entry.value)});
  misplaced.push_back({entry.frag, entry.fnode_version, std::move(*entry.value)});
}

void NameState::add_record(NameRecord&& record) {
  if (auto* listed = std::get_if<ListedEntry>(&record.value)) {
    add_listed_entry(std::move(*listed));
  } else if (const auto* stored = std::get_if<ObsoleteDentry>(&record.value)) {
    obsolete.push_back(*stored);
  } else if (const auto* source = std::get_if<JournaledSource>(&record.value)) {
    journaled_sources.push_back(*source);
  } else if (auto* candidate = std::get_if<Candidate>(&record.value)) {
    candidate->claim.name = name;
    // require_parents may have entered the same directory several times.
    if (conflict.candidates.empty() || conflict.candidates.back().inode != candidate->inode) {
      conflict.candidates.push_back(std::move(*candidate));
    } else {
      conflict.candidates.back().is_journal_only &= candidate->is_journal_only;
    }
  } else if (const auto* null_dentry = std::get_if<evidence::JournalNull>(&record.value)) {
    const evidence::Claim claim{parent, name, null_dentry->version, evidence::Source::kJournal,
                                null_dentry->rank};
    conflict.journaled_mtime = std::max(conflict.journaled_mtime, null_dentry->dirfrag_mtime);
    uint64_t& version = journaled_versions[null_dentry->first];
    version = std::max(version, null_dentry->version);
    auto& newest = null_dentry->is_replacement ? conflict.replacement : conflict.null_dentry;
    if (newest && !evidence::is_stronger_claim(claim, *newest)) return;
    newest = claim;
    if (null_dentry->is_replacement) conflict.replacement_target = null_dentry->remote_inode;
  } else if (auto* snapshot = std::get_if<evidence::JournalSnapshotDentry>(&record.value)) {
    add_snapshot_dentry(std::move(*snapshot));
  } else if (const auto* former = std::get_if<FormerDentry>(&record.value)) {
    former_version = std::max(former_version.value_or(0), former->version);
  } else if (const auto* file = std::get_if<UnconfirmedBacktrace>(&record.value)) {
    unconfirmed_files.push_back(*file);
  } else if (const auto* previous = std::get_if<MtimeBeforeRename>(&record.value)) {
    mtime_before_rename = previous->mtime;
  } else if (const auto* purged = std::get_if<PurgedFile>(&record.value)) {
    conflict.purged_inodes.push_back(purged->inode);
  }
}

bool has_unrecorded_departure(const NameState& state, const FragmentSummary* leaf) {
  if (!state.former_version || !state.conflict.candidates.empty()) return false;
  const auto is_later = [&](const std::optional<evidence::Claim>& claim) {
    return claim && claim->version > *state.former_version;
  };
  const bool is_stored_later = state.obsolete.empty() && leaf != nullptr && leaf->fnode &&
                               leaf->fnode->version >= *state.former_version && !lacks_counted_entries(*leaf);
  return !is_stored_later && !is_later(state.conflict.null_dentry) && !is_later(state.conflict.replacement);
}

bool is_leaf_lost(const Resolution& directory, std::string_view name) {
  if (!directory.snapshots.has_lost_entries) return false;
  const FragmentSummary* leaf = find_fragment(directory.directory, find_name_leaf(directory.directory, name));
  return leaf == nullptr || !leaf->fnode || lacks_counted_entries(*leaf);
}

// The dirstat's mtime is a copy of an fnode's, so no clocks are compared.
uint64_t find_current_version(const Resolution& resolution) {
  const std::optional<evidence::InodeSummary>& summary = resolution.summary;
  const bool is_current =
      summary && summary->directory &&
      summary->directory->dirstat.mtime <= find_newest_fragment_mtime(resolution.directory);
  return is_current ? summary->version : 0;
}

Candidate make_stored_candidate(const NameState& state, const StoredHead& stored) {
  const cephfs::Dentry dentry = cephfs::decode_dentry(stored.value);
  Candidate candidate{
      dentry.get_inode_number(),
      {state.parent, state.name, stored.fnode_version, evidence::Source::kDentry, stored.frag.value},
      !dentry.is_primary()};
  if (dentry.is_primary()) {
    candidate.claim.version = dentry.store.inode.version;
    candidate.dentry = {{state.parent, stored.frag, state.name}, evidence::summarize_inode(dentry)};
  }
  return candidate;
}

bool needs_stored_head(const NameState& state) {
  return state.stored_leaf && state.has_conflict() && !state.conflict.is_parent_closed &&
         !is_obsolete(state, *state.stored_leaf);
}

void adopt_leaf_state(const DirectoryState& directory, const FragmentSummary* leaf, NameState& state) {
  if (leaf != nullptr && leaf->fnode) {
    state.conflict.stored_fnode_version = get_committed_version(directory, *leaf);
    state.conflict.stored_mtime = leaf->fnode->fragstat.mtime;
    state.leaf_version = leaf->fnode->version;
  }
  if (const auto journaled = directory.journal_fnodes.find(find_name_leaf(directory, state.name));
      journaled != directory.journal_fnodes.end())
    state.leaf_version = std::max(state.leaf_version, journaled->second.version);
  state.is_leaf_incomplete = leaf != nullptr && lacks_counted_entries(*leaf);
}

void discard_unreliable_leaf_state(NameState& state) {
  NameConflict& conflict = state.conflict;
  if (state.is_leaf_incomplete || absl::c_any_of(state.obsolete, std::mem_fn(&ObsoleteDentry::is_corrupt)))
    conflict.stored_fnode_version = 0;
  for (cephfs::Time* mtime : {&conflict.stored_mtime, &conflict.journaled_mtime}) {
    if (*mtime <= state.mtime_before_rename) *mtime = {};
  }
}

NameDecisions add_stored_candidates(const std::string* head, NameState& state) {
  NameConflict& conflict = state.conflict;
  if (head != nullptr) {
    conflict.candidates.push_back(
        make_stored_candidate(state, {*state.stored_leaf, conflict.stored_fnode_version, *head}));
    // A split or merge resets the leaf's mtime. The dentry still shows when its inode had this name.
    if (conflict.stored_mtime == cephfs::Time{} && !conflict.candidates.back().is_remote)
      conflict.stored_mtime = cephfs::decode_dentry(*head).store.inode.ctime;
  }
  NameDecisions decisions;
  for (const StoredHead& stored : state.misplaced) {
    if (absl::c_any_of(state.obsolete,
                       [&](const auto& entry) { return entry.is_corrupt && entry.frag == stored.frag; })) {
      continue;
    }
    Candidate candidate = make_stored_candidate(state, stored);
    decisions.emplace_back(candidate.inode, make_decision(LinkDecision::kMisplaced, candidate));
    if (!is_obsolete(state, stored.frag)) conflict.candidates.push_back(std::move(candidate));
  }
  return decisions;
}

void prefer_stored_candidate(NameState& state) {
  NameConflict& conflict = state.conflict;
  const auto stored = absl::c_find_if(conflict.candidates, [&](const Candidate& candidate) {
    return candidate.claim.source == evidence::Source::kDentry ||
           absl::c_any_of(state.obsolete, [&](const auto& entry) { return entry.inode == candidate.inode; });
  });
  if (stored == conflict.candidates.end()) return;
  uint64_t newest_version = conflict.stored_fnode_version;
  for (const std::optional<evidence::Claim>& claim : {conflict.null_dentry, conflict.replacement})
    newest_version = std::max(newest_version, claim ? claim->version : 0);
  for (const Candidate& candidate : conflict.candidates) {
    newest_version = std::max(newest_version, candidate.claim.version);
    conflict.stored_mtime = std::max(conflict.stored_mtime, candidate.rename_stamp.value_or(cephfs::Time{}));
  }
  stored->claim.version = newest_version + 1;
  stored->rename_stamp.reset();
}

NameRemovals list_stored_removals(const NameState& state, uint64_t committed_version) {
  NameRemovals removals;
  for (const JournaledSource& source : state.journaled_sources) {
    if (source.version > committed_version) continue;
    removals.emplace_back(
        source.inode, JournaledRemoval{.parent = state.parent, .name = state.name, .is_dirfrag_newer = true});
  }
  return removals;
}

NameRemovals list_journaled_removals(const NameState& state, const Settings& settings) {
  NameRemovals removals;
  const NameConflict& conflict = state.conflict;
  const auto add_removal = [&](InodeNumber inode, uint64_t stored_version) {
    const auto is_later_event = [&](const evidence::Claim& claim) {
      return claim.source == evidence::Source::kJournal && claim.version > stored_version;
    };
    const bool is_replaced = absl::c_any_of(conflict.candidates, [&](const Candidate& candidate) {
      return candidate.inode != inode && (candidate.rename_stamp || is_later_event(candidate.claim));
    });
    const bool is_removed = conflict.null_dentry && is_later_event(*conflict.null_dentry);
    if (inode == 0 || (!is_replaced && !is_removed)) return;
    JournaledRemoval removal{state.parent, state.name, cephfs::kHeadSnapId};
    for (const auto& [first, version] : state.journaled_versions) {
      if (version > stored_version) removal.next_first = std::min(removal.next_first, first);
    }
    removals.emplace_back(inode, std::move(removal));
  };
  for (const ObsoleteDentry& stored : state.obsolete)
    add_removal(stored.inode, conflict.stored_fnode_version);
  for (const JournaledSource& source : state.journaled_sources) add_removal(source.inode, source.version);
  if (settings.incomplete_journal_ranks.empty()) return removals;
  for (const Candidate& candidate : conflict.candidates) {
    if (candidate.claim.source == evidence::Source::kDentry)
      add_removal(candidate.inode, std::max(conflict.stored_fnode_version, candidate.claim.version));
  }
  return removals;
}

bool is_stored_snapshot_dentry_current(const std::string& value,
                                       const evidence::JournalSnapshotDentry& journaled) {
  cephfs::Dentry stored;
  return evidence::try_decode_dentry(value, journaled.last, stored) &&
         (!stored.is_primary() ||
          stored.store.inode.version >= cephfs::decode_dentry(journaled.encoded_dentry).store.inode.version);
}

}  // namespace nsrebuild::rules
