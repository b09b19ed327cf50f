#include "planner/name_emitter.h"

#include <absl/algorithm/container.h>

#include "rules/location/number_use.h"
#include "rules/location/shared_numbers.h"

namespace nsrebuild::planner {

using evidence::InodeEvidence;
using rules::Presence;
using rules::Resolution;

namespace {

std::optional<rules::AttributeCopy> describe_attribute_copy(const Resolution& resolution,
                                                            const InodeEvidence& evidence) {
  const bool is_stored = rules::count_stored_links(resolution, *resolution.location, true) > 0;
  if (!resolution.summary || is_stored || cephfs::is_stray_directory(resolution.location->parent) ||
      cephfs::is_stray_directory(resolution.inode))
    return std::nullopt;
  rules::AttributeCopy copy{.is_behind = resolution.summary->version < resolution.max_version};
  if (resolution.source.address) return copy;
  // An earlier job has reported what it has doubted.
  if (evidence.journal_primary->rank == evidence::kEarlierJobRank) return std::nullopt;
  if (!resolution.snapshots.source_location) copy.journal_rank = evidence.journal_primary->rank;
  return copy;
}

// Whether the dentry at `address` is the claim of a hard link or, with `is_linked`, of the inode's location.
bool is_stored_candidate(const Resolution& resolution, bool is_linked,
                         const evidence::DentryAddress& address) {
  const auto has_address = [&](const evidence::Claim& claim) {
    return claim.source == evidence::Source::kDentry && claim.parent == address.parent &&
           claim.source_object == address.frag.value && claim.name == address.name;
  };
  if (is_linked && has_address(*resolution.location)) return true;
  const auto link = absl::c_partition_point(resolution.remote_links, [&](const rules::RemoteLink& other) {
    return std::tie(other.claim.parent, other.claim.name) < std::tie(address.parent, address.name);
  });
  return link != resolution.remote_links.end() && has_address(link->claim);
}

}  // namespace

void NameEmitter::emit_name(InodeNumber parent, const rules::NameRecord& record) {
  emitter_.emit_record(kNamesDataset, parent, record);
}

void NameEmitter::forward_entry_evidence(InodeNumber directory, const evidence::Evidence& record) {
  if (const auto* null_dentry = std::get_if<evidence::JournalNull>(&record)) {
    evidence::JournalNull unnamed = *null_dentry;
    unnamed.name.clear();
    emit_name(directory, {null_dentry->name, std::move(unnamed)});
  } else if (const auto* snapshot = std::get_if<evidence::JournalSnapshotDentry>(&record)) {
    emit_name(directory, {snapshot->name, *snapshot});
  } else if (const auto* corrupt = std::get_if<evidence::CorruptEntry>(&record)) {
    emitter_.emit_entry_change(directory, rules::RemoveEntry{corrupt->frag, corrupt->omap_key});
    if (const auto key = cephfs::parse_dentry_key(corrupt->omap_key); key && key->is_head()) {
      emit_name(directory, {std::string(key->name), rules::ObsoleteDentry{corrupt->frag, true}});
    }
  }
}

void NameEmitter::emit_former_dentries(const Resolution& resolution) {
  const std::optional<evidence::Claim>& location = resolution.location;
  for (const evidence::Claim& claim : resolution.claims) {
    if (location && claim.source <= evidence::Source::kDentry && claim.parent != 0 &&
        (claim.parent != location->parent || claim.name != location->name)) {
      emit_name(claim.parent, {claim.name, rules::FormerDentry{claim.version}});
    }
  }
}

void NameEmitter::emit_names(const Resolution& resolution, const InodeEvidence& evidence) {
  emit_links(resolution, evidence);
  if (rules::has_unconfirmed_backtrace(evidence, resolution)) {
    emit_name(
        resolution.backtrace.parent,
        {resolution.backtrace.name, rules::UnconfirmedBacktrace{resolution.inode, resolution.summary->uid,
                                                                rules::gains_data(resolution)}});
  }
  emit_mtimes_before_renames(resolution, evidence);
}

// A stamp precedes the destination's previous mtime only if two clocks differ.
void NameEmitter::emit_mtimes_before_renames(const Resolution& resolution, const InodeEvidence& evidence) {
  for (const evidence::PeerRename& rename : evidence.peer_renames) {
    const auto has_stamp = [&](const auto& link) { return link.rename_stamp == rename.stamp; };
    if (rename.stamp < rename.destination_mtime &&
        (has_stamp(resolution) || absl::c_any_of(resolution.remote_links, has_stamp)))
      emit_name(rename.parent, {rename.name, rules::MtimeBeforeRename{rename.destination_mtime}});
  }
}

// nlink counts a link that a peer has renamed. It is still at that destination unless the inode's ctime is
// later: a further rename sets the ctime.
bool NameEmitter::is_current_peer_link(const rules::RemoteLink& link, const InodeEvidence& evidence) {
  return link.rename_stamp && corrector_.read_newest_inode(evidence).ctime <= *link.rename_stamp;
}

// A winning claim that is a stored dentry needs no record: resolve_name_conflicts reads it if the name has
// a conflict. That of a renumbered inode does, since the dentry has the former number.
void NameEmitter::emit_links(const Resolution& resolution, const InodeEvidence& evidence) {
  const bool is_linked = resolution.presence <= Presence::kJournalOnly && !resolution.lost_reason;
  const auto enter_claim = [&](rules::Candidate candidate) {
    const evidence::Claim& claim = candidate.claim;
    if (claim.source == evidence::Source::kDentry && evidence.is_renumbered()) {
      emitter_.emit_candidate({.inode = resolution.inode,
                               .claim = claim,
                               .dentry = evidence::StoredPrimary{{}, *resolution.summary}});
    } else if (claim.source != evidence::Source::kDentry) {
      emitter_.emit_candidate(std::move(candidate));
    }
  };
  if (is_linked && resolution.location->parent != 0) {
    enter_claim({.inode = resolution.inode,
                 .claim = *resolution.location,
                 .is_journal_only = resolution.presence == Presence::kJournalOnly,
                 .absence_proof = resolution.absence_proof,
                 .rename_stamp = resolution.rename_stamp,
                 .file_count = rules::count_recursive_files(resolution),
                 .attribute_copy = describe_attribute_copy(resolution, evidence)});
    if (rules::count_stored_links(resolution, *resolution.location, true) == 0) {
      emitter_.emit_record(kRequiredParentsDataset, resolution.location->parent,
                           ParentRequirement{resolution.presence == Presence::kJournalOnly});
    }
  }
  const bool exceeds_link_count =
      resolution.summary &&
      std::ssize(resolution.remote_links) + (is_linked ? 1 : 0) > resolution.summary->link_count;
  for (const rules::RemoteLink& link : resolution.remote_links) {
    const bool is_journal_only = rules::count_stored_links(resolution, link.claim, false) == 0;
    enter_claim({.inode = resolution.inode,
                 .claim = link.claim,
                 .is_remote = true,
                 .is_journal_only = is_journal_only,
                 .rename_stamp = link.rename_stamp,
                 .exceeds_link_count = exceeds_link_count});
    if (is_journal_only) {
      emitter_.emit_record(
          kRequiredParentsDataset, link.claim.parent,
          ParentRequirement{.is_journal_only = true, .is_hard_link = !is_current_peer_link(link, evidence)});
    }
  }
  for (const rules::StoredLink& link : resolution.stored_links) {
    const evidence::DentryAddress& address = link.address;
    if (address.parent != 0 &&
        (evidence.is_renumbered() || !is_stored_candidate(resolution, is_linked, address))) {
      emit_name(address.parent, {address.name, rules::ObsoleteDentry{address.frag, false, resolution.inode}});
    }
  }
}

}  // namespace nsrebuild::planner
