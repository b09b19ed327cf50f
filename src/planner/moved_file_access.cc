#include "planner/moved_file_access.h"

#include <absl/algorithm/container.h>

#include <array>
#include <functional>

#include "planner/dirfrag_reader.h"
#include "rules/location/shared_numbers.h"
#include "rules/moved_inode_access.h"

namespace nsrebuild::planner {

const cephfs::InodeStore& MovedInodeRestrictor::read_directory(InodeNumber directory) {
  constexpr size_t kMaxCachedDirectoryCount = 256;
  if (const auto found = directories_.find(directory); found != directories_.end()) return found->second;
  if (directories_.size() == kMaxCachedDirectoryCount) directories_.clear();
  if (!resolutions_) resolutions_ = context_.open_table(kResolutionsDataset);
  rules::DentrySource source;
  resolutions_->lookup_records(
      std::array{get_inode_key(directory)},
      [&](uint64_t, rules::Resolution&& resolution) { source = std::move(resolution.source); });
  return directories_[directory] =
             read_dentry_source(context_.get_store(), emitter_.get_settings().metadata_pool, directory,
                                source)
                 .store;
}

rules::Ownerships MovedInodeRestrictor::collect_ownerships(InodeNumber directory, bool includes_snapshots) {
  rules::Ownerships ownerships;
  for (const auto& [inode, row] : ancestry_->list_chain(directory)) {
    if (row == nullptr) break;
    std::vector<rules::DirectoryAccess>& states = ownerships[inode];
    if (row->has_lost_attributes) continue;
    if (row->has_access_records) {
      states = rules::list_directory_access(read_directory(inode), includes_snapshots);
    } else if (row->ownership) {
      states = {{*row->ownership}};
    }
  }
  return ownerships;
}

bool MovedInodeRestrictor::exposes_inode(bool includes_snapshots, InodeNumber source, InodeNumber target,
                                         uint32_t inode_uid, bool may_share_number) {
  if (!ancestry_) ancestry_.emplace(context_, context_.get_memory_budget() / 8, RowSource::kUpperRows);
  ancestry_->load_ancestors(std::array{get_inode_key(source), get_inode_key(target)});
  return rules::exposes_inode(collect_ownerships(source, includes_snapshots),
                              collect_ownerships(target, includes_snapshots), target, inode_uid,
                              may_share_number);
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
      std::bind_front(&MovedInodeRestrictor::exposes_inode, this, false),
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
      resolution, std::bind_front(&MovedInodeRestrictor::exposes_inode, this, true),
      make_dentry_reader(context_.get_store(), emitter_.get_settings().metadata_pool, resolution.inode),
      placement, views);
}

}  // namespace nsrebuild::planner
