#include "planner/owner_inference.h"

#include <sys/stat.h>

namespace nsrebuild::planner {
namespace {

using evidence::Ownership;

// One task reads the subtree. A larger one stays root's.
constexpr SubtreeReader::Limits kSubtreeLimits{.directory_count = 100'000, .entry_count = 10'000'000};

std::optional<Ownership> restrict_to_owner(std::optional<Ownership> owner, uint8_t file_type) {
  if (owner) owner->permissions = file_type == DT_DIR ? S_IRWXU : S_IRUSR | S_IWUSR;
  return owner;
}

// Returns the owner of an ancestor that nobody else may search, unless another user owns something between
// there and the inode. The group bits are an ACL's mask, so they cover its named users too.
std::optional<Ownership> find_private_owner(std::span<const Ancestor> chain) {
  std::optional<Ownership> owner;
  for (const Ancestor& ancestor : chain) {
    const DirectoryRow* row = ancestor.row;
    if (row == nullptr || row->has_mixed_owners) break;
    if (!row->ownership) continue;
    if (!owner) owner = row->ownership;
    if (owner->uid == 0 || owner->uid != row->ownership->uid) break;
    if (!row->has_lost_attributes && (row->ownership->permissions & (S_IXGRP | S_IXOTH)) == 0) return owner;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Ownership> guess_likely_owner(uint8_t file_type, std::optional<Ownership> entry_owner,
                                            std::span<const Ancestor> chain) {
  for (const Ancestor& ancestor : chain) {
    if (!entry_owner && ancestor.row != nullptr && !cephfs::is_base_inode(ancestor.inode))
      entry_owner = ancestor.row->ownership;
  }
  return restrict_to_owner(entry_owner, file_type);
}

std::optional<Ownership> infer_file_owner(std::span<const Ancestor> chain) {
  return restrict_to_owner(find_private_owner(chain), DT_REG);
}

std::optional<Ownership> infer_directory_owner(InodeNumber directory, std::span<const Ancestor> chain,
                                               SubtreeReader& subtrees) {
  std::optional<Ownership> owner = find_private_owner(chain);
  const bool is_private = owner.has_value();
  const bool has_one_owner =
      subtrees.visit_subtree(directory, kSubtreeLimits, [&](const RepairedEntry& entry) {
        if (!owner) owner = entry.owner;
        // An inode of unknown owner becomes root's, but whoever is given its directory could remove it.
        const bool is_safe = entry.owner ? entry.owner->uid == owner->uid && owner->uid != 0
                                         : is_private || entry.has_parent_attributes;
        return is_safe ? SubtreeReader::Action::kContinue : SubtreeReader::Action::kStop;
      });
  return has_one_owner ? restrict_to_owner(owner, DT_DIR) : std::nullopt;
}

}  // namespace nsrebuild::planner
