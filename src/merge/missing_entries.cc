#include "merge/missing_entries.h"

#include "merge/fragments.h"

namespace nsrebuild::merge {
namespace {

// A corrupt count may be negative, or larger than any directory.
void add_deficit(MissingEntries& missing, Usage expected, const Usage& found) {
  expected -= found;
  const auto clamp_count = [](int64_t count) { return count > 0 && count <= UINT32_MAX ? count : 0; };
  missing.file_count += clamp_count(expected.entry_files);
  const bool is_size_known =
      found.entry_directories == 0 && (expected.entry_files > 0 || expected.entry_directories > 0);
  if (is_size_known && expected.bytes > 0) missing.bytes += expected.bytes;
  missing.entry_count += clamp_count(expected.entry_files) + clamp_count(expected.entry_directories);
}

// An entry that the repairs move elsewhere is not missing.
Usage count_found_entries(const FragmentSummary* stored, Usage change) {
  change.entry_files = std::max<int64_t>(change.entry_files, 0);
  change.entry_directories = std::max<int64_t>(change.entry_directories, 0);
  return stored != nullptr ? change += stored->usage : change;
}

}  // namespace

// A leaf is counted by its newest fnode. The leaves without one share what the inode's dirstat counts beyond
// the others. If the journal of the dirfrags' rank is lost and that of the inode's rank is not, the dirstat
// can be newer than every fnode.
MissingEntries count_missing_entries(const Resolution& resolution,
                                     const std::map<cephfs::Frag, Usage>& entry_changes,
                                     bool has_incomplete_journal) {
  const DirectoryState& directory = resolution.directory;
  MissingEntries missing;
  Usage shared_expected = resolution.summary ? make_usage(resolution.summary->directory->dirstat,
                                                          resolution.summary->directory->rstat)
                                             : Usage{};
  const Usage inode_expected = shared_expected;
  Usage total_found;
  std::optional<Usage> shared_found;
  for (const cephfs::Frag leaf : directory.frag_tree.get_leaves()) {
    const FragmentSummary* stored = find_fragment(directory, leaf);
    const auto change = entry_changes.find(leaf);
    const Usage found = count_found_entries(stored, change != entry_changes.end() ? change->second : Usage{});
    total_found += found;
    const FragmentSummary::Fnode* fnode = stored != nullptr && stored->fnode ? &*stored->fnode : nullptr;
    if (const auto journaled = directory.journal_fnodes.find(leaf);
        journaled != directory.journal_fnodes.end() &&
        (fnode == nullptr || journaled->second.version > fnode->version)) {
      fnode = &journaled->second;
    }
    if (fnode == nullptr) {
      shared_found = shared_found.value_or(Usage{}) += found;
      continue;
    }
    // After an interrupted split, a new leaf may hold entries that its fnode does not account for.
    const bool is_new_leaf = resolution.summary && !is_leaf(resolution.summary->directory->frag_tree, leaf);
    shared_expected -= is_new_leaf ? found : make_usage(fnode->accounted_fragstat, fnode->accounted_rstat);
    const bool is_complete = stored != nullptr && stored->fnode &&
                             stored->usage.entry_files >= stored->fnode->fragstat.file_count &&
                             stored->usage.entry_directories >= stored->fnode->fragstat.subdirectory_count;
    if (!is_complete) add_deficit(missing, make_usage(fnode->fragstat, fnode->rstat), found);
  }
  if (shared_found && resolution.summary) add_deficit(missing, shared_expected, *shared_found);
  if (has_incomplete_journal && resolution.summary &&
      resolution.summary->directory->dirstat.mtime >= find_newest_fragment_mtime(directory)) {
    MissingEntries by_dirstat;
    add_deficit(by_dirstat, inode_expected, total_found);
    if (by_dirstat.entry_count > missing.entry_count) missing = by_dirstat;
  }
  missing.is_count_lost = shared_found && !resolution.summary;
  return missing;
}

}  // namespace nsrebuild::merge
