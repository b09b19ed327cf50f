// What the evidence and the resolutions of inodes say about one name in one directory.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "rules/location/names.h"

namespace nsrebuild::rules {

// The stored dentry in `frag` does not compete for the name.
struct ObsoleteDentry {
  cephfs::Frag frag;
  bool is_corrupt = false;
  InodeNumber inode = 0;  // 0 if it is corrupt.
  NSREBUILD_FIELDS(frag, is_corrupt, inode)
};
// A stored or journaled primary dentry whose inode is now elsewhere. Only if a journal is incomplete.
struct FormerDentry {
  uint64_t version = 0;
  NSREBUILD_FIELDS(version)
};
// A name that an inode has left, and that no dirfrag stores: see list_former_locations.
struct JournaledSource {
  InodeNumber inode = 0;
  uint64_t version = 0;
  NSREBUILD_FIELDS(inode, version)
};
// The backtrace of a regular file has this name, and no record of the metadata pool links the file here.
struct UnconfirmedBacktrace {
  InodeNumber inode = 0;
  uint32_t uid = 0;
  bool gains_data = false;  // Its repaired size or layout covers bytes that the recorded ones do not.
  NSREBUILD_FIELDS(inode, uid, gains_data)
};
// evidence::PeerRename::destination_mtime of a candidate's rename.
struct MtimeBeforeRename {
  cephfs::Time mtime;
  NSREBUILD_FIELDS(mtime)
};
// The inode has a LinkDecision::kPurged.
struct PurgedFile {
  InodeNumber inode = 0;
  NSREBUILD_FIELDS(inode)
};
struct InspectFragments {
  NSREBUILD_FIELDS()
};
// Some or all of the entries belong to a directory that gets a new number: see DisplacedInode.
struct Renumbering {
  InodeNumber new_number = 0;
  std::optional<evidence::StoredPrimary> later_directory;
  uint32_t index = 0;
  NSREBUILD_FIELDS(new_number, later_directory, index)
};
// A stored dentry that resolve_name_conflicts has listed.
struct ListedEntry {
  cephfs::Frag frag;
  uint64_t fnode_version = 0;  // get_committed_version()
  cephfs::SnapId last = 0;
  std::optional<std::string> value;  // Set unless the dentry can stay in `frag`.
  NSREBUILD_FIELDS(frag, fnode_version, last, value)
};
struct NameRecord {
  std::string name;
  std::variant<ListedEntry, ObsoleteDentry, Candidate, evidence::JournalNull, evidence::JournalSnapshotDentry,
               InspectFragments, Renumbering, FormerDentry, UnconfirmedBacktrace, MtimeBeforeRename,
               JournaledSource, PurgedFile>
      value;
  NSREBUILD_FIELDS(name, value)
};

}  // namespace nsrebuild::rules
