// Which journal has the changes of an inode that no dirfrag has stored yet.
//
// Only the authority of a dirfrag changes its entries, and an import journals every unstored one. So a
// complete journal whose last subtrees contain a dirfrag has all of its changes, whatever other ranks have
// lost.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "planner/ancestry.h"

namespace nsrebuild::planner {

// The stage must have scan::kJournalCoverageDataset as a side input.
class JournalAuthority {
 public:
  using RowReader = std::function<DirectoryRow(InodeNumber)>;

  // Without `read_row`, the stage must have kDirectoryRowsDataset as a side input too.
  JournalAuthority(engine::TaskContext& context, const evidence::Settings& settings, RowReader read_row = {});

  // Whether no record of a change to the inode can be missing, because a complete journal covers its dentry.
  bool covers_inode(const rules::Resolution& resolution);
  // Likewise for a hard link's own dentry.
  bool covers_hard_link(const rules::Resolution& resolution, const evidence::Claim& link);
  // Whether `rank` has a complete journal, and is the last authority of the name of `link`.
  bool is_complete_authority(cephfs::Rank rank, const evidence::Claim& link);
  // Loads in one batch the rows that later calls need for links in `directories`. Not for use with
  // `read_row`.
  void prefetch_rows(std::span<const InodeNumber> directories);

 private:
  struct Boundary {
    cephfs::Frag frag;
    cephfs::Rank rank = 0;
    bool is_root = false;  // Of a subtree of `rank`. Otherwise it is, or may be, a bound of one.
  };

  bool covers_link(evidence::Claim link, LinkRecord record);
  void load_rows(std::span<const InodeNumber> directories);
  DirectoryRow read_row(InodeNumber directory);
  std::span<const Boundary> list_boundaries(InodeNumber directory);

  engine::TaskContext& context_;
  const evidence::Settings& settings_;
  RowReader read_row_;
  std::optional<Ancestry> ancestry_;
  std::optional<absl::flat_hash_map<InodeNumber, std::vector<Boundary>>>
      boundaries_;  // Of complete journals.
};

}  // namespace nsrebuild::planner
