#include "rules/location/names.h"

#include <absl/algorithm/container.h>

#include <tuple>

namespace nsrebuild::rules {
namespace {

bool is_stronger_candidate(const Candidate& left, const Candidate& right) {
  return std::tie(right.claim.version, left.claim.source, left.inode) <
         std::tie(left.claim.version, right.claim.source, right.inode);
}

// A stored hard link has only the version of its fnode. That does not date a key that the MDS left behind.
bool is_leftover_hard_link(const Candidate& candidate, const NameConflict& conflict) {
  const uint64_t replacement_version = conflict.replacement ? conflict.replacement->version : 0;
  return conflict.has_uncounted_entries && candidate.is_remote && candidate.claim.source == Source::kDentry &&
         conflict.null_dentry && conflict.null_dentry->version > replacement_version;
}

// For an inode that has left the name in its newest claim.
LinkDecision make_absence_decision(const Candidate& candidate, bool keeps_name) {
  if (keeps_name) return {.kind = LinkDecision::kNoted, .note = {Finding::kPossiblyDeleted}};
  LinkDecision decision = make_decision(LinkDecision::kSuperseded, candidate);
  decision.reason = Finding::kLeaked;
  decision.rule = evidence::Rule::kHighestVersion;
  return decision;
}

}  // namespace

LinkDecision make_decision(LinkDecision::Kind kind, const Candidate& candidate) {
  return {.kind = kind,
          .is_remote = candidate.is_remote,
          .parent = candidate.claim.parent,
          .name = candidate.claim.name,
          .dentry = candidate.dentry};
}

bool proves_deletion(const LinkDecision& decision, const Settings& settings) {
  return (decision.kind == LinkDecision::kEvicted || decision.kind == LinkDecision::kSuperseded) &&
         !decision.is_remote && decision.reason == Finding::kUnlinked &&
         settings.incomplete_journal_ranks.empty();
}

std::vector<std::pair<InodeNumber, LinkDecision>> resolve_name_conflict(NameConflict conflict) {
  absl::c_sort(conflict.candidates, is_stronger_candidate);
  std::vector<std::pair<InodeNumber, LinkDecision>> decisions;
  const Candidate* winner = nullptr;
  for (const Candidate& candidate : conflict.candidates) {
    const uint64_t version = candidate.claim.version;
    const bool is_superseded = candidate.is_journal_only && version <= conflict.stored_fnode_version;
    // A replaced primary dentry has a later claim in a stray directory, but a replaced hard link has none.
    const bool is_replaced = winner == nullptr && candidate.is_remote && conflict.replacement &&
                             version < conflict.replacement->version;
    const bool is_cancelled = is_replaced || is_leftover_hard_link(candidate, conflict) ||
                              (conflict.null_dentry && version < conflict.null_dentry->version) ||
                              (conflict.is_parent_deleted && candidate.is_remote);
    if (winner == nullptr && !is_superseded && !is_cancelled && !conflict.is_parent_closed) {
      const bool has_left = candidate.absence_proof != AbsenceProof::kNothing &&
                            !conflict.is_parent_deleted &&
                            std::max<uint64_t>(version, 1) <= conflict.stored_fnode_version;
      const bool keeps_name =
          conflict.may_have_lost_renames || candidate.absence_proof == AbsenceProof::kPossibleRemoval;
      if (has_left) decisions.emplace_back(candidate.inode, make_absence_decision(candidate, keeps_name));
      if (!has_left || keeps_name) winner = &candidate;
      continue;
    }
    LinkDecision decision =
        make_decision(is_superseded ? LinkDecision::kSuperseded : LinkDecision::kEvicted, candidate);
    if (is_superseded || is_cancelled) {
      decision.reason = Finding::kUnlinked;
      decision.rule = evidence::Rule::kHighestVersion;
      if (is_cancelled) decision.winner = is_replaced ? conflict.replacement : conflict.null_dentry;
    } else if (conflict.is_parent_closed) {
      decision.reason = Finding::kParentNotDirectory;
    } else {
      decision.winner = winner->claim;
      decision.winner_inode = winner->inode;
      decision.rule = evidence::get_deciding_rule(winner->claim, candidate.claim);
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
