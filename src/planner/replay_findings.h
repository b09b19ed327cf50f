// Tells the findings that a crash without damage causes, and that an MDS settles by itself when it replays
// its journal, from those that show damage. If in doubt, a finding shows damage: the verdict "no damage"
// rests on it.
#pragma once

#include "planner/emitter.h"
#include "planner/superseded_links.h"

namespace nsrebuild::planner {

// Whether the crash has interrupted a split or a merge of the directory's fragments.
bool is_being_refragmented(const rules::Resolution& directory);

// The ranks of a rename trim their journals separately, so only the source's may still have it. And the MDS
// does not store the dirfrag of a deleted directory again. If that explains the inode's duplicate primary
// dentries, this records it in their finding.
void note_removed_duplicates(const rules::Resolution& resolution, SupersededLinkFinder& link_finder,
                             Emitter& emitter);

// What is known of the directory that a FindingGroup names.
struct ParentState {
  bool is_refragmented = false;
  bool is_deleted = false;
};

// `note` is one of findings.notes.
bool is_replay_finding(const rules::FindingNote& note, const rules::FindingGroup& findings,
                       const StageParameters& parameters, ParentState parent);
// For a finding about a journal or a table.
bool is_system_replay_finding(const rules::FindingNote& note);

}  // namespace nsrebuild::planner
