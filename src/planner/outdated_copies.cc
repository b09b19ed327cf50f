#include "planner/outdated_copies.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

namespace nsrebuild::planner {

using rules::LinkDecision;

namespace {

constexpr size_t kMaxWaitingCandidateCount = 1024;

// nlink has already been compared for a link that a peer has renamed.
bool may_be_surplus_link(const rules::Candidate& candidate) {
  return candidate.exceeds_link_count && candidate.is_journal_only && !candidate.rename_stamp &&
         candidate.claim.source_object != evidence::kEarlierJobRank;
}

// check_waiting_candidates leaves it for check_link_count, which knows how many of the inode's names survive.
bool is_outdated_link_mark(const LinkDecision& decision) {
  return decision.kind == LinkDecision::kNoted && decision.is_remote;
}

}  // namespace

bool OutdatedCopyCheck::is_complete_journal(std::optional<cephfs::Rank> rank) const {
  return rank && !absl::c_linear_search(emitter_.get_settings().incomplete_journal_ranks, *rank);
}

// The finding of a damaged journal covers the copies in it, unless a backtrace proves a later change.
bool OutdatedCopyCheck::may_be_outdated(const rules::AttributeCopy& copy, const evidence::Claim& link) {
  if (!copy.journal_rank) return true;
  if (!is_complete_journal(copy.journal_rank)) return copy.is_behind;
  return !authority_.is_complete_authority(*copy.journal_rank, link);
}

void OutdatedCopyCheck::add_candidates(std::span<const rules::Candidate> candidates) {
  for (const rules::Candidate& candidate : candidates) {
    if (candidate.attribute_copy || may_be_surplus_link(candidate)) waiting_candidates_.push_back(candidate);
  }
  if (waiting_candidates_.size() >= kMaxWaitingCandidateCount) check_waiting_candidates();
}

void OutdatedCopyCheck::check_waiting_candidates() {
  std::vector<InodeNumber> parents;
  for (const rules::Candidate& candidate : waiting_candidates_) {
    if (may_be_surplus_link(candidate) || is_complete_journal(candidate.attribute_copy->journal_rank))
      parents.push_back(candidate.claim.parent);
  }
  authority_.prefetch_rows(parents);
  for (const rules::Candidate& candidate : std::exchange(waiting_candidates_, {})) {
    const evidence::Claim& claim = candidate.claim;
    if (candidate.attribute_copy && may_be_outdated(*candidate.attribute_copy, claim)) {
      emitter_.emit_record(kLinkDecisionsDataset, candidate.inode,
                           LinkDecision{.kind = LinkDecision::kNoted,
                                        .note = {Finding::kAttributesUncertain,
                                                 "its lost dirfrag may have had newer attributes"}});
    }
    if (may_be_surplus_link(candidate) &&
        may_be_outdated({static_cast<cephfs::Rank>(claim.source_object)}, claim)) {
      emitter_.emit_record(kLinkDecisionsDataset, candidate.inode,
                           rules::make_decision(LinkDecision::kNoted, candidate));
    }
  }
}

void OutdatedCopyCheck::check_link_count(const rules::Resolution& resolution,
                                         std::vector<LinkDecision>& decisions,
                                         MovedInodeRestrictor& restrictor) {
  using Location = std::pair<InodeNumber, std::string>;
  absl::flat_hash_set<Location> marked_links;
  for (const LinkDecision& decision : decisions) {
    if (is_outdated_link_mark(decision)) marked_links.emplace(decision.parent, decision.name);
  }
  std::erase_if(decisions, is_outdated_link_mark);
  const bool has_lost_journal = !emitter_.get_settings().incomplete_journal_ranks.empty();
  if (!resolution.summary || resolution.remote_links.empty() || (!has_lost_journal && marked_links.empty()))
    return;
  absl::flat_hash_set<Location> removed_links;
  for (const LinkDecision& decision : decisions) {
    if (decision.kind == LinkDecision::kPurged) return;
    if (decision.kind != LinkDecision::kEvicted && decision.kind != LinkDecision::kSuperseded) continue;
    if (!decision.is_remote) return;  // The primary dentry is outdated too.
    removed_links.emplace(decision.parent, decision.name);
  }
  const int64_t surplus_count = (resolution.lost_reason ? 0 : 1) + std::ssize(resolution.remote_links) -
                                std::ssize(removed_links) - resolution.summary->link_count;
  if (surplus_count <= 0) return;
  const bool is_count_covered = has_lost_journal && authority_.covers_inode(resolution);
  std::vector<LinkDecision> evictions;
  for (const rules::RemoteLink& link : resolution.remote_links) {
    const Location location{link.claim.parent, link.claim.name};
    if (removed_links.contains(location) ||
        (is_count_covered ? authority_.covers_hard_link(resolution, link.claim)
                          : !marked_links.contains(location))) {
      continue;
    }
    evictions.push_back(
        {LinkDecision::kEvicted, Finding::kPossiblyDeleted, true, location.first, location.second});
  }
  if (evictions.empty()) return;
  // Otherwise nlink may be what is outdated, or a link whose removal was in a lost journal.
  const bool is_count_current =
      has_lost_journal ? is_count_covered : absl::c_none_of(decisions, [](const LinkDecision& decision) {
        return decision.note.finding == Finding::kAttributesUncertain;
      });
  if (is_count_current && std::ssize(evictions) <= surplus_count) {
    absl::c_move(evictions, std::back_inserter(decisions));
    return;
  }
  rules::FindingNote note{Finding::kLocationUncertain,
                          fmt::format("{} of its hard links may have been removed", surplus_count)};
  const bool is_exposed = resolution.lost_reason || absl::c_any_of(evictions, [&](const LinkDecision& link) {
                            return restrictor.exposes_inode(false, resolution.location->parent, link.parent,
                                                            resolution.summary->uid, false);
                          });
  decisions.push_back(is_exposed ? rules::make_restriction(std::move(note))
                                 : LinkDecision{.kind = LinkDecision::kNoted, .note = std::move(note)});
}

}  // namespace nsrebuild::planner
