#include "rules/discarded_updates.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <sys/stat.h>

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

}  // namespace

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
  if (stored_ownership == journaled_ownership && !changes_acl) return;
  std::string detail =
      fmt::format("{} -> {}{}", stored_ownership, journaled_ownership, changes_acl ? " and another ACL" : "");
  // The defaults of cephfs-data-scan are no evidence of an owner or a mode.
  if ((newest->summary.flags & evidence::InodeSummary::kInjected) == 0) {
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
  resolution.findings.push_back({audit::Finding::kAttributesUncertain, std::move(detail)});
}

}  // namespace nsrebuild::rules
