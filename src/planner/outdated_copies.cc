#include "planner/outdated_copies.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

namespace nsrebuild::planner {

using rules::LinkDecision;

namespace {

LinkDecision make_link_eviction(const rules::Candidate& link) {
  LinkDecision decision = rules::make_decision(LinkDecision::kEvicted, link);
  decision.reason = Finding::kPossiblyDeleted;
  return decision;
}

}  // namespace

// The finding of a damaged journal covers the copies in it, unless a backtrace proves a later change.
bool OutdatedCopyCheck::may_be_outdated(const rules::AttributeCopy& copy, const evidence::Claim& link) {
  if (!copy.journal_rank) return true;
  if (absl::c_linear_search(emitter_.get_settings().incomplete_journal_ranks, *copy.journal_rank))
    return copy.is_behind;
  return !authority_.is_complete_authority(*copy.journal_rank, link);
}

void OutdatedCopyCheck::check_candidates(std::vector<rules::Candidate>& candidates) {
  std::erase_if(candidates, [&](const rules::Candidate& candidate) {
    const evidence::Claim& claim = candidate.claim;
    if (candidate.attribute_copy && may_be_outdated(*candidate.attribute_copy, claim)) {
      emitter_.emit_record(kLinkDecisionsDataset, candidate.inode,
                           LinkDecision{.kind = LinkDecision::kNoted,
                                        .note = {Finding::kAttributesUncertain,
                                                 "its lost dirfrag may have had newer attributes"}});
    }
    // nlink has already been compared for a link that a peer has renamed.
    if (!candidate.exceeds_link_count || !candidate.is_journal_only || candidate.rename_stamp ||
        claim.source_object == evidence::kEarlierJobRank ||
        !may_be_outdated({static_cast<cephfs::Rank>(claim.source_object)}, claim)) {
      return false;
    }
    emitter_.emit_record(kLinkDecisionsDataset, candidate.inode, make_link_eviction(candidate));
    return true;
  });
}

void OutdatedCopyCheck::check_link_count(const rules::Resolution& resolution,
                                         std::vector<LinkDecision>& decisions) {
  if (emitter_.get_settings().incomplete_journal_ranks.empty() || !resolution.summary ||
      std::ssize(resolution.remote_links) < std::max(resolution.summary->link_count, 1)) {
    return;
  }
  absl::flat_hash_set<std::pair<InodeNumber, std::string_view>> removed_links;
  for (const LinkDecision& decision : decisions) {
    if (decision.kind == LinkDecision::kPurged) return;
    if (decision.kind != LinkDecision::kEvicted && decision.kind != LinkDecision::kSuperseded) continue;
    if (!decision.is_remote) return;  // The primary dentry is outdated too.
    removed_links.emplace(decision.parent, decision.name);
  }
  const int64_t surplus_count =
      1 + std::ssize(resolution.remote_links) - std::ssize(removed_links) - resolution.summary->link_count;
  if (surplus_count <= 0 || !authority_.covers_inode(resolution)) return;
  std::vector<LinkDecision> evictions;
  for (const rules::RemoteLink& link : resolution.remote_links) {
    if (removed_links.contains({link.claim.parent, link.claim.name}) ||
        authority_.covers_hard_link(resolution, link.claim))
      continue;
    evictions.push_back(make_link_eviction({.claim = link.claim, .is_remote = true}));
  }
  if (std::ssize(evictions) <= surplus_count) {
    absl::c_move(evictions, std::back_inserter(decisions));
  } else {
    decisions.push_back(rules::make_restriction(
        {Finding::kLocationUncertain,
         fmt::format("a lost journal entry has removed {} of its hard links", surplus_count)}));
  }
}

}  // namespace nsrebuild::planner
