// The evidence of --infer: the owners and modes in the running filesystem that are neither the repair's
// defaults nor guesses. Thread-safe.
#pragma once

#include <mutex>

#include "restore/lost_inode.h"
#include "restore/parallel_mds.h"
#include "restore/repaired_state.h"

namespace nsrebuild::restore {

struct TreeEntry {
  store::InodeStatus status;  // With the attributes that the inode has after this command.
  bool is_known = false;      // Otherwise its owner, group and permissions mean nothing.

  bool is_directory() const;
};

// An ancestor that only one user can search, and below which that user owns each known ancestor.
struct PrivateDirectory {
  uint64_t inode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
};

class SurvivingTree {
 public:
  enum Action { kContinue, kSkipChildren, kStop };
  enum WalkResult { kComplete, kStopped, kTooLarge };

  SurvivingTree(const LostInodes& inodes, const RepairedState& repaired, const ParallelMds& mds)
      : inodes_(inodes), repaired_(repaired), mds_(mds) {}

  // Cached. One that is deleted, or whose owner or mode a user may have changed since the repair, counts as
  // root's and writable by all.
  TreeEntry get_ancestor(uint64_t inode) const;
  // `ancestors` are those of the repaired tree, so no later rename changes the result.
  std::optional<PrivateDirectory> find_private_directory(const std::vector<uint64_t>& ancestors) const;
  // The permissions of the directory's owning group, also if it has an ACL.
  uint32_t read_group_bits(const TreeEntry& directory) const;
  // Visits the entries of `directory`, and then the others below it. `is_child` is true for the former.
  WalkResult walk_subtree(uint64_t directory,
                          const std::function<Action(const TreeEntry&, bool is_child)>& visit) const;

 private:
  TreeEntry make_entry(const store::InodeStatus& status) const;
  bool is_ownership_unchanged(const store::InodeStatus& status) const;

  const LostInodes& inodes_;
  const RepairedState& repaired_;
  const ParallelMds& mds_;
  mutable std::mutex mutex_;
  mutable std::map<uint64_t, TreeEntry> ancestors_;
};

}  // namespace nsrebuild::restore
