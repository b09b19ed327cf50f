// The rules for snapshots that need only one inode's evidence.
#pragma once

#include "evidence/inode_evidence.h"
#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

// A remote dentry does not record the size of its file.
bool may_have_data(const evidence::SnapshotReference& reference);

// Whether an inode that is absent from the head still needs a decision about snapshots.
bool may_affect_snapshots(const InodeEvidence& evidence);

// Whether the inode has or had snapshot dentries or old_inodes, of which resolve_intact_file would keep
// nothing. `resolution` has a summary.
bool may_have_snapshot_dentries(const Resolution& resolution);

// Sets resolution.snapshots. The other members of `resolution` are set.
void resolve_snapshot_state(const InodeEvidence& evidence, const Settings& settings, Resolution& resolution);

// Returns nothing for an undamaged directory that has exactly the snapshots of its winning parent.
std::optional<RealmRecord> make_realm_record(const SnapshotHistory& history, const InodeEvidence& evidence,
                                             const Resolution& resolution);

// The highest `first` of the head dentries that may stay in the tree.
SnapId find_highest_first(const Resolution& resolution);

// The remote snapshot dentries of a file, limited to the ids that follow its last old_inode and precede the
// `first` of its primary dentry. Those snapshots read the head attributes, and the MDS never copies these for
// them. A rename's journal event has the file that it replaces in this state.
std::vector<evidence::SnapshotReference> list_uncopied_references(const Resolution& resolution);

// Whether the inode is a retained stray that the MDS may truncate or purge, without copy-on-write.
bool awaits_stray_truncation(const Resolution& resolution);

// The location of resolution.source. `resolution` has a summary.
EntryLocation get_source_location(const Resolution& resolution);

// The locations that the inode has left and that may need a snapshot dentry, each with its last version
// there. A later journaled dentry of that name ends it. Stored dentries are dated by their fnodes instead.
std::map<EntryLocation, uint64_t> list_former_locations(const Resolution& resolution);

// The layout and the symlink target that snapshots see. Only clones have those of a purged file.
FileState get_snapshot_file_state(const Resolution& resolution);

}  // namespace nsrebuild::rules
