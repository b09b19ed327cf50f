#include "rules/location/peer_renames.h"

#include <absl/algorithm/container.h>

#include <set>
#include <tuple>

#include "rules/attributes.h"
#include "rules/location/location.h"

namespace nsrebuild::rules {
namespace {

// Whether a copy of the inode at `location` has changed after `stamp`.
bool has_later_copy(const InodeEvidence& evidence, const Claim& location, cephfs::Time stamp) {
  const auto is_later = [&](InodeNumber parent, const std::string& name, const InodeSummary& summary) {
    return parent == location.parent && name == location.name &&
           (summary.ctime_ceiling > evidence::round_up_seconds(stamp) ||
            (summary.directory && summary.directory->rstat.ctime > stamp));
  };
  const std::optional<evidence::JournalPrimary>& journal = evidence.journal_primary;
  return (journal && is_later(journal->parent, journal->name, journal->summary)) ||
         absl::c_any_of(evidence.stored_primaries, [&](const evidence::StoredPrimary& stored) {
           return is_later(stored.address.parent, stored.address.name, stored.summary);
         });
}

// Whether versions or the peer's own journal show that `winner` is later than `rename`.
bool is_obsolete(const evidence::PeerRename& rename, const InodeEvidence& evidence,
                 const std::vector<Claim>& claims, const Claim& winner) {
  const std::optional<evidence::JournalPrimary>& newest = evidence.journal_primary;
  if (newest && newest->rank == rename.rank && newest->journal_offset > rename.journal_offset &&
      newest->parent == rename.source_parent && newest->name == rename.source_name) {
    return true;
  }
  if (rename.is_source_authority) return winner.version > rename.version;
  // The leader's record of the rename survives, and has lost.
  return absl::c_any_of(claims, [&](const Claim& claim) {
    const bool is_replica = claim.source == Source::kDescendantBacktrace ||
                            (claim.source == Source::kJournal && claim.source_object != rename.leader_rank);
    return !is_replica && claim.version > rename.version && claim.parent == rename.parent &&
           claim.name == rename.name;
  });
}

}  // namespace

std::vector<evidence::PeerRename> list_lost_renames(const InodeEvidence& evidence, const Settings& settings,
                                                    bool is_remote) {
  std::vector<evidence::PeerRename> renames;
  absl::c_copy_if(evidence.peer_renames, std::back_inserter(renames),
                  [&](const evidence::PeerRename& rename) {
                    return !rename.is_rolled_back && (rename.remote_type != 0) == is_remote &&
                           absl::c_linear_search(settings.incomplete_journal_ranks, rename.leader_rank);
                  });
  absl::c_sort(renames, [](const evidence::PeerRename& left, const evidence::PeerRename& right) {
    return std::tie(left.rank, left.journal_offset) < std::tie(right.rank, right.journal_offset);
  });
  return renames;
}

void drop_rolled_back_claims(const InodeEvidence& evidence, std::vector<Claim>& claims) {
  for (const evidence::PeerRename& rename : evidence.peer_renames) {
    if (!rename.is_rolled_back || rename.remote_type != 0) continue;
    std::erase_if(claims, [&](const Claim& claim) {
      const bool is_from_peer = claim.source == Source::kDescendantBacktrace ||
                                (claim.source == Source::kJournal && claim.source_object == rename.rank);
      return is_from_peer && claim.version <= rename.version && claim.parent == rename.parent &&
             claim.name == rename.name;
    });
  }
}

// Their versions do not order the renames, but each names the location that it ends.
RenameChain follow_peer_renames(const InodeEvidence& evidence, const std::vector<Claim>& claims,
                                const Claim& winner, const Settings& settings) {
  RenameChain chain{winner};
  // An empty file whose backtrace the MDS had written, and that has no object, was purged after the rename.
  // One with data may have lost its objects instead, and is left to rules/files/purged_files.h.
  const InodeSummary* summary = choose_attributes(evidence).summary;
  if (summary != nullptr && !summary->directory && (summary->file_type != DT_REG || summary->size == 0) &&
      evidence.backtraces.empty() && evidence.data_objects.empty() && !evidence.has_pending_backtrace)
    return chain;
  Claim& location = chain.destination;
  for (const evidence::PeerRename& rename : list_lost_renames(evidence, settings, false)) {
    const Claim destination{rename.parent, rename.name, winner.version + 1, Source::kJournal, rename.rank};
    // The peer's own copy at the destination has won, with a version of the source's dirfrag.
    if (have_same_location(location, destination) && winner.version <= rename.version)
      chain.stamp = rename.stamp;
    if (location.parent != rename.source_parent || location.name != rename.source_name ||
        !is_valid_location(destination) || is_obsolete(rename, evidence, claims, winner)) {
      continue;
    }
    // A rank that is no longer a peer does not journal the rename back.
    if (have_same_location(location, winner))
      chain.may_be_reverted =
          !rename.is_source_authority &&
          has_later_copy(evidence, winner, std::max(rename.stamp, rename.destination_mtime));
    location = destination;
    chain.stamp = rename.stamp;
  }
  return chain;
}

// A later rename or unlink of such a link leaves no record at its name, so only nlink shows that it exists.
void add_renamed_links(const InodeEvidence& evidence, const Settings& settings, int64_t link_count,
                       std::vector<RemoteLink>& links) {
  if (evidence.peer_renames.empty()) return;
  const std::vector<evidence::PeerRename> renames = list_lost_renames(evidence, settings, true);
  std::set<std::pair<InodeNumber, std::string>> names;
  for (const RemoteLink& link : links) names.emplace(link.claim.parent, link.claim.name);
  for (const evidence::PeerRename& rename : renames) names.erase({rename.source_parent, rename.source_name});
  for (auto rename = renames.rbegin(); rename != renames.rend() && std::ssize(names) < link_count; ++rename) {
    if (!names.emplace(rename->parent, rename->name).second) continue;
    const DentrySource source{.encoded_dentry = cephfs::encode_dentry(cephfs::make_remote_dentry(
                                  evidence.inode, rename->remote_type, rename->version))};
    links.push_back({.claim = {rename->parent, rename->name, 0, Source::kJournal, rename->rank},
                     .other_source = std::optional(source),
                     .first = rename->version,
                     .file_type = rename->remote_type,
                     .rename_stamp = rename->stamp});
  }
}

}  // namespace nsrebuild::rules
