#include <absl/container/flat_hash_set.h>

#include "engine/groups.h"
#include "planner/emitter.h"
#include "planner/stages.h"

namespace nsrebuild::planner {
namespace {

bool depends_on_descendants(const DirectoryRow& row) {
  return row.state == DirectoryRow::kReferenced || row.state == DirectoryRow::kJournalOnly;
}

void require_directory(InodeNumber inode, DirectoryRow row, bool is_journal_only, Emitter& emitter) {
  emitter.emit_record(kLinkDecisionsDataset, inode, rules::LinkDecision{rules::LinkDecision::kRequired});
  if (row.link.parent != 0)
    emitter.emit_candidate({.inode = inode,
                            .claim = row.link,
                            .is_journal_only = is_journal_only,
                            .absence_proof = row.absence_proof,
                            .rename_stamp = row.rename_stamp});
  if (row.state != DirectoryRow::kReferenced) return;
  row.revision = DirectoryRow::kRequired;
  row.state = DirectoryRow::kLive;
  emitter.emit_linked_row(inode, row);
}

}  // namespace

// Several tasks may reach the same directory. Later stages treat their records as one.
void require_parents(engine::TaskContext& context) {
  Emitter emitter(context);
  Ancestry ancestry(context, context.get_memory_budget() / 2, RowSource::kAllRows, depends_on_descendants);
  engine::GroupReader requirements(context, kRequiredParentsDataset);
  using Visit = std::pair<InodeNumber, bool>;
  absl::flat_hash_set<Visit> visited;
  engine::for_each_key_batch(context, {kRequiredParentsDataset}, [&](std::span<const uint64_t> keys) {
    if (visited.size() * 4 * sizeof(Visit) > context.get_memory_budget() / 2) visited.clear();
    ancestry.load_ancestors(keys);
    for (const uint64_t key : keys) {
      bool is_journal_only = true;
      bool has_only_hard_links = true;
      requirements.read_group(key, [&](const ParentRequirement& requirement) {
        is_journal_only &= requirement.is_journal_only;
        has_only_hard_links &= requirement.is_hard_link;
      });
      if (const DirectoryRow* row = ancestry.find_row(get_key_inode(key));
          has_only_hard_links && (row == nullptr || row->state != DirectoryRow::kJournalOnly)) {
        continue;
      }
      for (InodeNumber inode = get_key_inode(key); visited.emplace(inode, is_journal_only).second;) {
        const DirectoryRow* row = ancestry.find_row(inode);
        // A directory without a backtrace may be purged: see rules::apply_purge_verdict.
        if (row != nullptr && row->state == DirectoryRow::kLive && row->depth == 0 &&
            cephfs::is_regular_inode(inode))
          emitter.emit_record(kLinkDecisionsDataset, inode,
                              rules::LinkDecision{rules::LinkDecision::kRequired});
        if (row == nullptr || !depends_on_descendants(*row)) break;
        require_directory(inode, *row, is_journal_only, emitter);
        inode = row->link.parent;
      }
    }
  });
}

}  // namespace nsrebuild::planner
