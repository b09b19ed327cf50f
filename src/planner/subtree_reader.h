// Reads the entries below a directory as they will be in the repaired tree. It works once fill_lost_found has
// run, in a stage that has kResolutionsDataset and kEntryChangesDataset as side inputs.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "engine/task.h"
#include "planner/records.h"

namespace nsrebuild::planner {

// A primary dentry or a hard link, with the attributes of its inode.
struct RepairedEntry {
  uint8_t file_type = 0;
  bool is_primary = true;
  bool has_parent_attributes = true;         // Whether those of its directory survive.
  std::optional<evidence::Ownership> owner;  // Absent if its attributes are lost.
  cephfs::FileLayout layout;                 // Its pool is negative for a directory that sets none.
  // Its btime, if it has a stored dentry and no rename or other change of attributes followed its last write.
  std::optional<cephfs::Time> unmoved_birth_time;
};

class SubtreeReader {
 public:
  enum class Action : uint8_t { kContinue, kSkipChildren, kStop };
  using Visitor = absl::FunctionRef<Action(const RepairedEntry&)>;

  struct Limits {
    uint64_t directory_count = 0;
    uint64_t entry_count = 0;
  };

  SubtreeReader(engine::TaskContext& context, int64_t metadata_pool);

  // Visits the entries breadth first, in a deterministic order. Returns false if `visit` or `limits` ended
  // the traversal early.
  bool visit_subtree(InodeNumber directory, Limits limits, Visitor visit);
  std::optional<rules::Resolution> find_resolution(InodeNumber inode);

 private:
  struct Traversal {
    Visitor visit;
    uint64_t remaining_entry_count = 0;
    std::deque<InodeNumber> directories;
    bool has_parent_attributes = true;
  };

  // These return false if the traversal must end.
  bool visit_directory(InodeNumber directory, Traversal& traversal);
  bool visit_fragment(const store::ObjectId& object, absl::FunctionRef<bool(const std::string&)> is_removed,
                      Traversal& traversal);
  static bool visit_entry(InodeNumber inode, RepairedEntry entry, Traversal& traversal);

  RepairedEntry describe_inode(InodeNumber inode, bool is_primary);

  store::ObjectReader& reader_;
  int64_t metadata_pool_;
  std::unique_ptr<engine::RecordTable<rules::Resolution>> resolutions_;
  std::unique_ptr<engine::RecordTable<EntryChange>> changes_;
};

}  // namespace nsrebuild::planner
