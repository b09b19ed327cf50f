// Tells the findings that a crash without damage causes, and that an MDS settles by itself when it replays
// its journal, from those that show damage. If in doubt, a finding shows damage: the verdict "no damage"
// rests on it.
#pragma once

#include "planner/records.h"

namespace nsrebuild::planner {

// Whether the crash has interrupted a split or a merge of the directory's fragments.
bool is_being_refragmented(const rules::Resolution& directory);

// What is known of the directory that a FindingGroup names.
struct ParentState {
  bool is_refragmented = false;
  bool is_deleted = false;
  bool is_in_deleted_subtree = false;  // It or an ancestor is deleted.
};

// `note` is one of findings.notes.
bool is_replay_finding(const rules::FindingNote& note, const rules::FindingGroup& findings,
                       const StageParameters& parameters, ParentState parent);

}  // namespace nsrebuild::planner
