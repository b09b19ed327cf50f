#include "restore/job_losses.h"

#include <dirent.h>

#include <filesystem>

#include "evidence/inode_key.h"
#include "plan/plan.h"

namespace nsrebuild::restore {

using audit::Finding;

std::vector<Finding> JobLosses::list_relevant_findings() {
  return {Finding::kAttributesLost, Finding::kOwnerInferred, Finding::kLinkPromoted, Finding::kInodeReused};
}

void JobLosses::add_record(const rules::AuditRecord& record, Origin origin) {
  // The others are in a stray directory or in a snapshot, where nothing can be changed.
  if (!record.path.starts_with('/') || record.path.find("/.snap/") != std::string::npos) return;
  LostInode& lost = inodes_[record.inode];
  const bool is_loss = record.finding == Finding::kAttributesLost;
  const std::optional<evidence::Ownership>& likely = record.likely_ownership;
  if (likely &&
      (record.finding == Finding::kOwnerInferred || (is_loss && origin == kOwnJobWithAppliedHints))) {
    lost.planner_guess = likely;
    lost.may_be_revoked = origin == kReplacedJob;
  }
  lost.is_link_promoted |= record.finding == Finding::kLinkPromoted;
  if (record.finding == Finding::kInodeReused) lost.exclude(Reason::kInodeReused);
  if (!is_loss) return;
  lost.inode = record.inode;
  lost.file_type = DTTOIF(record.file_type);
  lost.path = record.path;
  if (likely) lost.hint = likely;
  if (record.winner)
    children_by_parent_key_[evidence::get_inode_key(record.winner->parent)].push_back(lost.inode);
}

void JobLosses::add_ancestors(engine::DatasetReader& plan) {
  std::vector<uint64_t> keys;
  keys.reserve(children_by_parent_key_.size());
  for (const auto& [key, children] : children_by_parent_key_) keys.push_back(key);
  plan.open_table(plan::kPlannedDirectoriesDataset)
      ->lookup_records(keys, [&](uint64_t key, plan::PlannedDirectory&& parent) {
        parent.ancestors.insert(parent.ancestors.begin(), parent.inode);
        const auto ancestors = std::make_shared<const std::vector<uint64_t>>(std::move(parent.ancestors));
        for (const uint64_t child : children_by_parent_key_.at(key)) {
          LostInode& lost = inodes_.at(child);
          // The winning claim is not the location of an inode in lost+found, or of a promoted link.
          if (!lost.ancestors && std::filesystem::path(lost.path).parent_path() == parent.path)
            lost.ancestors = ancestors;
        }
      });
  for (auto cursor = plan.open_cursor(plan::kInodeContextsDataset, {}); cursor->is_valid();
       cursor->advance()) {
    const auto context = cursor->get_record();
    // The plans come newest first, and a later one has the modes that users have set through the mount.
    for (const auto& [inode, ownership] : context.ancestor_modes) ancestor_modes_[inode] = ownership;
    if (const auto lost = inodes_.find(evidence::get_key_inode(cursor->get_key())); lost != inodes_.end())
      lost->second.had_one_name = lost->second.had_one_name.value_or(context.has_one_name);
  }
}

LostInodes JobLosses::take_inodes() {
  std::erase_if(inodes_, [](const auto& entry) { return entry.second.path.empty(); });
  return std::move(inodes_);
}

}  // namespace nsrebuild::restore
