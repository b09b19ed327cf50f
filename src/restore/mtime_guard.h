// A change of an entry sets its directory's mtime back, and CephFS cannot do that on a condition. So the
// entries are compared afterwards, and a directory in which a user has changed one gets the current time.
#pragma once

#include <set>

#include "restore/lost_entry.h"
#include "restore/lost_inode.h"
#include "restore/parallel_mds.h"

namespace nsrebuild::restore {

class MtimeGuard {
 public:
  // Lists the directories in which the planned changes create or replace an entry.
  MtimeGuard(const LostInodes& inodes, const LostEntries& entries, const ParallelMds& mds);

  // Call it after the changes.
  void raise_mtimes(const LostEntries& entries);

 private:
  struct Directory {
    std::set<std::string, std::less<>> changed_names;
    uint64_t digest = 0;  // Of the other entries.
  };

  void add_entries(const LostEntries& entries);
  void for_each_directory(
      const std::function<void(const store::MdsInode&, Directory&, uint64_t digest)>& visit);

  const ParallelMds& mds_;
  std::map<uint64_t, Directory> directories_;
};

}  // namespace nsrebuild::restore
