#include "rules/missing_entries.h"

#include <absl/algorithm/container.h>

#include "rules/fragments.h"

namespace nsrebuild::rules {
namespace {

using Fnode = evidence::FragmentSummary::Fnode;

// A corrupt count may be negative, or larger than any directory.
uint64_t clamp_count(int64_t count) { return count > 0 && count <= UINT32_MAX ? count : 0; }

uint64_t count_excess_entries(evidence::Usage usage, const evidence::Usage& subtrahend) {
  usage -= subtrahend;
  return clamp_count(usage.entry_files) + clamp_count(usage.entry_directories);
}

void add_deficit(MissingEntries& missing, evidence::Usage expected, const evidence::Usage& found,
                 bool is_count_newer) {
  const uint64_t entry_count = count_excess_entries(expected, found);
  if (entry_count == 0) return;
  expected -= found;
  missing.entry_count += entry_count;
  missing.file_count += clamp_count(expected.entry_files);
  if (found.entry_directories == 0 && expected.bytes > 0) missing.bytes += expected.bytes;
  missing.is_count_newer |= is_count_newer;
}

// An entry that the repairs move elsewhere is not missing.
evidence::Usage count_found_entries(const evidence::FragmentSummary* stored, evidence::Usage change) {
  change.entry_files = std::max<int64_t>(change.entry_files, 0);
  change.entry_directories = std::max<int64_t>(change.entry_directories, 0);
  return stored != nullptr ? change += stored->usage : change;
}

// `found` still includes a net removal. Returns by how many entries that lowers the deficit, which it does
// not for a type of which `found` has more than `expected`.
uint64_t count_offsetting_removals(const evidence::Usage& change, const evidence::Usage& found,
                                   const evidence::Usage& expected) {
  const auto count_type = [&](int64_t evidence::Usage::*member) {
    const uint64_t removed_count = clamp_count(-(change.*member));
    const uint64_t surplus = clamp_count(found.*member - static_cast<int64_t>(clamp_count(expected.*member)));
    return removed_count - std::min(removed_count, surplus);
  };
  return count_type(&evidence::Usage::entry_files) + count_type(&evidence::Usage::entry_directories);
}

const Fnode* find_newest_fnode(const DirectoryState& directory, cephfs::Frag leaf, const Fnode* stored) {
  const auto journaled = directory.journal_fnodes.find(leaf);
  const bool is_newer = journaled != directory.journal_fnodes.end() &&
                        (stored == nullptr || journaled->second.version > stored->version);
  return is_newer ? &journaled->second : stored;
}

// The purge of a directory removes its objects. A complete journal that links it would have the removal too.
bool may_be_purged(const Resolution& resolution, const Settings& settings) {
  const std::optional<Claim>& location = resolution.location;
  return resolution.directory.fragments.empty() && resolution.inode != cephfs::kRootInode &&
         !(location && location->source == Source::kJournal &&
           !absl::c_linear_search(settings.incomplete_journal_ranks, location->source_object));
}

}  // namespace

// A leaf is counted by its newest fnode. The leaves without one share what the inode's dirstat counts beyond
// the others. If the journal of the dirfrags' rank is lost and that of the inode's rank is not, the dirstat
// can be newer than every fnode. So it can if a dirfrag is lost, and only a former authority has journaled
// it.
MissingEntries count_missing_entries(const Resolution& resolution,
                                     const std::map<cephfs::Frag, evidence::Usage>& entry_changes,
                                     uint64_t departed_count, const Settings& settings) {
  const bool has_incomplete_journal = !settings.incomplete_journal_ranks.empty();
  const DirectoryState& directory = resolution.directory;
  const evidence::DirectorySummary* recorded = resolution.summary ? &*resolution.summary->directory : nullptr;
  const evidence::Usage inode_expected =
      recorded != nullptr ? make_usage(recorded->dirstat, recorded->rstat) : evidence::Usage{};
  MissingEntries missing;
  evidence::Usage shared_expected = inode_expected;
  evidence::Usage total_found;
  std::optional<evidence::Usage> shared_found;
  uint64_t uncounted_count = 0;
  bool has_all_fnodes = true;
  for (const cephfs::Frag leaf : directory.frag_tree.get_leaves()) {
    const evidence::FragmentSummary* stored = find_fragment(directory, leaf);
    const auto change = entry_changes.find(leaf);
    const evidence::Usage net_change = change != entry_changes.end() ? change->second : evidence::Usage{};
    const evidence::Usage found = count_found_entries(stored, net_change);
    total_found += found;
    const Fnode* stored_fnode = stored != nullptr && stored->fnode ? &*stored->fnode : nullptr;
    has_all_fnodes &= stored_fnode != nullptr;
    const Fnode* fnode = find_newest_fnode(directory, leaf, stored_fnode);
    const evidence::Usage expected = fnode != nullptr ? make_usage(fnode->fragstat, fnode->rstat) : found;
    departed_count -= std::min(departed_count, count_offsetting_removals(net_change, found, expected));
    if (fnode == nullptr) {
      shared_found = shared_found.value_or(evidence::Usage{}) += found;
      continue;
    }
    // After an interrupted split, a new leaf may hold entries that its fnode does not account for.
    const bool is_new_leaf = recorded != nullptr && !is_leaf(recorded->frag_tree, leaf);
    shared_expected -= is_new_leaf ? found : make_usage(fnode->accounted_fragstat, fnode->accounted_rstat);
    const bool is_complete = stored_fnode != nullptr &&
                             stored->usage.entry_files >= stored_fnode->fragstat.file_count &&
                             stored->usage.entry_directories >= stored_fnode->fragstat.subdirectory_count;
    // An entry after a lost part of a journal counts what that part created.
    const bool is_newer = has_incomplete_journal && stored_fnode != nullptr &&
                          fnode->fragstat.mtime > stored_fnode->fragstat.mtime;
    if (!is_complete || is_newer) add_deficit(missing, expected, found, is_newer);
    uncounted_count += count_excess_entries(found, expected);
  }
  if (shared_found && recorded != nullptr) {
    add_deficit(missing, shared_expected, *shared_found, false);
    uncounted_count += count_excess_entries(*shared_found, shared_expected);
  }
  if (const cephfs::Time fragment_mtime = find_newest_fragment_mtime(directory);
      recorded != nullptr &&
      (has_incomplete_journal ? recorded->dirstat.mtime >= fragment_mtime
                              : !has_all_fnodes && recorded->dirstat.mtime > fragment_mtime)) {
    MissingEntries by_dirstat;
    add_deficit(by_dirstat, inode_expected, total_found,
                has_all_fnodes && recorded->dirstat.mtime > fragment_mtime);
    if (by_dirstat.entry_count > missing.entry_count) missing = by_dirstat;
    uncounted_count = std::max(uncounted_count, count_excess_entries(total_found, inode_expected));
  }
  missing.uncounted_entry_count = uncounted_count;
  missing.departed_entry_count = departed_count;
  missing.is_count_lost = shared_found && recorded == nullptr;
  missing.may_be_deleted = has_incomplete_journal && may_be_purged(resolution, settings) &&
                           total_found.entry_files + total_found.entry_directories == 0;
  return missing;
}

bool shows_missing_entries(const MissingEntries& missing, uint64_t total_uncounted_count) {
  const uint64_t renamed_count =
      missing.departed_entry_count + (missing.is_count_newer ? 0 : total_uncounted_count);
  return !missing.may_be_deleted && missing.entry_count > renamed_count;
}

}  // namespace nsrebuild::rules
