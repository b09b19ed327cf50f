#include "planner/path_readers.h"

#include <absl/algorithm/container.h>
#include <absl/container/inlined_vector.h>

namespace nsrebuild::planner {
namespace {

using evidence::Ownership;
// The ownership of each directory, nearest first. Permissions of 0 are unknown ones, and then so is a uid of
// 0.
using Ownerships = absl::InlinedVector<Ownership, 16>;

constexpr uint32_t kGroupListBits = S_IRGRP | S_IXGRP;
constexpr uint32_t kPublicListBits = kGroupListBits | S_IROTH | S_IXOTH;

bool has_bits(const Ownership& directory, uint32_t bits) { return (directory.permissions & bits) == bits; }

bool is_unknown(const Ownership& directory) { return directory.permissions == 0 && directory.uid == 0; }

// Ends with an unknown directory if the path does not reach the root, or is in lost+found.
Ownerships list_ownerships(const Ancestry& ancestry, InodeNumber directory, bool& has_changed_access) {
  Ownerships ownerships;
  // Former links can form a cycle.
  for (const DirectoryRow* row = nullptr;
       ownerships.size() < ancestry.get_row_count() && (row = ancestry.find_row(directory)) != nullptr;) {
    ownerships.push_back(row->ownership.value_or(Ownership{}));
    ownerships.back().permissions &= ~row->acl_denied_bits;
    has_changed_access |= row->has_changed_access;
    if (row->has_lost_attributes) ownerships.back().permissions = 0;
    if (directory == cephfs::kRootInode) return ownerships;
    const bool has_former_link = row->former_link && row->former_link->parent != 0;
    if (!has_former_link && row->revision == DirectoryRow::kPlaced) break;
    directory = has_former_link ? row->former_link->parent : row->link.parent;
  }
  ownerships.emplace_back();
  return ownerships;
}

// Whether the owner of `owned` reaches it through `ancestors`. They are taken to be in its group. With
// `accepts_other_groups`, they are also taken to be in those of the `ancestors` that root owns, except its
// own.
bool is_reachable_by_owner(const Ownership& owned, std::span<const Ownership> ancestors,
                           bool accepts_other_groups) {
  return owned.uid != 0 && absl::c_all_of(ancestors, [&](const Ownership& ancestor) {
           return ancestor.uid == owned.uid ||
                  has_bits(ancestor, ancestor.gid == owned.gid ? S_IXGRP : S_IXOTH) ||
                  (accepts_other_groups && ancestor.uid == 0 && ancestor.gid != 0 &&
                   has_bits(ancestor, S_IXGRP));
         });
}

std::optional<uint32_t> find_user(std::span<const Ownership> ancestors, const EntryOwner& owner,
                                  bool is_public) {
  if (owner.directory && is_reachable_by_owner(*owner.directory, ancestors, true))
    return owner.directory->uid;
  if (is_public && owner.uid.value_or(0) != 0) return owner.uid;
  const auto known = absl::c_find_if_not(ancestors, is_unknown);
  // Another user's entry suggests that the directory was handed over to another group.
  if (known == ancestors.end() || !is_reachable_by_owner(*known, {known + 1, ancestors.end()},
                                                         owner.uid.value_or(known->uid) == known->uid))
    return std::nullopt;
  // Another user may own the unknown directories, unless they are in a private one.
  const bool is_private = std::any_of(known, ancestors.end(), [&](const Ownership& ancestor) {
    return ancestor.uid == known->uid && (ancestor.permissions & (S_IRWXU | S_IXGRP | S_IXOTH)) == S_IRWXU;
  });
  return known == ancestors.begin() || is_private ? std::optional(known->uid) : std::nullopt;
}

std::optional<uint32_t> find_group(std::span<const Ownership> ancestors, const EntryOwner& owner) {
  std::optional<uint32_t> gid;
  for (const Ownership& ancestor : ancestors) {
    if (has_bits(ancestor, kPublicListBits)) continue;
    if (!has_bits(ancestor, kGroupListBits) || gid.value_or(ancestor.gid) != ancestor.gid)
      return std::nullopt;
    gid = ancestor.gid;
  }
  if (!gid) gid = owner.directory.value_or(ancestors.empty() ? Ownership{} : ancestors.front()).gid;
  return gid == 0 ? std::nullopt : gid;
}

}  // namespace

EntryOwner get_entry_owner(const AuditRequest& request) {
  return {request.findings.record.readers.uid, request.child_owner};
}

rules::PathReaders find_path_readers(const Ancestry& ancestry, InodeNumber parent, const EntryOwner& owner,
                                     NameAge age) {
  bool has_changed_access = false;
  const Ownerships ancestors = list_ownerships(ancestry, parent, has_changed_access);
  const bool is_public = absl::c_all_of(
      ancestors, [](const Ownership& ancestor) { return has_bits(ancestor, kPublicListBits); });
  const std::optional<uint32_t> uid = find_user(ancestors, owner, is_public);
  if (age == NameAge::kCurrent || !has_changed_access) return {uid, find_group(ancestors, owner), is_public};
  // The name may date from a time at which fewer users could list the directory.
  return {uid == owner.uid && uid == ancestors.front().uid ? uid : std::nullopt};
}

rules::PathReaders find_directory_readers(const Ancestry& ancestry, InodeNumber directory) {
  if (directory == cephfs::kRootInode) return {.is_public = true};
  const DirectoryRow* row = ancestry.find_row(directory);
  if (row == nullptr) return {};
  return find_path_readers(ancestry, row->former_link.value_or(row->link).parent,
                           {.directory = row->ownership});
}

}  // namespace nsrebuild::planner
