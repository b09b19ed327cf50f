// Changes to the entries of one directory. For one key they apply in the order of their declaration.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "merge/resolution.h"

namespace nsrebuild::merge {

struct RemoveEntry {
  cephfs::Frag frag;
  std::string omap_key;
  Usage usage;            // What the scan counted for it.
  bool is_repair = true;  // False if only statistics or a version change.
  NSREBUILD_FIELDS(frag, omap_key, usage, is_repair)
};

struct PutPrimary {
  std::string name;
  InodeNumber inode = 0;
  uint8_t file_type = 0;
  Usage usage;  // For a directory, the statistics that its source has; UpdateStatistics corrects them.
  bool is_repair = true;
  DentrySource source;
  uint64_t version = 0;
  int32_t link_count = 1;
  bool is_renamed = false;                      // The name differs from that of the source.
  cephfs::SnapId first = cephfs::kFirstSnapId;  // Used if there is no source, or its `first` is invalid.
  std::optional<FileState> file;
  uint8_t dir_hash = 0;
  std::optional<CompactLayout> directory_layout;
  std::vector<cephfs::SnapInfo> restored_snapshots;
  NSREBUILD_FIELDS(name, inode, file_type, usage, is_repair, source, version, link_count, is_renamed, first,
                   file, dir_hash, directory_layout, restored_snapshots)
};

struct PutRemote {
  std::string name;
  InodeNumber inode = 0;
  uint8_t file_type = 0;
  uint64_t version = 0;
  DentrySource source;
  NSREBUILD_FIELDS(name, inode, file_type, version, source)
};

struct PutSnapshotDentry {
  std::string name;
  cephfs::SnapId last = 0;
  std::string encoded_dentry;
  NSREBUILD_FIELDS(name, last, encoded_dentry)
};

struct SetOwnership {
  std::string name;
  Ownership ownership;
  NSREBUILD_FIELDS(name, ownership)
};

// The repaired statistics and fragtree of the subdirectory `name`.
struct UpdateStatistics {
  std::string name;
  Usage usage;  // Its direct entry counts and its recursive totals.
  cephfs::Time newest_fragment_mtime;
  cephfs::FragTree frag_tree;
  NSREBUILD_FIELDS(name, usage, newest_fragment_mtime, frag_tree)
};

}  // namespace nsrebuild::merge
