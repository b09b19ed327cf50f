#include "rules/journal_divergence.h"

#include <absl/algorithm/container.h>

#include "evidence/plausibility.h"

namespace nsrebuild::rules {

bool has_later_lower_version(const StoredDirfragHeader& stored, StoredDentryReader read_dentries,
                             const JournaledDirfrag& journaled, cephfs::Time last_stamp) {
  const cephfs::Time bound = std::max(last_stamp, journaled.rctime);
  if (!stored.fnode || stored.fnode->rstat.ctime <= bound || stored.object_mtime <= last_stamp) return false;
  if (stored.fnode->version < journaled.fnode_version) return true;
  return absl::c_any_of(read_dentries(), [&](const auto& entry) {
    cephfs::Dentry dentry;
    const cephfs::Inode& inode = dentry.store.inode;
    // cephfs-data-scan restarts the version of an inode that it injects, and leaves it without a btime.
    return evidence::try_decode_dentry(entry.second, cephfs::kHeadSnapId, dentry) && dentry.is_primary() &&
           inode.btime != cephfs::Time{} && inode.ctime > bound &&
           inode.version < journaled.dentry_versions.at(entry.first);
  });
}

}  // namespace nsrebuild::rules
