#include "planner/moved_file_access.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "evidence/snapshot_validation.h"
#include "planner/dirfrag_reader.h"
#include "planner/shared_numbers.h"
#include "rules/snapshots/snapshot_entries.h"
#include "rules/snapshots/snapshot_resolution.h"

namespace nsrebuild::planner {
namespace {

using evidence::Ownership;

// By inode. nullopt if the attributes are lost.
using Ownerships = absl::flat_hash_map<InodeNumber, std::optional<Ownership>>;

// What a source directory with lost attributes may have had.
constexpr Ownership kRootOnly{0, 0, S_IRWXU};

// Returns `directory` and its ancestors. The rows may still have a cycle.
Ownerships collect_ownerships(const Ancestry& ancestry, InodeNumber directory) {
  Ownerships ownerships;
  while (!ownerships.contains(directory)) {
    const DirectoryRow* row = ancestry.find_row(directory);
    if (row == nullptr) break;
    ownerships[directory] = row->has_lost_attributes ? std::nullopt : row->ownership;
    directory = row->link.parent;
  }
  return ownerships;
}

// Whether each user who may search `target` may search `source`, or is one of `entitled_uids`.
bool admits_no_further_user(const Ownership& target, const Ownership& source,
                            std::span<const uint32_t> entitled_uids) {
  if ((target.permissions & S_IXOTH) != 0) return false;
  const bool admits_group = source.gid == target.gid && (source.permissions & S_IXGRP) != 0;
  return (source.uid == target.uid || absl::c_linear_search(entitled_uids, target.uid)) &&
         (admits_group || (target.permissions & S_IXGRP) == 0);
}

// Whether `note` says that the inode may still be at its dentry, although a backtrace moves it.
bool reports_uncertain_move(const rules::FindingNote& note, const rules::Resolution& resolution) {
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

// Adds the former `mode` of the snapshot copies in `ranges` to their finding at `location`.
void report_restriction(const rules::EntryLocation& location, uint32_t mode,
                        const std::vector<evidence::SnapRange>& ranges, rules::SnapshotViews& views) {
  if (ranges.empty()) return;
  for (rules::FindingGroup& group : views.findings) {
    if (group.parent != location.parent || group.name != location.name) continue;
    for (rules::FindingNote& note : group.notes) {
      if (note.finding != Finding::kSnapshotEntryInferred) continue;
      note.detail += fmt::format("{} in snapshots {} to {}",
                                 describe_restriction("fewer users can reach its new directory", mode),
                                 ranges.front().first, ranges.back().last);
    }
  }
}

// Gives the snapshot `copies` of `source` the mode without group and other bits, and returns the ranges that
// change. A remote copy reads an old_inode of `head`. One that `source` has already stays: it shows that the
// dentry outlasted its snapshots.
std::vector<evidence::SnapRange> restrict_copies(std::span<rules::SnapshotCopy* const> copies,
                                                 cephfs::Dentry source,
                                                 std::optional<rules::PutPrimary>& head) {
  cephfs::Dentry restricted = source;
  restricted.store.inode.mode = clear_group_and_other_bits(source.store.inode.mode);
  std::vector<evidence::SnapRange> ranges;
  for (rules::SnapshotCopy* copy : copies) {
    const evidence::SnapRange copy_range = copy->version.range;
    if (!copy->is_remote) {
      copy->source = {.encoded_dentry = cephfs::encode_dentry(restricted)};
      ranges.push_back(copy_range);
      continue;
    }
    if (!head || !head->snapshots) continue;
    for (const rules::OldInodeEdit& version : head->snapshots->old_inodes) {
      const evidence::SnapRange range = version.range;
      if (version.resets_ownership || range.last < copy_range.first || range.first > copy_range.last)
        continue;
      // The edit starts from the old_inode of its range, if the source has one.
      source.store.old_inodes[range.last] = {range.first, restricted.store.inode, source.store.xattrs};
      head->source = {.encoded_dentry = cephfs::encode_dentry(source)};
      ranges.push_back(range);
    }
  }
  return ranges;
}

}  // namespace

bool MovedInodeRestrictor::exposes_inode(InodeNumber source, InodeNumber target, uint32_t inode_uid,
                                         bool may_share_number) {
  if (!ancestry_) ancestry_.emplace(context_, context_.get_memory_budget() / 8);
  ancestry_->load_ancestors(std::array{get_inode_key(source), get_inode_key(target)});
  const Ownerships targets = collect_ownerships(*ancestry_, target);
  const auto directory = targets.find(target);
  if (directory == targets.end()) return false;
  // A directory with lost attributes counts as public, since restore-attributes may open it.
  // With a shared number, the directory's owner has either received the file, or written the lost one.
  const uint32_t directory_uid = may_share_number ? directory->second.value_or(kRootOnly).uid : 0;
  const std::array<uint32_t, 3> entitled_uids = {0, inode_uid, directory_uid};
  return absl::c_any_of(collect_ownerships(*ancestry_, source), [&](const auto& ancestor) {
    const Ownership ownership = ancestor.second.value_or(kRootOnly);
    const bool is_public = (ownership.permissions & S_IXGRP) != 0 && (ownership.permissions & S_IXOTH) != 0;
    return !is_public && !targets.contains(ancestor.first) &&
           absl::c_none_of(targets, [&](const auto& other) {
             return other.second && admits_no_further_user(*other.second, ownership, entitled_uids);
           });
  });
}

void MovedInodeRestrictor::extract_conditional_note(InodeNumber inode,
                                                    std::vector<rules::LinkDecision>& decisions) {
  const auto decision = absl::c_find_if(decisions, is_conditional_note);
  if (decision == decisions.end()) return;
  conditional_notes_[inode] = std::move(decision->note);
  decisions.erase(decision);
}

void MovedInodeRestrictor::restrict_mode(const rules::Resolution& resolution,
                                         std::span<const rules::LinkDecision> decisions,
                                         rules::Placement& placement) {
  const auto is_undecided = [](const rules::LinkDecision& decision) {
    return decision.kind == rules::LinkDecision::kNoted && decision.note.finding == Finding::kInodeReused;
  };
  const bool is_location_uncertain = absl::c_any_of(resolution.findings, [&](const rules::FindingNote& note) {
    return reports_uncertain_move(note, resolution);
  });
  const std::optional<rules::PutPrimary>& dentry = placement.link.dentry;
  const auto conditional_note = conditional_notes_.extract(resolution.inode);
  const bool may_share_number =
      !resolution.is_directory() && (conditional_note || absl::c_any_of(decisions, is_undecided));
  // The mode of a symlink has no effect.
  if ((!is_location_uncertain && !may_share_number) || !dentry || !resolution.summary ||
      resolution.file_type == DT_LNK || (dentry->file && dentry->file->is_root_only) ||
      placement.lost_reason) {
    return;
  }
  const bool has_grown =
      may_share_number && gains_data(resolution) && !emitter_.get_settings().incomplete_journal_ranks.empty();
  const bool follows_backtrace = resolution.is_directory() || placement.parent == resolution.backtrace.parent;
  if (!has_grown &&
      (!follows_backtrace || !exposes_inode(rules::get_source_location(resolution).parent, placement.parent,
                                            resolution.summary->uid, !is_location_uncertain))) {
    return;
  }
  const cephfs::Inode inode = read_dentry_source(context_.get_store(), emitter_.get_settings().metadata_pool,
                                                 resolution.inode, resolution.source)
                                  .store.inode;
  if (inode.mode == clear_group_and_other_bits(inode.mode)) return;
  const Ownership ownership{inode.uid, inode.gid, clear_group_and_other_bits(inode.mode) & ALLPERMS};
  emitter_.emit_entry_change(placement.parent, rules::SetAttributes{dentry->name, ownership});
  std::vector<rules::FindingNote>& notes = placement.link.findings.notes;
  if (conditional_note) {
    const auto position =
        std::ranges::upper_bound(notes, Finding::kInodeReused, {}, &rules::FindingNote::finding);
    notes.insert(position, conditional_note.mapped());
  }
  for (rules::FindingNote& note : notes) {
    if (note.finding != Finding::kInodeReused && !reports_uncertain_move(note, resolution)) continue;
    note.detail +=
        describe_restriction(has_grown ? "it has grown" : "more users can reach that directory", inode.mode);
  }
}

void MovedInodeRestrictor::restrict_snapshot_copies(const rules::Resolution& resolution,
                                                    rules::Placement& placement,
                                                    rules::SnapshotViews& views) {
  if (views.dentries.empty() || resolution.file_type == DT_LNK || !resolution.summary ||
      !resolution.location || cephfs::is_stray_directory(resolution.location->parent)) {
    return;
  }
  const evidence::Settings& settings = emitter_.get_settings();
  const auto restrict_source = [&](const rules::DentrySource& dentry_source,
                                   const rules::EntryLocation& location, bool includes_remote_copies) {
    if (location.parent == resolution.location->parent) return;
    std::vector<rules::SnapshotCopy*> copies;
    for (auto& [parent, dentry] : views.dentries) {
      rules::SnapshotCopy& copy = *dentry.copy;
      if (!copy.is_inferred && (includes_remote_copies || !copy.is_remote) &&
          serialize(copy.source) == serialize(dentry_source)) {
        copies.push_back(&copy);
      }
    }
    if (copies.empty() ||
        !exposes_inode(resolution.location->parent, location.parent, resolution.summary->uid, false)) {
      return;
    }
    cephfs::Dentry source =
        read_dentry_source(context_.get_store(), settings.metadata_pool, resolution.inode, dentry_source);
    const uint32_t mode = source.store.inode.mode;
    if (mode == clear_group_and_other_bits(mode)) return;
    evidence::repair_snapshot_fields(source.store);
    report_restriction(location, mode, restrict_copies(copies, std::move(source), placement.link.dentry),
                       views);
  };
  if (!settings.incomplete_journal_ranks.empty() && resolution.location->source > evidence::Source::kDentry)
    restrict_source(resolution.source, rules::get_source_location(resolution), true);
  // A remote copy of a losing dentry reads the attributes of the winning one.
  for (const rules::StoredLink& link : placement.removed_links) {
    if (link.is_primary && link.address != resolution.source.address)
      restrict_source({.address = link.address}, rules::get_entry_location(link.address), false);
  }
}

}  // namespace nsrebuild::planner
