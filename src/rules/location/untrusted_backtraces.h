// The rules for backtraces that no MDS of this filesystem may have written.
//
// A client can write any xattr in the default RADOS namespace of a pool that its key allows, and a data pool
// can hold the objects of an earlier filesystem. A rollback of the metadata pool leaves newer backtraces too,
// so a backtrace is distrusted only for its pool, its age or an impossible version.
#pragma once

#include <functional>
#include <span>

#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

// An object whose backtrace has a certain link.
struct BacktraceOrigin {
  int64_t pool = -1;
  uint64_t mtime_ns = 0;
  bool is_written_by_mds =
      false;  // The OSD names a daemon as the last writer, and that write was no truncation.
};

// Only an MDS writes to the metadata pool.
bool is_from_metadata_pool(const Claim& claim, const Settings& settings);

// Returns the old_pools of the inode's newest attributes.
using OldPoolReader = std::function<std::vector<int64_t>()>;
// See rules/location/superseded_links.h.
using SupersededLinkPredicate = std::function<bool(const evidence::OwnBacktrace&)>;
// Whether the records of its directory show that the inode has left the name of a dentry's claim.
using VacatedLinkPredicate = std::function<bool(const Claim&)>;

// Removes from `evidence` the backtraces and claims that its other records disprove.
void discard_untrusted_backtraces(InodeEvidence& evidence, const Settings& settings,
                                  const OldPoolReader& read_old_pools,
                                  const SupersededLinkPredicate& is_superseded,
                                  const VacatedLinkPredicate& is_vacated);

// Whether `claim` is that of a descendant, and would overrule the MDS's own records.
bool overrules_mds_records(const InodeEvidence& evidence, const Claim& claim, const Settings& settings);

// Whether a link with these `origins` may be about `directory`, whose attributes are null if they are lost.
// Whoever can write to `directory_pool`, which is -1 if no pool is trusted, has access to the directory's
// files anyway.
bool is_trusted_link(std::span<const BacktraceOrigin> origins, const InodeSummary* directory,
                     int64_t directory_pool, const Settings& settings);

}  // namespace nsrebuild::rules
