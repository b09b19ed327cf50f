// The stored lost+found. One shard lists and checks all of it. The others look up the entries of their own
// inodes, because 1,000 listings of the same objects would take longer than the rest of the check.
#pragma once

#include <map>
#include <mutex>

#include "lab/checker/expected_tree.h"
#include "lab/checker/inode_checks.h"

namespace nsrebuild::lab {

constexpr std::string_view kLostAndFoundName = "lost+found";

class LostAndFound {
 public:
  // With `report`, checks the structure, and that no entry is needless.
  LostAndFound(store::ObjectReader& reader, const NamespaceTree& tree, const ExpectedTree& expected,
               const InodeChecker& inode_checker, const cephfs::InodeStore& root, CheckReport* report);

  static std::string format_name(const Node& node, const Placement& placement);
  // Returns null unless `node` is stored under its expected name. Thread-safe.
  const StoredEntry* find_entry(const Node& node, const Placement& placement);

 private:
  store::ObjectReader& reader_;
  const store::PoolId pool_;
  std::vector<cephfs::InodeStore> unlisted_directories_;
  std::mutex mutex_;
  std::map<cephfs::InodeNumber, StoredEntry> entries_;
};

}  // namespace nsrebuild::lab
