#include "rules/location/names.h"

#include <absl/algorithm/container.h>

#include <tuple>

namespace nsrebuild::rules {
namespace {

bool is_stronger_candidate(const Candidate& left, const Candidate& right) {
  return std::tie(left.is_outdated, right.claim.version, left.claim.source, left.inode) <
         std::tie(right.is_outdated, left.claim.version, right.claim.source, right.inode);
}

// Gives a version of this dirfrag to each candidate that has none.
void assign_versions(NameConflict& conflict) {
  uint64_t newest_version = conflict.stored_fnode_version;
  for (const std::optional<Claim>& claim : {conflict.null_dentry, conflict.replacement})
    newest_version = std::max(newest_version, claim ? claim->version : 0);
  for (const Candidate& candidate : conflict.candidates)
    newest_version = std::max(newest_version, candidate.claim.version);
  std::optional<cephfs::Time> newest_stamp;
  for (const Candidate& candidate : conflict.candidates)
    newest_stamp = std::max(newest_stamp, candidate.rename_stamp);
  for (Candidate& candidate : conflict.candidates) {
    uint64_t& version = candidate.claim.version;
    if (candidate.rename_stamp) {
      // A kernel client's coarse clock gives an unlink and the rename that follows it the same stamp.
      const bool is_latest = candidate.rename_stamp == newest_stamp &&
                             conflict.stored_mtime < *newest_stamp &&
                             conflict.journaled_mtime <= *newest_stamp;
      version = is_latest ? newest_version + 1 : 0;
    } else if (candidate.is_remote && candidate.inode == conflict.replacement_target) {
      version = std::max(version, conflict.replacement->version);
    } else if (candidate.claim.source == Source::kJournal &&
               candidate.claim.source_object == evidence::kEarlierJobRank &&
               cephfs::is_stray_directory(candidate.claim.parent)) {
      // A mount's orphan is later than the journals, but has a version of the directory that it left.
      version = newest_version + 1;
    }
  }
}

// For an inode that has left the name in its newest claim.
LinkDecision make_absence_decision(const Candidate& candidate, bool keeps_name) {
  if (keeps_name) return make_restriction({Finding::kPossiblyDeleted});
  LinkDecision decision = make_decision(LinkDecision::kSuperseded, candidate);
  decision.reason = Finding::kLeaked;
  decision.rule = evidence::Rule::kHighestVersion;
  return decision;
}

// Returns what the state of the parent says about a candidate that nothing has beaten.
std::optional<LinkDecision> check_absence(const NameConflict& conflict, const Candidate& candidate) {
  if (conflict.is_parent_deleted) {
    // The parent was empty, so the inode was deleted, or a lost journal entry has moved it out.
    LinkDecision decision = make_decision(LinkDecision::kOrphaned, candidate);
    decision.reason = conflict.has_incomplete_journal ? Finding::kUnlinked : Finding::kDeleted;
    // A backtrace can keep the former name after a move, so a lost dirfrag can hide that too.
    if (candidate.claim.source >= Source::kOwnBacktrace && conflict.may_have_lost_renames) {
      decision.reason = Finding::kUnlinked;
      decision.note = {
          Finding::kPossiblyDeleted};  // It defers the name until may_have_lost_renames is known.
    }
    return decision;
  }
  if (candidate.rename_stamp && candidate.claim.version == 0 && !candidate.is_remote)
    return make_absence_decision(candidate, true);
  if (candidate.absence_proof == AbsenceProof::kNothing ||
      std::max<uint64_t>(candidate.claim.version, 1) > conflict.stored_fnode_version) {
    return std::nullopt;
  }
  return make_absence_decision(
      candidate, conflict.may_have_lost_renames || candidate.absence_proof == AbsenceProof::kPossibleRemoval);
}

}  // namespace

LinkDecision make_decision(LinkDecision::Kind kind, const Candidate& candidate) {
  return {.kind = kind,
          .is_remote = candidate.is_remote,
          .parent = candidate.claim.parent,
          .name = candidate.claim.name,
          .dentry = candidate.dentry};
}

LinkDecision make_restriction(FindingNote note) {
  return {.kind = LinkDecision::kNoted, .reason = Finding::kUnlinked, .note = std::move(note)};
}

bool is_restriction(const LinkDecision& decision) {
  return decision.kind == LinkDecision::kNoted && decision.reason == Finding::kUnlinked;
}

bool proves_deletion(const LinkDecision& decision, const Settings& settings) {
  if (decision.kind == LinkDecision::kOrphaned) return decision.reason == Finding::kDeleted;
  return (decision.kind == LinkDecision::kEvicted || decision.kind == LinkDecision::kSuperseded) &&
         !decision.is_remote && (decision.reason == Finding::kUnlinked || decision.is_replaced) &&
         settings.incomplete_journal_ranks.empty();
}

void apply_purge_verdict(Resolution& resolution, std::span<const LinkDecision> decisions,
                         const Settings& settings) {
  const auto is_deletion = [&](const LinkDecision& decision) { return proves_deletion(decision, settings); };
  const auto is_link_removal = [](const LinkDecision& decision) {
    return decision.is_remote && decision.kind != LinkDecision::kMisplaced;
  };
  if (resolution.has_objects || resolution.former_number != 0 || absl::c_none_of(decisions, is_deletion) ||
      absl::c_count_if(decisions, is_link_removal) < std::ssize(resolution.remote_links)) {
    return;
  }
  resolution.is_unlinked_everywhere = true;
  resolution.lost_reason = Finding::kDeleted;
  // An obsolete journal entry may still place an inode in a directory.
  resolution.presence = resolution.is_directory() ? Presence::kReferenced : Presence::kAbsent;
}

std::vector<std::pair<InodeNumber, LinkDecision>> resolve_name_conflict(NameConflict conflict) {
  assign_versions(conflict);
  absl::c_sort(conflict.candidates, is_stronger_candidate);
  absl::c_stable_partition(conflict.candidates, [&](const Candidate& candidate) {
    return !absl::c_linear_search(conflict.purged_inodes, candidate.inode);
  });
  std::vector<std::pair<InodeNumber, LinkDecision>> decisions;
  const Candidate* winner = nullptr;
  for (const Candidate& candidate : conflict.candidates) {
    const uint64_t version = candidate.claim.version;
    const bool is_superseded = candidate.is_journal_only && version <= conflict.stored_fnode_version;
    const bool has_replacement = conflict.replacement && version < conflict.replacement->version;
    // A replaced primary dentry has a later claim in a stray directory until it is purged, but a replaced
    // hard link has none.
    const bool is_replaced = winner == nullptr && candidate.is_remote && has_replacement;
    const bool is_cancelled = is_replaced ||
                              (conflict.null_dentry && version < conflict.null_dentry->version) ||
                              (conflict.is_parent_deleted && candidate.is_remote);
    if (winner == nullptr && !is_superseded && !is_cancelled && !conflict.is_parent_closed) {
      const std::optional<LinkDecision> absence = check_absence(conflict, candidate);
      if (absence) decisions.emplace_back(candidate.inode, *absence);
      if (!absence || absence->kind != LinkDecision::kSuperseded) winner = &candidate;
      continue;
    }
    LinkDecision decision =
        make_decision(is_superseded ? LinkDecision::kSuperseded : LinkDecision::kEvicted, candidate);
    if (is_superseded || is_cancelled) {
      decision.reason = Finding::kUnlinked;
      decision.rule = evidence::Rule::kHighestVersion;
      if (is_cancelled) decision.winner = is_replaced ? conflict.replacement : conflict.null_dentry;
      if (!is_cancelled && conflict.has_incomplete_journal && !candidate.is_remote)
        decision.note = {Finding::kLinkRemoved,
                         "it has no object, and was deleted or renamed in a lost journal"};
    } else if (conflict.is_parent_closed) {
      decision.reason = Finding::kParentNotDirectory;
    } else {
      decision.winner = winner->claim;
      decision.winner_inode = winner->inode;
      decision.is_replaced = has_replacement && candidate.claim.source <= Source::kDentry;
      decision.rule = candidate.is_outdated ? evidence::Rule::kLatestChange
                                            : evidence::get_deciding_rule(winner->claim, candidate.claim);
    }
    decisions.emplace_back(candidate.inode, std::move(decision));
  }
  if (conflict.is_spelling_lost && winner != nullptr && winner->claim.source >= Source::kOwnBacktrace) {
    decisions.emplace_back(winner->inode, LinkDecision{.kind = LinkDecision::kNoted,
                                                       .note = {Finding::kNameEncodingLost,
                                                                "only the case-folded name survives"}});
  }
  return decisions;
}

}  // namespace nsrebuild::rules
