#include "planner/moved_file_access.h"

#include <absl/algorithm/container.h>

#include <array>
#include <functional>

#include "planner/dirfrag_reader.h"
#include "rules/location/shared_numbers.h"
#include "rules/moved_inode_access.h"

namespace nsrebuild::planner {
namespace {

// Returns `directory` and its ancestors. The rows may still have a cycle.
rules::Ownerships collect_ownerships(const Ancestry& ancestry, InodeNumber directory) {
  rules::Ownerships ownerships;
  while (!ownerships.contains(directory)) {
    const DirectoryRow* row = ancestry.find_row(directory);
    if (row == nullptr) break;
    ownerships[directory] = row->has_lost_attributes ? std::nullopt : row->ownership;
    directory = row->link.parent;
  }
  return ownerships;
}

}  // namespace

bool MovedInodeRestrictor::exposes_inode(InodeNumber source, InodeNumber target, uint32_t inode_uid,
                                         bool may_share_number) {
  if (!ancestry_) ancestry_.emplace(context_, context_.get_memory_budget() / 8);
  ancestry_->load_ancestors(std::array{get_inode_key(source), get_inode_key(target)});
  return rules::exposes_inode(collect_ownerships(*ancestry_, source), collect_ownerships(*ancestry_, target),
                              target, inode_uid, may_share_number);
}

void MovedInodeRestrictor::extract_conditional_note(InodeNumber inode,
                                                    std::vector<rules::LinkDecision>& decisions) {
  const auto decision = absl::c_find_if(decisions, rules::is_conditional_note);
  if (decision == decisions.end()) return;
  conditional_notes_[inode] = std::move(decision->note);
  decisions.erase(decision);
}

void MovedInodeRestrictor::restrict_mode(const rules::Resolution& resolution,
                                         std::span<const rules::LinkDecision> decisions,
                                         rules::Placement& placement) {
  const auto note = conditional_notes_.extract(resolution.inode);
  const std::optional<rules::SetAttributes> change = rules::restrict_moved_mode(
      resolution, decisions, note ? &note.mapped() : nullptr, emitter_.get_settings(),
      std::bind_front(&MovedInodeRestrictor::exposes_inode, this),
      make_dentry_reader(context_.get_store(), emitter_.get_settings().metadata_pool, resolution.inode),
      placement);
  if (change) emitter_.emit_entry_change(placement.parent, *change);
  rules::apply_restriction(
      resolution, decisions,
      make_dentry_reader(context_.get_store(), emitter_.get_settings().metadata_pool, resolution.inode),
      placement);
}

bool MovedInodeRestrictor::restrict_snapshot_copies(const rules::Resolution& resolution,
                                                    rules::Placement& placement,
                                                    rules::SnapshotViews& views) {
  return rules::restrict_snapshot_copies(
      resolution, std::bind_front(&MovedInodeRestrictor::exposes_inode, this),
      make_dentry_reader(context_.get_store(), emitter_.get_settings().metadata_pool, resolution.inode),
      placement, views);
}

}  // namespace nsrebuild::planner
