#include "planner/unjournaled_changes.h"

#include <absl/algorithm/container.h>

#include <set>

#include "rules/fragments.h"

namespace nsrebuild::planner {
namespace {

using Location = std::pair<InodeNumber, std::string>;

bool has_note(const rules::FindingGroup& findings, Finding finding) {
  return absl::c_any_of(findings.notes, [&](const auto& note) { return note.finding == finding; });
}

// Whether the plan takes the primary dentry, or newer attributes, from a journal.
bool writes_journaled_dentry(const rules::Resolution& resolution, const rules::FindingGroup& findings) {
  return has_note(findings, Finding::kDentryRestored) || has_note(findings, Finding::kMoved) ||
         (resolution.summary && !resolution.source.address);
}

bool changes_any_name(const std::set<Location>& names, const rules::Resolution& resolution,
                      const rules::Placement& placement) {
  const std::optional<evidence::Claim>& location = resolution.location;
  const Location primary = location ? Location{location->parent, location->name} : Location{};
  if (placement.exists && !placement.lost_reason && names.contains(primary) &&
      writes_journaled_dentry(resolution, placement.link.findings))
    return true;
  // The MDS purges or reintegrates a stray without a journaled removal of its dentry.
  const bool is_stray = resolution.is_unlinked_everywhere || cephfs::is_stray_directory(primary.first);
  std::set<Location> unlinked_names = names;
  for (const rules::RemoteLink& kept : resolution.remote_links)
    unlinked_names.erase({kept.claim.parent, kept.claim.name});
  const auto is_unjournaled_removal = [&](const rules::StoredLink& link) {
    const Location removed{link.address.parent, link.address.name};
    return unlinked_names.contains(removed) && !(is_stray && cephfs::is_stray_directory(removed.first)) &&
           (removed != primary || !placement.exists || placement.lost_reason);
  };
  // An unfinished split leaves a link in two dirfrags, and the plan writes it once more.
  return absl::c_any_of(placement.removed_links, is_unjournaled_removal) ||
         absl::c_any_of(placement.added_remotes, [&](const auto& added) {
           return names.contains({added.first, added.second.name}) &&
                  rules::count_stored_links(resolution, {added.first, added.second.name}, false) < 2;
         });
}

}  // namespace

void emit_unjournaled_names(const rules::NameState& state, const rules::DirectoryState& directory,
                            Emitter& emitter) {
  const rules::NameConflict& conflict = state.conflict;
  // The MDS does not store the last changes of a removed directory.
  if (conflict.is_parent_deleted) return;
  const auto unreplayed =
      directory.unreplayed_versions.empty()
          ? directory.unreplayed_versions.end()
          : directory.unreplayed_versions.find(rules::find_name_leaf(directory, state.name));
  const auto is_replayed = [&](const std::optional<evidence::Claim>& change) {
    return change &&
           (unreplayed == directory.unreplayed_versions.end() || change->version > unreplayed->second) &&
           !absl::c_binary_search(emitter.get_settings().inactive_ranks, change->source_object);
  };
  const auto emit_name = [&](InodeNumber inode) {
    emitter.emit_record(kUnjournaledNamesDataset, inode, UnjournaledName{state.parent, state.name});
  };
  for (const rules::Candidate& candidate : conflict.candidates) {
    if (candidate.claim.source == evidence::Source::kJournal &&
        !(is_replayed(conflict.replacement) && conflict.replacement->version >= candidate.claim.version))
      emit_name(candidate.inode);
  }
  if (is_replayed(conflict.null_dentry) || is_replayed(conflict.replacement)) return;
  for (const rules::ObsoleteDentry& stored : state.obsolete) {
    if (stored.inode != 0) emit_name(stored.inode);
  }
}

void mark_unjournaled_changes(engine::GroupReader<UnjournaledName>& names,
                              const rules::Resolution& resolution, rules::Placement& placement) {
  std::set<Location> locations;
  names.read_group(get_inode_key(resolution.inode),
                   [&](UnjournaledName&& name) { locations.emplace(name.parent, std::move(name.name)); });
  // An MDS reads the object of a base inode even if its journal has a copy.
  const bool lacks_base_inode = cephfs::is_base_inode(resolution.inode) && resolution.stored_links.empty();
  if (!lacks_base_inode && (locations.empty() || !changes_any_name(locations, resolution, placement))) return;
  placement.link.findings.has_unjournaled_change = true;
  for (rules::FindingGroup& findings : placement.link_findings) findings.has_unjournaled_change = true;
}

}  // namespace nsrebuild::planner
