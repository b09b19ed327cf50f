// The attribute rule: the newest copy of an inode wins.
#pragma once

#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

struct AttributeChoice {
  const InodeSummary* summary = nullptr;            // Null if no attributes survive.
  const evidence::StoredPrimary* stored = nullptr;  // Null if `summary` is that of evidence.journal_primary.
};

// On equal versions a stored dentry wins, since that needs no change.
AttributeChoice choose_attributes(const InodeEvidence& evidence);
// Returns the dentry that choose_attributes chooses. There must be one.
DentrySource get_attribute_source(const InodeEvidence& evidence);

// If the version of `stored` exceeds that of its own fnode, either it is damaged or the fnode is outdated.
// Returns the other copies of the inode that such a version overrules.
std::vector<DentrySource> list_overruled_copies(const evidence::StoredPrimary& stored,
                                                const InodeEvidence& evidence);

// Lowers the version of `stored`, whose decoded form is `inode`, unless it has later changes than `copy`.
void correct_damaged_version(const cephfs::Inode& inode, const cephfs::Inode& copy,
                             evidence::StoredPrimary& stored, InodeEvidence& evidence);

// Only an inode's authoritative rank copies it for snapshots, so a replica lacks the old_inodes that were
// added since its replication. A replica is the newest copy only if entries of that rank's journal are lost.
// Returns the older copy that has later old_inodes than the newest one, if any.
std::optional<DentrySource> find_old_inode_source(const InodeEvidence& evidence, const Settings& settings);

// Gives evidence.journal_primary the old_inodes of `source`, which find_old_inode_source has chosen.
void adopt_old_inodes(const cephfs::Dentry& source, InodeEvidence& evidence);

// Returns the own backtrace with the highest version for which `is_candidate` holds, or null.
template <class Predicate>
const evidence::OwnBacktrace* find_newest_backtrace(const InodeEvidence& evidence, Predicate is_candidate) {
  const evidence::OwnBacktrace* newest = nullptr;
  for (const evidence::OwnBacktrace& backtrace : evidence.backtraces) {
    if (is_candidate(backtrace) && (newest == nullptr || backtrace.version > newest->version)) {
      newest = &backtrace;
    }
  }
  return newest;
}

}  // namespace nsrebuild::rules
