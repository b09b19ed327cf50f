#include "rules/location/committed_versions.h"

#include <absl/algorithm/container.h>

#include <tuple>

#include "rules/fragments.h"

namespace nsrebuild::rules {
namespace {

// Whether the rank has made every change of the dirfrag from the start of `earlier` to the end of `later`.
bool is_continuation(const evidence::JournalVersions& earlier, const evidence::JournalVersions& later) {
  return earlier.frag == later.frag && earlier.rank == later.rank &&
         (earlier.epoch == later.epoch || later.first <= earlier.last + 1);
}

// Whether `stored` has the higher version, but is the earlier fnode. rctime and change_attr never decrease,
// except that a split or merge restarts them and the mtime.
bool has_damaged_version(const evidence::FragmentSummary::Fnode& stored,
                         const evidence::FragmentSummary::Fnode& journaled) {
  if (stored.version <= journaled.version || stored.rstat.ctime > journaled.rstat.ctime ||
      stored.fragstat.mtime > journaled.fragstat.mtime) {
    return false;
  }
  return stored.fragstat.change_attr < journaled.fragstat.change_attr ||
         (stored.fragstat.mtime != cephfs::Time{} && stored.rstat.ctime < journaled.rstat.ctime);
}

// Whether the rank of `range` has written the fnode of `stored` before the end of that range. Before a split
// it raises the version by one, with no event and no other change. Another rank's change takes two versions.
bool is_from_range(const evidence::FragmentSummary& stored, const evidence::JournalVersions& range,
                   const InodeEvidence& evidence, const Settings& settings) {
  if (stored.fnode->version <= range.last) return true;
  const auto journaled = evidence.journal_fnodes.find(stored.frag);
  if (journaled == evidence.journal_fnodes.end()) return false;
  // After an export, another rank may have split and merged the dirfrag. If that rank's journal, which would
  // repeat the unstored changes, may be lost, it must suffice that the dirfrag has an mtime and no later
  // entry.
  const bool may_have_lost_import = absl::c_any_of(settings.incomplete_journal_ranks,
                                                   [&](cephfs::Rank rank) { return rank != range.rank; });
  const bool is_comparable = absl::c_linear_search(evidence.retained_frags, stored.frag) ||
                             (may_have_lost_import && stored.fnode->fragstat.mtime != cephfs::Time{} &&
                              stored.max_entry_version < range.first);
  return (is_comparable && has_damaged_version(*stored.fnode, journaled->second)) ||
         (stored.fnode->version == range.last + 1 &&
          journaled->second.fragstat.mtime == stored.fnode->fragstat.mtime);
}

// Each range includes those that it continues.
std::vector<evidence::JournalVersions> list_joined_ranges(const InodeEvidence& evidence) {
  std::vector<evidence::JournalVersions> ranges = evidence.journal_versions;
  absl::c_sort(ranges, [](const evidence::JournalVersions& left, const evidence::JournalVersions& right) {
    return std::tie(left.frag, left.rank, left.epoch, left.first) <
           std::tie(right.frag, right.rank, right.epoch, right.first);
  });
  for (size_t index = 1; index < ranges.size(); ++index) {
    evidence::JournalVersions& range = ranges[index];
    if (!is_continuation(ranges[index - 1], range)) continue;
    range.first = std::min(range.first, ranges[index - 1].first);
    range.last = std::max(range.last, ranges[index - 1].last);
  }
  return ranges;
}

}  // namespace

void find_committed_versions(const InodeEvidence& evidence, const Settings& settings,
                             DirectoryState& directory) {
  for (const evidence::JournalVersions& range : list_joined_ranges(evidence)) {
    const evidence::FragmentSummary* stored = find_fragment(directory, range.frag);
    if (stored == nullptr || !stored->fnode || !is_from_range(*stored, range, evidence, settings)) continue;
    if (range.first <= get_committed_version(directory, *stored))
      directory.committed_versions[range.frag] = range.first - 1;
  }
}

void find_unreplayed_versions(const InodeEvidence& evidence, DirectoryState& directory) {
  std::map<cephfs::Frag, evidence::JournalVersions> last_ranges;
  for (const evidence::JournalVersions& range : list_joined_ranges(evidence)) {
    evidence::JournalVersions& last = last_ranges.try_emplace(range.frag, range).first->second;
    // An import repeats the exporter's unstored changes. The wider of two such ranges reports less.
    if (std::tie(range.last, last.first) > std::tie(last.last, range.first)) last = range;
  }
  for (const auto& [frag, range] : last_ranges) {
    const evidence::FragmentSummary* stored = find_fragment(directory, frag);
    if (stored == nullptr || !stored->fnode) continue;
    directory.unreplayed_versions[frag] = absl::c_linear_search(evidence.retained_frags, frag)
                                              ? std::min(stored->fnode->version, range.first - 1)
                                              : stored->fnode->version;
  }
}

uint64_t get_committed_version(const DirectoryState& directory, const evidence::FragmentSummary& fragment) {
  const auto found = directory.committed_versions.find(fragment.frag);
  if (found != directory.committed_versions.end()) return found->second;
  return fragment.fnode ? fragment.fnode->version : 0;
}

}  // namespace nsrebuild::rules
