#include "planner/directory_router.h"

#include "rules/fragments.h"

namespace nsrebuild::planner {

using cephfs::Frag;

void DirectoryRouter::route_change(EntryChange change) {
  std::visit(
      [&]<class Change>(Change& alternative) {
        if constexpr (!std::is_same_v<Change, DirectoryMark>) {
          Frag frag;
          if constexpr (std::is_same_v<Change, rules::RemoveEntry>) {
            frag = alternative.frag;
          } else {
            frag = rules::find_name_leaf(resolution_.directory, alternative.name);
          }
          if constexpr (std::is_same_v<Change, rules::PutPrimary>) {
            if (alternative.file_type == DT_DIR)
              emitter_.emit_record(kTotalsDataset, alternative.inode, TotalsRecord{DentryLeaf{frag}});
          }
          changed_frags_.insert(frag);
          emitter_.emit_object_edit(get_target(frag), std::move(alternative));
        }
      },
      change);
}

void DirectoryRouter::emit_fragments(std::span<const Frag> changed_frags, bool has_changed_subdirectory,
                                     bool has_character_map) {
  const rules::DirectoryState& directory = resolution_.directory;
  changed_frags_.insert(changed_frags.begin(), changed_frags.end());
  for (const Frag leaf : directory.frag_tree.get_leaves()) {
    const evidence::FragmentSummary* stored = rules::find_fragment(directory, leaf);
    if (stored == nullptr || !rules::has_accounted_fnode(*stored) ||
        (has_changed_subdirectory && stored->usage.entry_directories > 0)) {
      changed_frags_.insert(leaf);
    }
  }
  for (const evidence::FragmentSummary& stored : directory.fragments) {
    if (rules::is_leftover(directory.frag_tree, stored)) changed_frags_.insert(stored.frag);
  }
  for (const Frag frag : changed_frags_) {
    const FragmentEdit::Role role = rules::is_leaf(directory.frag_tree, frag) ? FragmentEdit::kLeaf
                                    : frag.is_root()                          ? FragmentEdit::kEmptied
                                                                              : FragmentEdit::kRemoved;
    emit_fragment(frag, role, has_character_map);
  }
}

void DirectoryRouter::remove_fragments() {
  for (const evidence::FragmentSummary& stored : resolution_.directory.fragments)
    emit_fragment(stored.frag, FragmentEdit::kRemoved, false);
}

EditTarget DirectoryRouter::get_target(Frag frag) const {
  return {resolution_.inode, frag.value, emitter_.get_settings().metadata_pool};
}

void DirectoryRouter::emit_fragment(Frag frag, FragmentEdit::Role role, bool has_character_map) {
  FragmentEdit edit{.role = role, .min_version = resolution_.directory.journal_fnode_version};
  if (const evidence::FragmentSummary* stored = rules::find_fragment(resolution_.directory, frag))
    edit.stored = *stored;
  if (resolution_.summary && resolution_.summary->directory) {
    edit.dirstat_version = resolution_.summary->directory->dirstat.version;
    edit.rstat_version = resolution_.summary->directory->rstat.version;
  }
  edit.has_character_map = has_character_map;
  emitter_.emit_object_edit(get_target(frag), std::move(edit));
}

}  // namespace nsrebuild::planner
