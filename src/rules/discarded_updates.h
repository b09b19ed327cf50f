// Without its header, a journal may consist of entries that a reset has discarded. They apply, since each
// was acknowledged and a lost header does not show a reset, but they widen no access.
#pragma once

#include "evidence/inode_evidence.h"
#include "rules/dentry_reader.h"

namespace nsrebuild::rules {

// Whether the attributes of evidence.journal_primary replace those of a stored dentry.
bool has_journaled_update(const evidence::InodeEvidence& evidence, const Resolution& resolution);

// For such an update from such a journal: if it replaces the stored owner, mode or ACL, keeps only the access
// that both copies grant, and adds kAttributesUncertain.
void restrict_discarded_update(const evidence::InodeEvidence& evidence, DentryReader read_dentry,
                               Resolution& resolution);

// Likewise for a snapshot dentry of such a journal, if `stored_head` serves its snapshots with the same
// inode. Returns the finding's detail, which is empty if nothing changes.
std::string restrict_discarded_snapshot_dentry(const std::string& stored_head,
                                               evidence::JournalSnapshotDentry& journaled);

}  // namespace nsrebuild::rules
