// Reads directories from a store, and checks what must hold for any directory that an MDS is to serve.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cephfs/dirfrag.h"
#include "lab/checker/report.h"
#include "store/object_store.h"

namespace nsrebuild::lab {

// A primary dentry.
struct StoredEntry {
  cephfs::InodeNumber parent = 0;
  std::string name;
  cephfs::InodeStore store;
};

// The names of a directory that hash to `range`.
struct DirectoryRange {
  const cephfs::InodeStore* directory = nullptr;
  cephfs::Frag range;
};

// Formats `name` in directory `parent` for a message.
std::string describe_dentry(cephfs::InodeNumber parent, std::string_view name);

class StoredTree {
 public:
  StoredTree(store::ObjectReader& reader, store::PoolId pool, CheckReport& report)
      : reader_(reader), pool_(pool), report_(report) {}

  std::optional<cephfs::InodeStore> read_base_inode(cephfs::InodeNumber inode);

  // Returns the primary dentry of each name in its directory, or nullopt. Reports nothing.
  std::vector<std::optional<cephfs::InodeStore>> lookup_names(
      const std::vector<std::pair<const cephfs::InodeStore*, std::string>>& names);

  // Returns the entries of each range. Checks its dirfrags, and with a directory's first range the statistics
  // of that directory.
  std::vector<std::vector<StoredEntry>> read_ranges(const std::vector<DirectoryRange>& ranges);

  // Reports each of `dirfrags` that has a dentry.
  void require_no_entries(const std::vector<cephfs::DirfragId>& dirfrags);

 private:
  store::ObjectId get_object_id(cephfs::InodeNumber inode, cephfs::Frag frag) const;
  void read_leaf(const DirectoryRange& range, cephfs::Frag leaf, const store::ReadResult& object,
                 std::vector<StoredEntry>& entries);

  store::ObjectReader& reader_;
  store::PoolId pool_;
  CheckReport& report_;
};

}  // namespace nsrebuild::lab
