// Turns the changes of one directory into the edits of its fragments.
#pragma once

#include <set>

#include "planner/emitter.h"

namespace nsrebuild::planner {

class DirectoryRouter {
 public:
  // `resolution` must have the directory's repaired fragtree, and outlive the router.
  DirectoryRouter(const rules::Resolution& resolution, Emitter& emitter)
      : resolution_(resolution), emitter_(emitter) {}

  // Emits the edit for `change`. A subdirectory whose dentry it writes gets a DentryLeaf.
  void route_change(EntryChange change);
  std::vector<cephfs::Frag> list_changed_frags() const {
    return {changed_frags_.begin(), changed_frags_.end()};
  }

  // Emits a FragmentEdit for each of `changed_frags`, and each fragment that needs repair although none of
  // its entries change. With `has_changed_subdirectory`, also for each leaf that has a subdirectory's dentry.
  void emit_fragments(std::span<const cephfs::Frag> changed_frags, bool has_changed_subdirectory,
                      bool has_character_map);
  // For a directory that is not in the repaired tree.
  void remove_fragments();

 private:
  EditTarget get_target(cephfs::Frag frag) const;
  void emit_fragment(cephfs::Frag frag, FragmentEdit::Role role, bool has_character_map);

  const rules::Resolution& resolution_;
  Emitter& emitter_;
  std::set<cephfs::Frag> changed_frags_;
};

}  // namespace nsrebuild::planner
