// Finds the directories of which one rank's journal has every entry, so that an absent dirfrag is no loss.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <span>

#include "scan/lump_summary.h"

namespace nsrebuild::scan {

class UnstoredDirectories {
 public:
  // Call it for every event, in journal order.
  void add_event(const cephfs::JournalEvent& event, const LumpSummary& lumps);
  const absl::btree_set<cephfs::InodeNumber>& get_directories() const { return complete_; }
  // Returns the directories from `base` down to `bounds`, as far as the events so far have linked them.
  std::vector<cephfs::InodeNumber> list_subtree(cephfs::DirfragId base,
                                                std::span<const cephfs::DirfragId> bounds) const;

 private:
  void link_directory(cephfs::InodeNumber directory, cephfs::DirfragId parent, std::string_view name);

  absl::btree_set<cephfs::InodeNumber> complete_;
  absl::btree_map<cephfs::DirfragId, std::vector<cephfs::InodeNumber>> importing_directories_;  // By base.
  absl::flat_hash_map<cephfs::InodeNumber, uint8_t> dir_hashes_;
  // The last journaled dentry of each directory, in both directions. Its frag is as narrow as is known, since
  // the parent may be split later.
  absl::flat_hash_map<cephfs::InodeNumber, cephfs::InodeNumber> parents_;
  absl::btree_map<std::pair<cephfs::InodeNumber, cephfs::InodeNumber>, cephfs::Frag> children_;
};

}  // namespace nsrebuild::scan
