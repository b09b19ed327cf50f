#include <set>

#include "engine/groups.h"
#include "planner/emitter.h"
#include "planner/stages.h"
#include "rules/fragments.h"

namespace nsrebuild::planner {
namespace {

using cephfs::Frag;

class DirectoryRouter {
 public:
  DirectoryRouter(rules::Resolution resolution, Emitter& emitter)
      : resolution_(std::move(resolution)), emitter_(emitter) {}

  void operator()(plan::PlannedDirectory& planned) {
    resolution_.directory.frag_tree = planned.frag_tree;
    planned_ = std::move(planned);
  }
  void operator()(DirectoryMark&) {}
  void operator()(rules::RemoveEntry& change) { route_change(change.frag, std::move(change)); }
  template <class Change>
  void operator()(Change& change) {
    route_change(rules::find_name_leaf(resolution_.directory, change.name), std::move(change));
  }

  // Adds the fragments that need repair although none of their entries change.
  void finish_directory() {
    const rules::DirectoryState& directory = resolution_.directory;
    for (const Frag leaf : directory.frag_tree.get_leaves()) {
      const evidence::FragmentSummary* stored = rules::find_fragment(directory, leaf);
      if (stored == nullptr || !rules::has_accounted_fnode(*stored)) changed_frags_.insert(leaf);
    }
    for (const evidence::FragmentSummary& stored : directory.fragments) {
      if (rules::is_leftover(directory.frag_tree, stored)) changed_frags_.insert(stored.frag);
    }
    if (!changed_frags_.empty()) keep_pending_mtime();
    for (const Frag frag : changed_frags_) {
      const bool is_leaf = rules::is_leaf(directory.frag_tree, frag);
      emit_fragment(frag, is_leaf          ? FragmentEdit::kLeaf
                          : frag.is_root() ? FragmentEdit::kEmptied
                                           : FragmentEdit::kRemoved);
    }
    if (planned_) emitter_.emit_record(plan::kPlannedDirectoriesDataset, resolution_.inode, *planned_);
  }

  void remove_fragments() {
    for (const evidence::FragmentSummary& stored : resolution_.directory.fragments) {
      emit_fragment(stored.frag, FragmentEdit::kRemoved);
    }
  }

 private:
  EditTarget get_target(Frag frag) const {
    return {resolution_.inode, frag.value, emitter_.get_settings().metadata_pool};
  }

  template <class Change>
  void route_change(Frag frag, Change&& change) {
    changed_frags_.insert(frag);
    emitter_.emit_object_edit(get_target(frag), std::forward<Change>(change));
  }

  // The inode gets the newest mtime with its statistics, which are published after the fragments. Until then,
  // a leaf must have it in `fragstat`: the changes remove other fragments, and replace `accounted_fragstat`.
  void keep_pending_mtime() {
    const rules::DirectoryState& directory = resolution_.directory;
    const cephfs::Time mtime = rules::find_newest_fragment_mtime({.fragments = directory.fragments});
    const bool has_summary = resolution_.summary && resolution_.summary->directory;
    if (mtime <= (has_summary ? resolution_.summary->directory->dirstat.mtime : cephfs::Time{})) return;
    for (const evidence::FragmentSummary& stored : directory.fragments) {
      if (stored.fnode && stored.fnode->fragstat.mtime == mtime &&
          rules::is_leaf(directory.frag_tree, stored.frag))
        return;
    }
    pending_mtime_ = mtime;
    changed_frags_.insert(directory.frag_tree.get_leaves().front());
  }

  void emit_fragment(Frag frag, FragmentEdit::Role role) {
    FragmentEdit edit{.role = role,
                      .min_version = resolution_.directory.journal_fnode_version,
                      .min_mtime = pending_mtime_};
    if (const evidence::FragmentSummary* stored = rules::find_fragment(resolution_.directory, frag)) {
      edit.stored = *stored;
      edit.stored->names = {};  // The builder does not use it.
    }
    if (resolution_.summary && resolution_.summary->directory) {
      edit.dirstat_version = resolution_.summary->directory->dirstat.version;
      edit.rstat_version = resolution_.summary->directory->rstat.version;
    }
    edit.has_character_map = make_directory_row(resolution_).has_character_map();
    emitter_.emit_object_edit(get_target(frag), std::move(edit));
  }

  rules::Resolution resolution_;
  Emitter& emitter_;
  std::optional<plan::PlannedDirectory> planned_;
  std::set<Frag> changed_frags_;
  cephfs::Time pending_mtime_;
};

}  // namespace

void route_changes(engine::TaskContext& context) {
  Emitter emitter(context);
  engine::GroupReader changes(context, kEntryChangesDataset);
  engine::GroupReader resolutions(context, kResolutionsDataset);
  RowReader rows(context, context.get_range());
  engine::for_each_key_batch(context, {kEntryChangesDataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      DirectoryRouter router(resolutions.read_last(key).value(), emitter);
      if (rows.read_last(key).value().is_in_tree()) {
        changes.read_group(key, [&](EntryChange&& change) { std::visit(router, change); });
        router.finish_directory();
      } else {
        router.remove_fragments();
      }
    }
  });
}

}  // namespace nsrebuild::planner
