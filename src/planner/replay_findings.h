// Tells the findings that a crash without damage causes, and that an MDS settles by itself when it replays
// its journal, from those that show damage. If in doubt, a finding shows damage: the verdict "no damage"
// rests on it.
#pragma once

#include "planner/records.h"

namespace nsrebuild::planner {

// Whether the crash has interrupted a split or a merge of the directory's fragments.
bool is_being_refragmented(const rules::Resolution& directory);

// `note` is one of findings.notes.
bool is_replay_finding(const rules::FindingNote& note, const rules::FindingGroup& findings,
                       const StageParameters& parameters, bool is_parent_refragmented);
// For a finding about a journal or a table.
bool is_system_replay_finding(const rules::FindingNote& note);

}  // namespace nsrebuild::planner
