// Reads what the filesystem's objects had before the repair, or after it. Where a job's plan has changed an
// object, users' later work does not affect the result.
#pragma once

#include "backup/format.h"
#include "cephfs/backtrace.h"
#include "restore/incident.h"
#include "restore/lost_inode.h"

namespace nsrebuild::restore {

struct FnodeVersion {
  uint64_t version = 0;          // 0 if there is no dirfrag.
  bool is_after_repair = false;  // An MDS has stored the dirfrag since, so the version was lower.
};

// Returns the highest version of a stored dirfrag to which `name` may belong.
FnodeVersion read_fnode_version(const Incident& incident, const backup::DentryName& name);

// Returns the layout that the plan gives the directory at `name`, as the MDS formats it, or an empty string
// if it gives none. Returns nullopt if the plan does not have that dentry.
std::optional<std::string> read_planned_layout(const Incident& incident, const backup::DentryName& name);

// Passes the backtraces that `inodes` had before the repair. It omits those that the key may not read.
void for_each_prior_backtrace(const Incident& incident, const std::vector<const LostInode*>& inodes,
                              const std::function<void(const LostInode&, const cephfs::Backtrace&)>& consume);

}  // namespace nsrebuild::restore
