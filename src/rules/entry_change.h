// Changes to the entries of one directory. For one key they apply in the order of their declaration.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "rules/resolution.h"

namespace nsrebuild::rules {

struct RemoveEntry {
  cephfs::Frag frag;
  std::string omap_key;
  evidence::Usage usage;  // What the scan counted for it.
  bool is_repair = true;  // False if only statistics or a version change.
  NSREBUILD_FIELDS(frag, omap_key, usage, is_repair)
};

// The attributes that the snapshots in `range` see: those of a source dentry, with these changes.
struct OldInodeEdit {
  SnapRange range;
  std::optional<FileState> file;
  bool resets_ownership = false;  // The source is newer, so its owner and mode may grant too much.
  NSREBUILD_FIELDS(range, file, resets_ownership)
  bool operator==(const OldInodeEdit&) const = default;
};

// The copy-on-write and the snap realm bookkeeping that go with a change to a primary head dentry.
struct SnapshotEdit {
  SnapId first = 0;  // 0 keeps it.
  bool is_first_inferred = false;
  std::vector<OldInodeEdit> old_inodes;
  SnapId oldest_snap_id = cephfs::kHeadSnapId;
  // If set, the inode's realm has these snapshots, and gets only later ones from its parent.
  std::optional<SnapIds> realm_snap_ids;
  bool joins_global_realm = false;
  SnapIds removed_snapshots;
  SnapId last_snap_id = 1;  // SnapshotHistory::last_snap_id
  NSREBUILD_FIELDS(first, is_first_inferred, old_inodes, oldest_snap_id, realm_snap_ids, joins_global_realm,
                   removed_snapshots, last_snap_id)
  bool operator==(const SnapshotEdit&) const = default;
};

struct PutPrimary {
  std::string name;
  InodeNumber inode = 0;
  uint8_t file_type = 0;
  evidence::Usage
      usage;  // For a directory, the statistics that its source has; UpdateStatistics corrects them.
  bool is_repair = true;
  DentrySource source;
  uint64_t version = 0;
  int32_t link_count = 1;
  bool is_renamed = false;                      // The name differs from that of the source.
  cephfs::SnapId first = cephfs::kFirstSnapId;  // Used if there is no source, or its `first` is invalid.
  std::optional<FileState> file;
  uint8_t dir_hash = 0;
  std::optional<evidence::CompactLayout> directory_layout;
  std::vector<cephfs::SnapInfo> restored_snapshots;
  std::optional<SnapshotEdit> snapshots;
  DentrySource replaced_link;  // The inode's own hard link of this name, which has its alternate name.
  NSREBUILD_FIELDS(name, inode, file_type, usage, is_repair, source, version, link_count, is_renamed, first,
                   file, dir_hash, directory_layout, restored_snapshots, snapshots, replaced_link)
};

struct PutRemote {
  std::string name;
  InodeNumber inode = 0;
  uint8_t file_type = 0;
  uint64_t version = 0;
  DentrySource source;
  bool resets_first = false;
  NSREBUILD_FIELDS(name, inode, file_type, version, source, resets_first)
};

// A snapshot dentry that no MDS wrote.
struct SnapshotCopy {
  InodeNumber inode = 0;
  uint8_t file_type = 0;
  bool is_remote = false;
  bool is_inferred = false;  // It comes from a backtrace rather than from a head dentry of its name.
  bool is_renamed = false;   // The name differs from that of the source.
  DentrySource source;
  OldInodeEdit version;
  NSREBUILD_FIELDS(inode, file_type, is_remote, is_inferred, is_renamed, source, version)
};

struct PutSnapshotDentry {
  std::string name;
  cephfs::SnapId last = 0;
  std::string encoded_dentry;  // Empty if `copy` is set.
  std::optional<SnapshotCopy> copy;
  NSREBUILD_FIELDS(name, last, encoded_dentry, copy)
};

// Inferred attributes of an inode that has lost its own.
struct SetAttributes {
  std::string name;
  std::optional<evidence::Ownership> ownership;
  std::optional<evidence::CompactLayout> layout;
  NSREBUILD_FIELDS(name, ownership, layout)
};

// The repaired statistics and fragtree of the subdirectory `name`.
struct UpdateStatistics {
  std::string name;
  evidence::Usage usage;  // Its direct entry counts and its recursive totals.
  cephfs::Time newest_fragment_mtime;
  cephfs::FragTree frag_tree;
  SnapId last_snap_id = 0;  // The snapshots up to this id keep the directory's recorded times.
  NSREBUILD_FIELDS(name, usage, newest_fragment_mtime, frag_tree, last_snap_id)
};

}  // namespace nsrebuild::rules
