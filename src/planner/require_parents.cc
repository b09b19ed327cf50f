#include <absl/container/flat_hash_set.h>

#include "engine/groups.h"
#include "planner/emitter.h"
#include "planner/stages.h"

namespace nsrebuild::planner {

// Several tasks may reach the same directory. They emit equal records, which later stages treat as one.
void require_parents(engine::TaskContext& context) {
  Emitter emitter(context);
  Ancestry ancestry(context, context.get_memory_budget() / 2,
                    [](const DirectoryRow& row) { return row.state == DirectoryRow::kReferenced; });
  absl::flat_hash_set<InodeNumber> visited;
  engine::for_each_key_batch(context, {kRequiredParentsDataset}, [&](std::span<const uint64_t> keys) {
    if (visited.size() * 4 * sizeof(InodeNumber) > context.get_memory_budget() / 2) visited.clear();
    ancestry.load_ancestors(keys);
    for (const uint64_t key : keys) {
      for (InodeNumber inode = get_key_inode(key); visited.insert(inode).second;) {
        const DirectoryRow* row = ancestry.find_row(inode);
        if (row == nullptr ||
            (row->state != DirectoryRow::kReferenced && row->state != DirectoryRow::kJournalOnly)) {
          break;
        }
        emitter.emit_record(kVerdictsDataset, inode, merge::Verdict{merge::Verdict::kRequired});
        if (row->state != DirectoryRow::kReferenced) break;
        DirectoryRow revised = *row;
        revised.revision = DirectoryRow::kRequired;
        revised.state = DirectoryRow::kLive;
        emitter.emit_linked_row(inode, revised);
        if (row->link.parent != 0) emitter.emit_contender({inode, row->link});
        inode = row->link.parent;
      }
    }
  });
}

}  // namespace nsrebuild::planner
