#include "rules/location/backtrace_ages.h"

#include <absl/algorithm/container.h>

namespace nsrebuild::rules {
namespace {

bool is_backtrace(const Candidate& candidate) {
  return !candidate.rename_stamp && candidate.claim.source >= evidence::Source::kOwnBacktrace;
}

// Whether `other` had the name at a later version of the parent's inode than `backtrace`.
bool is_later_candidate(const LeafConflict& entry, const Candidate& other, const Candidate& backtrace,
                        AgeFunction get_age, const Settings& settings) {
  const BacktraceAge age = get_age(backtrace);
  const BacktraceAge other_age = other.is_remote ? BacktraceAge{} : get_age(other);
  if (other.claim.version >= backtrace.claim.version) return false;
  // No backtrace has a version of the root.
  if (age.directory_version == 0) {
    return settings.incomplete_journal_ranks.empty() && other.claim.source <= evidence::Source::kDentry &&
           age.mtime != cephfs::Time{} && other_age.mtime > age.mtime;
  }
  // Another rank writes backtraces with its replica's version, and a lost journal explains a stale dentry.
  const auto is_confirmed = [&](cephfs::Time other_mtime) {
    return settings.incomplete_journal_ranks.empty() || other_mtime > age.mtime;
  };
  if (other_age.directory_version > age.directory_version) return is_confirmed(other_age.mtime);
  // These need no backtrace. A leaf with the directory's last change below the backtrace's version has
  // restarted.
  return (other.is_remote || other.claim.source == evidence::Source::kJournal) &&
         entry.leaf_version < backtrace.claim.version && entry.directory_version > age.directory_version &&
         is_confirmed(std::max(entry.conflict->stored_mtime, entry.conflict->journaled_mtime));
}

}  // namespace

bool needs_backtrace_ages(const NameConflict& conflict) {
  return conflict.candidates.size() >= 2 && absl::c_any_of(conflict.candidates, is_backtrace);
}

void mark_outdated_candidates(const LeafConflict& entry, AgeFunction get_age, const Settings& settings) {
  NameConflict& conflict = *entry.conflict;
  for (Candidate& candidate : conflict.candidates) {
    if (!is_backtrace(candidate)) continue;
    for (const Candidate& other : conflict.candidates) {
      if (other.rename_stamp) {
        conflict.stored_mtime = std::max(conflict.stored_mtime, get_age(candidate).mtime);
      } else {
        candidate.is_outdated |= is_later_candidate(entry, other, candidate, get_age, settings);
      }
    }
  }
}

}  // namespace nsrebuild::rules
