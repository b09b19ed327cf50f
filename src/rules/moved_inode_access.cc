#include "rules/moved_inode_access.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <map>

#include "cephfs/acl.h"
#include "evidence/snapshot_validation.h"
#include "rules/dentry_builder.h"
#include "rules/location/shared_numbers.h"
#include "rules/snapshots/snapshot_resolution.h"

namespace nsrebuild::rules {
namespace {

using evidence::Ownership;

// What a source directory with lost attributes may have had.
constexpr Ownership kRootOnly{0, 0, S_IRWXU};

// The permissions that the directory grants to all users of each class.
uint32_t get_common_permissions(const DirectoryAccess& directory) {
  const uint32_t permissions = directory.ownership.permissions;
  return directory.acl.empty() ? permissions : cephfs::restrict_permissions(permissions, directory.acl);
}

// Whether each user who may search `target` may search `source`, or is one of `entitled_uids`.
bool admits_no_further_user(const DirectoryAccess& target, const DirectoryAccess& source,
                            std::span<const uint32_t> entitled_uids) {
  const auto& [uid, gid, permissions] = target.ownership;
  if ((permissions & S_IXOTH) != 0) return false;
  if (source.ownership.uid != uid && !absl::c_linear_search(entitled_uids, uid)) return false;
  if ((permissions & S_IXGRP) == 0) return true;
  // With an ACL, the group bits are a mask for any named user.
  return source.ownership.gid == gid &&
         (target.acl.empty() ? (get_common_permissions(source) & S_IXGRP) != 0 : source.acl == target.acl);
}

// Whether `note` says that the inode may still be at its dentry, although a backtrace moves it.
bool reports_uncertain_move(const FindingNote& note, const Resolution& resolution) {
  return note.finding == Finding::kLocationUncertain ||
         (note.finding == Finding::kDescendantOverride && resolution.location &&
          resolution.location->source == evidence::Source::kDescendantBacktrace);
}

// Without group bits, a client ignores the inode's ACL.
uint32_t clear_group_and_other_bits(uint32_t mode) { return mode & ~(S_IRWXG | S_IRWXO); }

std::string describe_restriction(std::string_view reason, uint32_t mode) {
  return fmt::format("; {}, so mode {:04o} becomes {:04o}", reason, mode & ALLPERMS,
                     clear_group_and_other_bits(mode) & ALLPERMS);
}

// The snapshots in `range` lose the group and other bits of `mode`.
struct Restriction {
  evidence::SnapRange range;
  uint32_t mode = 0;
};

// Clears those bits of `inode`, which serves `range`. Ranges must be added in ascending order.
void restrict_inode(evidence::SnapRange range, cephfs::Inode& inode, std::vector<Restriction>& restrictions) {
  const uint32_t mode = std::exchange(inode.mode, clear_group_and_other_bits(inode.mode));
  if (mode == inode.mode) return;
  if (!restrictions.empty() && restrictions.back().mode == mode) {
    restrictions.back().range.last = range.last;
  } else {
    restrictions.push_back({range, mode});
  }
}

// Adds the former modes of the snapshot copies at `location` to their finding.
void report_restrictions(const EntryLocation& location, std::span<const Restriction> restrictions,
                         SnapshotViews& views) {
  for (FindingGroup& group : views.findings) {
    if (group.parent != location.parent || group.name != location.name) continue;
    for (FindingNote& note : group.notes) {
      if (note.finding != Finding::kSnapshotEntryInferred) continue;
      for (const auto& [range, mode] : restrictions) {
        note.detail += fmt::format("{} in snapshots {} to {}",
                                   describe_restriction("fewer users can reach its new directory", mode),
                                   range.first, range.last);
      }
    }
  }
}

// A remote copy reads the old_inodes of the head inode. This restricts those for `range` in the head's
// `source`, from which the old_inodes of `edit` start.
void restrict_old_inodes(evidence::SnapRange range, cephfs::Dentry& source, SnapshotEdit& edit,
                         std::vector<Restriction>& restrictions) {
  for (evidence::SnapRange part = range; part.first <= range.last; part = {part.last + 1, range.last}) {
    const auto recorded = source.store.old_inodes.lower_bound(part.first);
    if (recorded != source.store.old_inodes.end()) {
      const cephfs::SnapId first = recorded->second.first;
      part.last = std::min(part.last, first <= part.first ? recorded->first : first - 1);
    }
    bool is_root_only = false;
    for (const OldInodeEdit& version : edit.old_inodes) {
      if (version.range.first > part.first) part.last = std::min(part.last, version.range.first - 1);
    }
    for (const OldInodeEdit& version : edit.old_inodes) {
      if (!version.range.contains(part.first)) continue;
      is_root_only |= version.resets_ownership;
      part = version.range;  // It is stored as one old_inode.
    }
    if (!is_root_only) restrict_inode(part, separate_old_inode(part, source), restrictions);
    edit.oldest_snap_id = std::min(edit.oldest_snap_id, part.first);
  }
}

// Returns the dentry that the inode had at `location`, if `copy` may give access that the inode had lost by
// then. It is empty for an outdated journaled dentry, whose attributes the plan does not have.
std::optional<DentrySource> find_former_dentry(const EntryLocation& location, const SnapshotCopy& copy,
                                               const Resolution& resolution, const Placement& placement) {
  if (copy.is_inferred || location.parent == resolution.location->parent) return std::nullopt;
  if (serialize(copy.source) == serialize(resolution.source)) {
    if (location != get_source_location(resolution)) return DentrySource{};
    return resolution.location->source > evidence::Source::kDentry ? std::optional(copy.source)
                                                                   : std::nullopt;
  }
  // The other sources are a losing primary dentry or a removed hard link. A file that loses all of its links
  // was purged, so it has no later data.
  const bool is_losing_primary = absl::c_any_of(placement.removed_links, [&](const StoredLink& link) {
    return link.is_primary && link.address == copy.source.address;
  });
  return is_losing_primary || !placement.lost_reason ? std::optional(copy.source) : std::nullopt;
}

// A remote snapshot dentry at the name of `head` shows that the inode left it after that snapshot. This gives
// those snapshots an old_inode in `source`, before the head's mode changes.
void preserve_earlier_snapshots(const Resolution& resolution, InodeNumber parent, PutPrimary& head,
                                cephfs::Dentry& source) {
  evidence::SnapRange range{cephfs::kHeadSnapId, 0};
  for (const evidence::SnapshotReference& reference : resolution.snapshots.references) {
    if (reference.remote_type != 0 && reference.parent == parent && reference.name == head.name)
      range = {std::min(range.first, reference.range.first), std::max(range.last, reference.range.last)};
  }
  evidence::repair_snapshot_fields(source.store);
  if (!source.store.old_inodes.empty())
    range.first = std::max(range.first, source.store.old_inodes.rbegin()->first + 1);
  if (range.first > range.last) return;
  separate_old_inode(range, source);
  if (!head.snapshots) head.snapshots.emplace();
  head.snapshots->oldest_snap_id = std::min(head.snapshots->oldest_snap_id, range.first);
  // Each planned old_inode copies the attributes of its first snapshot.
  std::vector<OldInodeEdit>& versions = head.snapshots->old_inodes;
  for (const SnapId first : {range.first, range.last + 1}) {
    for (size_t index = 0; index < versions.size(); ++index) {
      if (versions[index].range.first == first || !versions[index].range.contains(first)) continue;
      OldInodeEdit later = versions[index];
      later.range.first = first;
      versions[index].range.last = first - 1;
      versions.insert(versions.begin() + static_cast<ptrdiff_t>(index) + 1, std::move(later));
    }
  }
}

}  // namespace

bool exposes_inode(const Ownerships& sources, const Ownerships& targets, InodeNumber target,
                   uint32_t inode_uid, bool may_share_number) {
  const auto directory = targets.find(target);
  if (directory == targets.end()) return false;
  // A directory with lost attributes counts as public, since restore-attributes may open it.
  // With a shared number, the directory's owner has either received the file, or written the lost one.
  const uint32_t directory_uid =
      may_share_number && !directory->second.empty() ? directory->second.front().ownership.uid : 0;
  const std::array<uint32_t, 3> entitled_uids = {0, inode_uid, directory_uid};
  const auto is_bypassed = [&](const DirectoryAccess& source) {
    constexpr uint32_t kPublicBits = S_IXGRP | S_IXOTH;
    const auto protects = [&](const DirectoryAccess& state) {
      return admits_no_further_user(state, source, entitled_uids);
    };
    return (get_common_permissions(source) & kPublicBits) != kPublicBits &&
           absl::c_none_of(targets, [&](const auto& other) {
             return !other.second.empty() && absl::c_all_of(other.second, protects);
           });
  };
  return absl::c_any_of(sources, [&](const auto& ancestor) {
    const auto& [inode, states] = ancestor;
    return !targets.contains(inode) &&
           (states.empty() ? is_bypassed({kRootOnly}) : absl::c_any_of(states, is_bypassed));
  });
}

std::vector<DirectoryAccess> list_directory_access(const cephfs::InodeStore& store, bool includes_snapshots) {
  std::vector<DirectoryAccess> states;
  const auto add_state = [&](const cephfs::Inode& inode, const cephfs::XattrMap& xattrs) {
    const auto acl = xattrs.find(cephfs::kAccessAclXattr);
    DirectoryAccess state{{inode.uid, inode.gid, inode.mode & ALLPERMS},
                          acl != xattrs.end() ? acl->second : ""};
    if (!absl::c_linear_search(states, state)) states.push_back(std::move(state));
  };
  add_state(store.inode, store.xattrs);
  if (!includes_snapshots) return states;
  for (const auto& [last, old_inode] : store.old_inodes) add_state(old_inode.inode, old_inode.xattrs);
  return states;
}

std::optional<SetAttributes> restrict_moved_mode(const Resolution& resolution,
                                                 std::span<const LinkDecision> decisions,
                                                 const FindingNote* conditional_note,
                                                 const Settings& settings, ExposurePredicate is_exposed,
                                                 DentryReader read_dentry, Placement& placement) {
  const auto is_undecided = [](const LinkDecision& decision) {
    return decision.kind == LinkDecision::kNoted && decision.note.finding == Finding::kInodeReused;
  };
  const bool is_location_uncertain = absl::c_any_of(
      resolution.findings, [&](const FindingNote& note) { return reports_uncertain_move(note, resolution); });
  const std::optional<PutPrimary>& dentry = placement.link.dentry;
  const bool may_share_number =
      !resolution.is_directory() && (conditional_note != nullptr || absl::c_any_of(decisions, is_undecided));
  // The mode of a symlink has no effect.
  if ((!is_location_uncertain && !may_share_number) || !dentry || !resolution.summary ||
      resolution.file_type == DT_LNK || (dentry->file && dentry->file->is_root_only) ||
      placement.lost_reason || absl::c_any_of(decisions, is_restriction)) {
    return std::nullopt;
  }
  const bool has_grown =
      may_share_number && gains_data(resolution) && !settings.incomplete_journal_ranks.empty();
  const bool follows_backtrace = resolution.is_directory() || placement.parent == resolution.backtrace.parent;
  // Its owner may read the lost file of their own directory, but its other readers need not.
  const bool exposes_lost_file = absl::c_any_of(decisions, [&](const LinkDecision& decision) {
    return is_undecided(decision) && decision.parent != 0 &&
           is_exposed(decision.parent, placement.parent, resolution.summary->uid, false);
  });
  if (!has_grown && !exposes_lost_file &&
      (!follows_backtrace || !is_exposed(get_source_location(resolution).parent, placement.parent,
                                         resolution.summary->uid, !is_location_uncertain))) {
    return std::nullopt;
  }
  const cephfs::Inode inode = read_dentry(resolution.source).store.inode;
  if (inode.mode == clear_group_and_other_bits(inode.mode)) return std::nullopt;
  const Ownership ownership{inode.uid, inode.gid, clear_group_and_other_bits(inode.mode) & ALLPERMS};
  std::vector<FindingNote>& notes = placement.link.findings.notes;
  if (conditional_note != nullptr) {
    const auto position = std::ranges::upper_bound(notes, Finding::kInodeReused, {}, &FindingNote::finding);
    notes.insert(position, *conditional_note);
  }
  for (FindingNote& note : notes) {
    if (note.finding != Finding::kInodeReused && !reports_uncertain_move(note, resolution)) continue;
    note.detail +=
        describe_restriction(has_grown ? "it has grown" : "more users can reach that directory", inode.mode);
  }
  return SetAttributes{dentry->name, ownership};
}

void apply_restriction(const Resolution& resolution, std::span<const LinkDecision> decisions,
                       DentryReader read_dentry, Placement& placement) {
  const auto decision = absl::c_find_if(decisions, is_restriction);
  std::optional<PutPrimary>& head = placement.link.dentry;
  if (decision == decisions.end() || !head || !resolution.summary || resolution.file_type == DT_LNK ||
      placement.lost_reason) {
    return;
  }
  cephfs::Dentry dentry = read_dentry(head->source);
  const uint32_t mode = dentry.store.inode.mode;
  if (mode == clear_group_and_other_bits(mode)) return;
  preserve_earlier_snapshots(resolution, placement.parent, *head, dentry);
  dentry.store.inode.mode = clear_group_and_other_bits(mode);
  head->source = {.encoded_dentry = cephfs::encode_dentry(dentry)};
  for (FindingNote& note : placement.link.findings.notes) {
    if (note.finding != decision->note.finding) continue;
    if (note.detail.empty()) note.detail = "it has left this name";
    note.detail += describe_restriction("its data may be private", mode);
  }
}

bool restrict_snapshot_copies(const Resolution& resolution, ExposurePredicate is_exposed,
                              DentryReader read_dentry, Placement& placement, SnapshotViews& views) {
  if (resolution.file_type == DT_LNK || !resolution.summary || !resolution.location ||
      cephfs::is_stray_directory(resolution.location->parent)) {
    return true;
  }
  const auto read_source = [&](const DentrySource& source) {
    cephfs::Dentry dentry = read_dentry(source);
    evidence::repair_snapshot_fields(dentry.store);
    return dentry;
  };
  std::map<EntryLocation, std::vector<Restriction>> restrictions;
  for (auto& [parent, dentry] : views.dentries) {
    SnapshotCopy& copy = *dentry.copy;
    const EntryLocation location{parent, dentry.name};
    const std::optional<DentrySource> source = find_former_dentry(location, copy, resolution, placement);
    if (!source || !is_exposed(resolution.location->parent, parent, resolution.summary->uid, false)) continue;
    cephfs::Dentry former =
        source->address || !source->encoded_dentry.empty() ? read_source(*source) : cephfs::Dentry{};
    evidence::SnapRange range = copy.version.range;
    if (!copy.is_remote) {
      restrict_inode(range, former.store.inode, restrictions[location]);
      copy.source = {.encoded_dentry = cephfs::encode_dentry(former)};
      continue;
    }
    // An old_inode of the former dentry shows that it outlasted those snapshots.
    if (!former.store.old_inodes.empty())
      range.first = std::max(range.first, former.store.old_inodes.rbegin()->first + 1);
    if (range.first > range.last) continue;
    std::optional<PutPrimary>& head = placement.link.dentry;
    if (!head) return false;
    if (!head->snapshots) head->snapshots.emplace();
    cephfs::Dentry head_source = read_source(head->source);
    restrict_old_inodes(range, head_source, *head->snapshots, restrictions[location]);
    head->source = {.encoded_dentry = cephfs::encode_dentry(head_source)};
  }
  for (const auto& [location, location_restrictions] : restrictions)
    report_restrictions(location, location_restrictions, views);
  return true;
}

}  // namespace nsrebuild::rules
