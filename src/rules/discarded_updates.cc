#include "rules/discarded_updates.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "evidence/plausibility.h"
#include "rules/attributes.h"
#include "rules/dentry_builder.h"

namespace nsrebuild::rules {
namespace {

std::string format_ownership(const cephfs::Inode& inode) {
  return fmt::format("{}:{} {:04o}", inode.uid, inode.gid, inode.mode & ALLPERMS);
}

cephfs::XattrMap get_acls(cephfs::XattrMap xattrs) {
  std::erase_if(xattrs, [](const auto& xattr) { return !xattr.first.starts_with("system.posix_acl_"); });
  return xattrs;
}

// Returns an ownership that grants no user more than `stored` or `journaled` does.
evidence::Ownership intersect_access(const cephfs::InodeStore& stored, const cephfs::InodeStore& journaled) {
  const cephfs::Inode& inode = journaled.inode;
  // The sticky bit restricts.
  const uint32_t permissions =
      (stored.inode.mode & inode.mode & ALLPERMS) | ((stored.inode.mode | inode.mode) & S_ISVTX);
  evidence::Ownership result{inode.uid, inode.gid, permissions};
  if (stored.inode.uid != inode.uid) {
    result.uid = 0;
    result.permissions &= ~S_ISUID;
  }
  const bool changes_group = stored.inode.gid != inode.gid;
  if (changes_group) {
    // A member of either group is one of the other users in the other history.
    const uint32_t common_bits = permissions & (permissions >> 3) & S_IRWXO;
    result.gid = 0;
    result.permissions =
        (result.permissions & ~(S_ISGID | S_IRWXG | S_IRWXO)) | common_bits << 3 | common_bits;
  }
  // Without group bits, a client ignores the ACL.
  const cephfs::XattrMap acls = get_acls(journaled.xattrs);
  if (acls != get_acls(stored.xattrs) || (changes_group && !acls.empty()))
    result.permissions &= ~(S_IRWXG | S_IRWXO);
  return result;
}

// Restricts a snapshot's copy of the inode, and returns the change as text, or nothing if there is none.
std::string restrict_snapshot_inode(const cephfs::InodeStore& stored, SnapId last,
                                    const cephfs::XattrMap& xattrs, cephfs::Inode& inode) {
  const std::string journaled_ownership = format_ownership(inode);
  apply_ownership(intersect_access(stored, {.inode = inode, .xattrs = xattrs}), inode);
  if (format_ownership(inode) == journaled_ownership) return {};
  return fmt::format("{} is restricted to {} up to snapshot {}", journaled_ownership, format_ownership(inode),
                     last);
}

// Restricts the old_inodes that `stored` lacks, and returns the changes as text.
std::vector<std::string> restrict_old_inodes(const cephfs::InodeStore& stored,
                                             cephfs::InodeStore& journaled) {
  std::vector<std::string> changes;
  const SnapId last_stored_id = stored.old_inodes.empty() ? 0 : stored.old_inodes.rbegin()->first;
  for (auto& [last, old_inode] : journaled.old_inodes) {
    if (last <= last_stored_id) continue;
    if (std::string change = restrict_snapshot_inode(stored, last, old_inode.xattrs, old_inode.inode);
        !change.empty())
      changes.push_back(std::move(change));
  }
  return changes;
}

}  // namespace

std::string restrict_discarded_snapshot_dentry(const std::string& stored_head,
                                               evidence::JournalSnapshotDentry& journaled) {
  cephfs::Dentry stored;
  cephfs::Dentry dentry = cephfs::decode_dentry(journaled.encoded_dentry);
  if (!evidence::try_decode_dentry(stored_head, cephfs::kHeadSnapId, stored) || !stored.is_primary() ||
      !dentry.is_primary() || stored.get_inode_number() != dentry.get_inode_number() ||
      stored.first > journaled.last) {
    return {};
  }
  std::string change =
      restrict_snapshot_inode(stored.store, journaled.last, dentry.store.xattrs, dentry.store.inode);
  if (!change.empty()) journaled.encoded_dentry = cephfs::encode_dentry(dentry);
  return change;
}

bool has_journaled_update(const evidence::InodeEvidence& evidence, const Resolution& resolution) {
  return evidence.journal_primary && !evidence.stored_primaries.empty() && !evidence.reuse &&
         !resolution.is_unlinked_everywhere && choose_attributes(evidence).stored == nullptr;
}

void restrict_discarded_update(const evidence::InodeEvidence& evidence, DentryReader read_dentry,
                               Resolution& resolution) {
  const auto newest = absl::c_max_element(evidence.stored_primaries, [](const auto& left, const auto& right) {
    return left.summary.version < right.summary.version;
  });
  const cephfs::InodeStore stored = read_dentry({newest->address}).store;
  cephfs::Dentry dentry = cephfs::decode_dentry(evidence.journal_primary->encoded_dentry);
  cephfs::InodeStore& journaled = dentry.store;
  const std::string stored_ownership = format_ownership(stored.inode);
  const std::string journaled_ownership = format_ownership(journaled.inode);
  const bool changes_acl = get_acls(stored.xattrs) != get_acls(journaled.xattrs);
  // The defaults of cephfs-data-scan are no evidence of an owner or a mode.
  const bool has_stored_access = (newest->summary.flags & evidence::InodeSummary::kInjected) == 0;
  std::vector<std::string> changes;
  if (has_stored_access) changes = restrict_old_inodes(stored, journaled);
  if (stored_ownership == journaled_ownership && !changes_acl && changes.empty()) return;
  std::string detail =
      fmt::format("{} -> {}{}", stored_ownership, journaled_ownership, changes_acl ? " and another ACL" : "");
  if (has_stored_access) {
    // The source dentry changes, so the snapshots that read the head attributes are restricted too.
    apply_ownership(intersect_access(stored, journaled), journaled.inode);
    resolution.source.encoded_dentry = cephfs::encode_dentry(dentry);
    evidence::InodeSummary& summary = resolution.summary.value();
    summary.uid = journaled.inode.uid;
    if (summary.directory)
      summary.directory->ownership = evidence::summarize_inode(dentry).directory->ownership;
  }
  if (const std::string planned_ownership = format_ownership(journaled.inode);
      planned_ownership != journaled_ownership) {
    detail += ", restricted to " + planned_ownership;
  }
  for (const std::string& change : changes) detail += "; " + change;
  resolution.findings.push_back({audit::Finding::kAttributesUncertain, std::move(detail)});
}

}  // namespace nsrebuild::rules
