// Reads the entries below a directory as they will be in the repaired tree. It works once fill_lost_found has
// run, in a stage that has kResolutionsDataset and kEntryChangesDataset as side inputs.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <set>

#include "engine/task.h"
#include "planner/records.h"
#include "tree/dirfrag_reader.h"

namespace nsrebuild::planner {

// A primary dentry or a hard link, with the attributes of its inode.
struct RepairedEntry {
  uint8_t file_type = 0;
  bool is_primary = true;
  bool has_parent_attributes = true;         // Whether those of its directory survive.
  std::optional<evidence::Ownership> owner;  // Absent if its attributes are lost.
  cephfs::FileLayout layout;                 // Its pool is negative for a directory that sets none.
};

class SubtreeReader {
 public:
  enum class Action : uint8_t { kContinue, kSkipChildren, kStop };
  using Visitor = absl::FunctionRef<Action(const RepairedEntry&)>;

  struct Scope {
    uint64_t directory_count = 0;
    uint64_t entry_count = 0;
    bool reads_owners =
        false;  // Otherwise RepairedEntry::owner may be absent, and hard links have no attributes.
  };

  SubtreeReader(engine::TaskContext& context, int64_t metadata_pool);

  // Visits the entries breadth first, in a deterministic order. Returns false if `visit` or the limits of
  // `scope` ended the traversal early. Most traversals end soon, so the batches of its reads start small and
  // double.
  bool visit_subtree(InodeNumber directory, Scope scope, Visitor visit);

 private:
  // An entry whose attributes may still have to be read.
  struct PendingEntry {
    InodeNumber inode = 0;
    RepairedEntry entry;
    bool needs_resolution = false;
    rules::DentrySource source;  // Of its owner.
  };
  struct Traversal {
    Visitor visit;
    Scope remaining;
    std::deque<InodeNumber> directories;
    bool has_parent_attributes = true;
    std::vector<PendingEntry> pending_entries;
    size_t entry_batch_size = 1;
  };
  using RemovedKeys = std::set<std::pair<cephfs::Frag, std::string>>;

  // These return false if the traversal must end.
  bool visit_directories(std::span<const InodeNumber> directories, Traversal& traversal);
  bool visit_directory(const rules::Resolution& resolution, const tree::ReadBatch& first_pages,
                       Traversal& traversal);
  bool visit_stored_entries(const rules::Resolution& resolution, const RemovedKeys& removed_keys,
                            const tree::ReadBatch& first_pages, Traversal& traversal);
  bool add_entry(PendingEntry entry, Traversal& traversal);
  bool visit_pending_entries(Traversal& traversal);

  std::map<InodeNumber, rules::Resolution> read_resolutions(std::span<const InodeNumber> inodes);
  void read_attributes(std::span<PendingEntry> entries, bool reads_owners);
  store::ObjectId get_object(InodeNumber directory, cephfs::Frag frag) const;

  store::ObjectReader& reader_;
  int64_t metadata_pool_;
  std::unique_ptr<engine::Table> resolutions_;
  std::unique_ptr<engine::Table> changes_;
};

}  // namespace nsrebuild::planner
