// The rules that order the backtraces that would take a name from another candidate.
#pragma once

#include <absl/functional/function_ref.h>

#include "evidence/settings.h"
#include "rules/location/names.h"

namespace nsrebuild::rules {

struct LeafConflict {
  NameConflict* conflict = nullptr;
  uint64_t leaf_version = 0;       // The highest stored or journaled fnode version of the name's leaf.
  uint64_t directory_version = 0;  // Of the parent's inode; 0 if its dirstat has a change that no fnode has.
};

// What the objects with the backtrace of a candidate say about its age.
struct BacktraceAge {
  cephfs::Time mtime;
  // Of the parent's inode, if a backtrace has the candidate's link and a further entry.
  uint64_t directory_version = 0;
};

using AgeFunction = absl::FunctionRef<BacktraceAge(const Candidate&)>;

// If this is false, mark_outdated_candidates changes nothing.
bool needs_backtrace_ages(const NameConflict& conflict);

// The versions of a lost dirfrag restart when an MDS uses it again. Those of the directory's inode continue,
// and each backtrace records one. This sets Candidate::is_outdated if a candidate with a lower version had
// the name at a higher version of that inode.
// Against a peer's rename, it raises NameConflict::stored_mtime to the mtime of the backtrace's object.
void mark_outdated_candidates(const LeafConflict& entry, AgeFunction get_age, const Settings& settings);

}  // namespace nsrebuild::rules
