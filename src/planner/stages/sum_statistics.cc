// A directory's repaired recursive statistics are those that its inode has, plus the deltas of every changed
// directory in its subtree. A delta is what a directory's repaired entries sum to, with each subdirectory at
// its unrepaired value, minus the directory's own unrepaired value.
#include <absl/algorithm/container.h>

#include "engine/groups.h"
#include "planner/directory_router.h"
#include "planner/losses.h"
#include "planner/missing_entry_report.h"
#include "planner/stages.h"
#include "planner/stages/check_dentry_counts.h"
#include "rules/fragments.h"

namespace nsrebuild::planner {
namespace {

// Reads the records of one directory, in the order of TotalsRecord's alternatives.
class StatisticsSummer {
 public:
  StatisticsSummer(rules::Resolution& resolution, const DirectoryRow& row, engine::TaskContext& context,
                   Emitter& emitter, LossCounter& losses)
      : resolution_(resolution),
        row_(row),
        context_(context),
        emitter_(emitter),
        losses_(losses),
        router_(resolution, emitter) {
    if (resolution.summary) usage_ = evidence::get_summary_usage(*resolution.summary);
    usage_.ctime_ceiling = 0;
  }

  void operator()(const SubtreeDelta& delta) {
    usage_ += delta.usage;
    has_changed_subdirectory_ = true;
  }
  void operator()(RepairedEntries& entries) {
    usage_ += entries.delta;
    resolution_.directory.frag_tree = entries.frag_tree;
    entries_ = std::move(entries);
  }
  void operator()(const DentryLeaf& leaf) { written_leaf_ = leaf.frag; }
  void operator()(rules::SetAttributes& change) { router_.route_change(std::move(change)); }
  void operator()(const InaccessibleSubtree& subtree) {
    if (!subtree.is_in_lost_found && !row_.is_root_only()) return;
    losses_.add_loss(plan::LossKind::kInaccessible, subtree.path,
                     {static_cast<uint64_t>(usage_.files), static_cast<uint64_t>(usage_.bytes)});
  }
  void operator()(const EntryDeficit& deficit) {
    report_entry_deficit(resolution_.inode, deficit, context_, emitter_, losses_);
  }

  void finish_directory() {
    if (!entries_ && !has_changed_subdirectory_) return;
    if (!entries_) entries_ = {.usage = rules::sum_stored_usage(resolution_)};
    router_.emit_fragments(entries_->changed_frags, has_changed_subdirectory_, row_.has_character_map());
    rules::UpdateStatistics update{row_.link.name, usage_,
                                   rules::find_newest_fragment_mtime(resolution_.directory),
                                   resolution_.directory.frag_tree};
    update.usage.entry_files = entries_->usage.entry_files;
    update.usage.entry_directories = entries_->usage.entry_directories;
    if (const rules::SnapshotHistory& history = emitter_.get_parameters().snapshot_history;
        history.has_snapshots)
      update.last_snap_id = history.last_snap_id;
    emitter_.emit_object_edit(find_dentry_object(), std::move(update));
  }

 private:
  // A dentry that the plan does not write stays in its stored fragment: only leaves without keys are split.
  EditTarget find_dentry_object() const {
    const int64_t pool = emitter_.get_settings().metadata_pool;
    if (cephfs::is_base_inode(resolution_.inode)) return {resolution_.inode, 0, pool, true};
    const evidence::Claim& link = row_.link;
    if (written_leaf_) return {link.parent, written_leaf_->value, pool};
    const auto stored = absl::c_find_if(resolution_.stored_links, [&](const rules::StoredLink& candidate) {
      return candidate.is_primary && candidate.address.parent == link.parent &&
             candidate.address.name == link.name;
    });
    if (stored == resolution_.stored_links.end())
      reject_plan(resolution_.inode, "is a directory whose statistics change, but would have no dentry");
    return {link.parent, stored->address.frag.value, pool};
  }

  rules::Resolution& resolution_;
  const DirectoryRow& row_;
  engine::TaskContext& context_;
  Emitter& emitter_;
  LossCounter& losses_;
  DirectoryRouter router_;
  evidence::Usage usage_;
  bool has_changed_subdirectory_ = false;
  std::optional<RepairedEntries> entries_;
  std::optional<cephfs::Frag> written_leaf_;
};

}  // namespace

void sum_statistics(engine::TaskContext& context) {
  Emitter emitter(context);
  engine::GroupReader<TotalsRecord> totals(context, kTotalsDataset);
  engine::GroupReader<rules::Resolution> resolutions(context, kResolutionsDataset);
  engine::GroupReader<DirectoryRow> irregular_rows(context, kIrregularRowsDataset);
  engine::for_each_key_batch(context, {kTotalsDataset}, [&](std::span<const uint64_t> keys) {
    LossCounter losses;
    for (const uint64_t key : keys) {
      rules::Resolution resolution = resolutions.read_last(key).value();
      const DirectoryRow row = read_directory_row(irregular_rows, key, resolution);
      StatisticsSummer summer(resolution, row, context, emitter, losses);
      totals.read_group(key, [&](TotalsRecord&& record) { std::visit(summer, record); });
      summer.finish_directory();
    }
    losses.flush_losses(context);
  });
}

}  // namespace nsrebuild::planner
