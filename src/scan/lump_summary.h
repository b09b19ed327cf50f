// What the state that spans a whole journal needs of one event's dirlumps and base inodes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cephfs/journal_event.h"

namespace nsrebuild::scan {

struct LumpSummary {
  // See find_changed_versions.
  struct ChangedDirfrag {
    cephfs::DirfragId dirfrag;
    uint64_t first_version = 0;
    uint64_t last_version = 0;
    NSREBUILD_FIELDS(dirfrag, first_version, last_version)
  };
  struct Directory {
    cephfs::InodeNumber inode = 0;
    uint8_t dir_hash = 0;
    std::optional<cephfs::DirfragId> parent;  // Set for a head dentry, like `name`.
    std::string name;
    NSREBUILD_FIELDS(inode, dir_hash, parent, name)
  };

  std::vector<ChangedDirfrag> changed_dirfrags;
  std::vector<Directory> directories;
  std::vector<cephfs::InodeNumber> whole_directories;  // The event has each of their entries.
  bool may_import_dirfrags = false;  // The rank can become the authority of a dirfrag through the event.
  NSREBUILD_FIELDS(changed_dirfrags, directories, whole_directories, may_import_dirfrags)
};

LumpSummary summarize_lumps(const cephfs::JournalEvent& event);

}  // namespace nsrebuild::scan
