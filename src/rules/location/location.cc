#include "rules/location/location.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "base/text.h"
#include "rules/location/peer_renames.h"

namespace nsrebuild::rules {
namespace {

void sort_distinct_claims(std::vector<Claim>& claims) {
  const auto get_identity = [](const Claim& claim) {
    return std::tie(claim.source, claim.parent, claim.name);
  };
  std::sort(claims.begin(), claims.end(), [&](const Claim& left, const Claim& right) {
    const auto order = get_identity(left) <=> get_identity(right);
    return order != 0 ? order < 0 : evidence::is_stronger_claim(left, right);
  });
  claims.erase(std::unique(claims.begin(), claims.end(),
                           [&](const Claim& left, const Claim& right) {
                             return get_identity(left) == get_identity(right);
                           }),
               claims.end());
  std::sort(claims.begin(), claims.end(), evidence::is_stronger_claim);
}

// Base inodes and stray directories have one possible location, whatever the claims say.
Claim find_fixed_location(InodeNumber inode, const std::vector<Claim>& claims) {
  Claim fixed;
  if (cephfs::is_stray_directory(inode)) {
    fixed.parent = cephfs::get_mdsdir_inode(cephfs::get_inode_rank(inode));
    fixed.name = cephfs::format_stray_directory_name(inode);
  }
  const auto found = std::find_if(claims.begin(), claims.end(),
                                  [&](const Claim& claim) { return have_same_location(claim, fixed); });
  return found == claims.end() ? fixed : *found;
}

// Returns the strongest valid claim of `source`, or null.
const Claim* find_source_claim(const std::vector<Claim>& claims, Source source) {
  const auto found = absl::c_find_if(
      claims, [&](const Claim& claim) { return claim.source == source && is_valid_location(claim); });
  return found == claims.end() ? nullptr : &*found;
}

// Of the stored dentries with the highest version, moves the one that the own backtrace names to the front.
// Returns whether that changes their order.
bool break_dentry_tie(std::vector<Claim>& claims) {
  const auto strongest = absl::c_find_if(claims, is_valid_location);
  const Claim* backtrace = find_source_claim(claims, Source::kOwnBacktrace);
  if (backtrace == nullptr || strongest->source != Source::kDentry) return false;
  const auto confirmed = std::find_if(strongest, claims.end(), [&](const Claim& claim) {
    return claim.source == Source::kDentry && claim.version == strongest->version &&
           have_same_location(claim, *backtrace);
  });
  if (confirmed == claims.end() || confirmed == strongest) return false;
  std::rotate(strongest, confirmed, std::next(confirmed));
  return true;
}

// Returns the dentry that only descendants contradict, although the inode's own backtrace confirms it.
const Claim* find_overridden_dentry(const std::vector<Claim>& claims, const Claim& winner) {
  if (winner.source != Source::kDescendantBacktrace) return nullptr;
  const Claim* dentry = find_source_claim(claims, Source::kDentry);
  const Claim* backtrace = find_source_claim(claims, Source::kOwnBacktrace);
  const Claim* journal = find_source_claim(claims, Source::kJournal);
  const bool is_confirmed = dentry != nullptr && backtrace != nullptr &&
                            have_same_location(*dentry, *backtrace) &&
                            (journal == nullptr || have_same_location(*dentry, *journal));
  return is_confirmed && !have_same_location(*dentry, winner) ? dentry : nullptr;
}

// `cephfs-data-scan` restarts an inode's versions below those of its backtraces, and leaves it without a
// btime. Returns the journal's claim if it moves such an inode away from its stored dentry, and `winner` is a
// backtrace from before that move.
const Claim* find_rename_after_version_reset(const InodeEvidence& evidence, const std::vector<Claim>& claims,
                                             const Claim& winner, const Settings& settings) {
  const Claim* dentry = find_source_claim(claims, Source::kDentry);
  const Claim* journal = find_source_claim(claims, Source::kJournal);
  if (winner.source < Source::kOwnBacktrace || dentry == nullptr || journal == nullptr ||
      journal->version <= dentry->version || have_same_location(*journal, *dentry) ||
      have_same_location(*journal, winner)) {
    return nullptr;
  }
  const bool is_at_source = have_same_location(winner, *dentry);
  const bool is_earlier = settings.prefer_dentries
                              ? is_at_source || winner.source == Source::kDescendantBacktrace
                              : is_at_source && evidence.journal_primary->summary.birth_seconds == 0;
  return is_earlier ? journal : nullptr;
}

std::string format_location(const Claim& claim) {
  return fmt::format("'{}' in directory {:#x}", escape_name(claim.name), claim.parent);
}

void report_possible_rename(const Claim& destination, Resolution& resolution) {
  resolution.findings.push_back(
      {Finding::kDescendantOverride, "it may have been renamed to " + format_location(destination)});
}

// Whether a lost journal entry may have renamed the directory away from `winner` while a peer rank had a
// replica.
bool may_have_lost_peer_rename(const InodeEvidence& evidence, const Claim& winner, const Settings& settings) {
  return settings.ranks.size() > 1 && !settings.incomplete_journal_ranks.empty() &&
         evidence.peer_renames.empty() && !evidence.has_pending_backtrace &&
         !cephfs::is_stray_directory(winner.parent) &&
         absl::c_none_of(evidence.claims, [&](const Claim& claim) {
           return claim.source == Source::kJournal && have_same_location(claim, winner) &&
                  !absl::c_linear_search(settings.incomplete_journal_ranks, claim.source_object);
         });
}

// A rename does not raise the version of a peer rank's replica, so the backtraces that the peer writes have
// the new location at an old version. A directory that was renamed and renamed back leaves the same claims,
// so the newest version stays.
void report_stale_replica_rename(const InodeEvidence& evidence, const Settings& settings,
                                 Resolution& resolution) {
  const Claim& winner = *resolution.location;
  if (!may_have_lost_peer_rename(evidence, winner, settings)) return;
  const auto find_claim = [&](Source source, bool is_at_winner) {
    const auto found = absl::c_find_if(resolution.claims, [&](const Claim& claim) {
      return claim.source == source && have_same_location(claim, winner) == is_at_winner &&
             is_valid_location(claim) && !cephfs::is_stray_directory(claim.parent);
    });
    return found == resolution.claims.end() ? nullptr : &*found;
  };
  const Claim* backtrace = find_claim(Source::kOwnBacktrace, true);
  const Claim* agreeing = find_claim(Source::kDescendantBacktrace, true);
  const Claim* contradicting = find_claim(Source::kDescendantBacktrace, false);
  if (backtrace == nullptr || contradicting == nullptr) return;
  // A stronger source at that location has the authoritative version, which has lost.
  if (absl::c_any_of(resolution.claims, [&](const Claim& claim) {
        return (claim.source == Source::kDentry || claim.source == Source::kOwnBacktrace) &&
               have_same_location(claim, *contradicting);
      })) {
    return;
  }
  if (contradicting->version >= backtrace->version ||
      (agreeing != nullptr && contradicting->version >= agreeing->version)) {
    report_possible_rename(*contradicting, resolution);
  }
}

// Names the ambiguous claim if it has lost, and otherwise the dentry that it has overruled.
void report_ambiguous_claim(const Claim& ambiguous, Resolution& resolution) {
  const auto dentry =
      absl::c_find_if(resolution.claims, [](const Claim& claim) { return claim.source <= Source::kDentry; });
  if (dentry == resolution.claims.end() || have_same_location(*dentry, ambiguous)) return;
  const Claim& other = have_same_location(*resolution.location, ambiguous) ? *dentry : ambiguous;
  resolution.findings.push_back({Finding::kLocationUncertain, "it may be " + format_location(other)});
}

}  // namespace

bool is_valid_location(const Claim& claim) {
  const bool is_valid_parent = cephfs::is_regular_inode(claim.parent) || claim.parent == cephfs::kRootInode ||
                               claim.parent == cephfs::kLostAndFoundInode ||
                               cephfs::is_stray_directory(claim.parent);
  return is_valid_parent && cephfs::is_valid_dentry_name(claim.name);
}

void resolve_location(const InodeEvidence& evidence, const Settings& settings, Resolution& resolution) {
  std::vector<Claim>& claims = resolution.claims = evidence.claims;
  sort_distinct_claims(claims);
  if (!claims.empty()) resolution.max_version = claims.front().version;
  drop_rolled_back_claims(evidence, claims);
  if (cephfs::is_base_inode(evidence.inode) || cephfs::is_stray_directory(evidence.inode)) {
    resolution.location = find_fixed_location(evidence.inode, claims);
    return;
  }

  // Only a complete journal of rank 0 proves that the inode has been served here since its deletion.
  if (evidence.has_abandoned_deletion && absl::c_linear_search(settings.incomplete_journal_ranks, 0U))
    resolution.findings.push_back({Finding::kPossiblyDeleted, "a rank that is not in has queued its purge"});
  const bool is_tie_broken = break_dentry_tie(claims);
  const auto strongest = absl::c_find_if(claims, is_valid_location);
  if (strongest == claims.end()) return;
  const Claim winner = *strongest;
  if (!evidence.peer_renames.empty()) {
    const RenameChain chain = follow_peer_renames(evidence, claims, winner, settings);
    if (have_same_location(chain.destination, winner)) {
      if (winner.source != Source::kDentry) resolution.rename_stamp = chain.stamp;
    } else if (chain.may_be_reverted) {
      report_possible_rename(chain.destination, resolution);
    } else {
      resolution.location = *claims.insert(claims.begin(), chain.destination);
      resolution.rename_stamp = chain.stamp;
      resolution.rule = evidence::Rule::kPeerRename;
      return;
    }
  }
  resolution.location = winner;
  if (evidence.ambiguous_claim) report_ambiguous_claim(*evidence.ambiguous_claim, resolution);
  const auto runner_up = std::find_if(strongest, claims.end(), [&](const Claim& claim) {
    return !have_same_location(claim, winner) && is_valid_location(claim);
  });
  if (runner_up == claims.end()) return;
  resolution.rule =
      is_tie_broken ? evidence::Rule::kOwnBacktrace : evidence::get_deciding_rule(winner, *runner_up);

  if (const Claim* journal = find_rename_after_version_reset(evidence, claims, winner, settings)) {
    resolution.location = *journal;
    resolution.rule = evidence::Rule::kLatestChange;
  } else if (const Claim* dentry = find_overridden_dentry(claims, winner)) {
    if (!settings.prefer_dentries) {
      resolution.findings.push_back(
          {Finding::kDescendantOverride, "it may still be " + format_location(*dentry)});
    } else {
      report_possible_rename(winner, resolution);
      resolution.location = *dentry;
      resolution.rule = evidence::Rule::kPreferDentries;
    }
  } else {
    report_stale_replica_rename(evidence, settings, resolution);
  }
}

}  // namespace nsrebuild::rules
