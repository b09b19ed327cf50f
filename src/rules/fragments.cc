#include "rules/fragments.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <map>
#include <set>

namespace nsrebuild::rules {
namespace {

using cephfs::Frag;
using cephfs::FragTree;

constexpr char kUnflushedDetail[] = "a journal has the new directory, which the MDS need not have stored";

bool is_misplaced_under(const evidence::FragmentSummary& fragment, uint8_t dir_hash) {
  return (fragment.misplaced_hashes >> std::max(dir_hash, cephfs::kLinuxDirHash) & 1) != 0;
}

uint8_t infer_dir_hash(const std::vector<evidence::FragmentSummary>& fragments) {
  const auto contradicts = [&](uint8_t dir_hash) {
    return absl::c_any_of(fragments,
                          [&](const auto& fragment) { return is_misplaced_under(fragment, dir_hash); });
  };
  return contradicts(cephfs::kJenkinsDirHash) && !contradicts(cephfs::kLinuxDirHash)
             ? cephfs::kLinuxDirHash
             : cephfs::kJenkinsDirHash;
}

void insert_if_disjoint(std::set<Frag>& leaves, Frag frag) {
  const auto next = leaves.lower_bound(frag);
  if (next != leaves.end() && frag.contains(*next)) return;
  if (next != leaves.begin() && std::prev(next)->contains(frag)) return;
  leaves.insert(next, frag);
}

// Any tree is correct, since entries are moved to their leaves. This one moves few entries.
FragTree choose_frag_tree(const FragTree& recorded, const std::vector<evidence::FragmentSummary>& fragments) {
  std::vector<const evidence::FragmentSummary*> candidates;
  for (const evidence::FragmentSummary& fragment : fragments) {
    if (fragment.key_count > 0 && fragment.frag.is_valid()) candidates.push_back(&fragment);
  }
  if (absl::c_all_of(candidates, [&](const auto* fragment) { return is_leaf(recorded, fragment->frag); })) {
    return recorded;
  }
  const auto get_priority = [](const evidence::FragmentSummary* fragment) {
    return std::pair(fragment->fnode ? fragment->fnode->version : 0, fragment->frag.get_bits());
  };
  absl::c_stable_sort(candidates, [&](const auto* left, const auto* right) {
    return get_priority(left) > get_priority(right);
  });
  std::set<Frag> leaves;
  for (const evidence::FragmentSummary* fragment : candidates) insert_if_disjoint(leaves, fragment->frag);
  for (const evidence::FragmentSummary& fragment : fragments) {
    if (fragment.fnode && fragment.frag.is_valid()) insert_if_disjoint(leaves, fragment.frag);
  }
  for (const Frag leaf : recorded.get_leaves()) insert_if_disjoint(leaves, leaf);
  return cephfs::make_frag_tree({leaves.begin(), leaves.end()});
}

// The comparison of a scrub: equal counts, and a recorded time that is not older.
bool covers_usage(evidence::Usage recorded, const evidence::Usage& computed) {
  if (recorded.ctime_ceiling < computed.ctime_ceiling) return false;
  recorded.ctime_ceiling = computed.ctime_ceiling;
  return recorded == computed;
}

bool matches_entries(const evidence::FragmentSummary& fragment) {
  return covers_usage(make_usage(fragment.fnode->fragstat, fragment.fnode->rstat), fragment.usage) &&
         fragment.fnode->version >= fragment.max_entry_version;
}

evidence::Usage get_own_usage(const Resolution& resolution) {
  const size_t recorded_count = resolution.summary ? resolution.summary->directory->snapshots.size() : 0;
  return {.directories = 1,
          .snapshots = static_cast<int64_t>(recorded_count + resolution.directory.restored_snapshots.size())};
}

void check_statistics(Resolution& resolution) {
  const evidence::DirectorySummary& recorded = *resolution.summary->directory;
  const cephfs::Time accounted_ctime = resolution.summary->accounted_rstat->ctime;
  evidence::Usage accounted = get_own_usage(resolution);
  // After a gather, the inode has a fragment's current counts before the fnode stores them as accounted.
  evidence::Usage gathered = accounted;
  // With the journals reset, no MDS would pass a pending mtime on to the inode.
  bool is_consistent = cephfs::is_private_directory(resolution.inode) ||
                       find_newest_fragment_mtime(resolution.directory) <= recorded.dirstat.mtime;
  for (const evidence::FragmentSummary& fragment : resolution.directory.fragments) {
    if (!fragment.fnode || !is_leaf(resolution.directory.frag_tree, fragment.frag)) continue;
    const evidence::FragmentSummary::Fnode& fnode = *fragment.fnode;
    accounted += make_usage(fnode.accounted_fragstat, fnode.accounted_rstat);
    gathered += make_usage(
        fnode.accounted_fragstat.version < recorded.dirstat.version ? fnode.fragstat
                                                                    : fnode.accounted_fragstat,
        fnode.accounted_rstat.version < recorded.rstat.version ? fnode.rstat : fnode.accounted_rstat);
    is_consistent &= matches_entries(fragment) && fnode.accounted_fragstat.mtime <= recorded.dirstat.mtime &&
                     fnode.accounted_rstat.ctime <= recorded.rstat.ctime;
    resolution.has_pending_statistics |=
        !has_accounted_fnode(fragment) || fnode.rstat.ctime > accounted_ctime;
  }
  const evidence::Usage inode_usage = make_usage(recorded.dirstat, recorded.rstat);
  if (!is_consistent || !(covers_usage(inode_usage, accounted) || covers_usage(inode_usage, gathered))) {
    resolution.findings.push_back({Finding::kStatistics});
  }
}

void add_count_finding(Resolution& resolution, Finding finding, size_t count) {
  if (count > 0) resolution.findings.push_back({finding, fmt::format("count {}", count)});
}

}  // namespace

evidence::Usage make_usage(const cephfs::FragStat& fragstat, const cephfs::NestStat& rstat) {
  return {fragstat.file_count,
          fragstat.subdirectory_count,
          rstat.byte_count,
          rstat.file_count,
          rstat.subdirectory_count,
          rstat.snapshot_count,
          evidence::round_up_seconds(rstat.ctime)};
}

cephfs::Time find_newest_fragment_mtime(const DirectoryState& directory) {
  cephfs::Time mtime;
  // A split resets fragstat.mtime, and leaves the old value in one leaf's accounted_fragstat.
  const auto add_fnode = [&](const evidence::FragmentSummary::Fnode& fnode) {
    mtime = std::max({mtime, fnode.fragstat.mtime, fnode.accounted_fragstat.mtime});
  };
  for (const evidence::FragmentSummary& fragment : directory.fragments) {
    if (fragment.fnode) add_fnode(*fragment.fnode);
  }
  for (const auto& [frag, fnode] : directory.journal_fnodes) add_fnode(fnode);
  return mtime;
}

// A directory without a stored dentry is new, or is leaked, or has an ancestor for which this holds.
bool may_have_lost_entries(const Resolution& resolution) {
  if (!resolution.is_directory() || resolution.is_unlinked_everywhere ||
      (resolution.stored_links.empty() && resolution.inode != cephfs::kRootInode)) {
    return false;
  }
  const DirectoryState& directory = resolution.directory;
  return resolution.snapshots.has_lost_entries ||
         absl::c_any_of(directory.fragments, [&](const evidence::FragmentSummary& fragment) {
           return is_leaf(directory.frag_tree, fragment.frag) && !fragment.fnode && fragment.key_count > 0;
         });
}

void resolve_fragments(const InodeEvidence& evidence, Resolution& resolution) {
  DirectoryState& directory = resolution.directory;
  const evidence::DirectorySummary* recorded = resolution.summary ? &*resolution.summary->directory : nullptr;
  directory.journal_fnodes = evidence.journal_fnodes;
  directory.dir_hash = recorded != nullptr ? recorded->dir_hash : infer_dir_hash(directory.fragments);
  // An MDS that starts from a reset journal reads only the unsplit fragment of a base inode.
  if (!cephfs::is_base_inode(resolution.inode)) {
    directory.frag_tree =
        choose_frag_tree(recorded != nullptr ? recorded->frag_tree : FragTree{}, directory.fragments);
  }
  if (recorded != nullptr && !(recorded->frag_tree == directory.frag_tree)) {
    resolution.findings.push_back({Finding::kFragTreeChanged});
  }

  size_t missing_count = directory.frag_tree.splits.empty() ? 1 : directory.frag_tree.get_leaves().size();
  size_t corrupt_count = 0;
  size_t leftover_count = 0;
  for (const evidence::FragmentSummary& fragment : directory.fragments) {
    if (is_leaf(directory.frag_tree, fragment.frag)) {
      --missing_count;
      corrupt_count += fragment.fnode ? 0 : 1;
    }
    leftover_count += is_leftover(directory.frag_tree, fragment) ? 1 : 0;
  }
  if (missing_count > 0 && evidence.is_complete_in_journal && directory.frag_tree.splits.empty()) {
    resolution.findings.push_back({Finding::kFragmentMissing, kUnflushedDetail});
  } else {
    add_count_finding(resolution, Finding::kFragmentMissing, missing_count);
  }
  add_count_finding(resolution, Finding::kFnodeCorrupt, corrupt_count);
  add_count_finding(resolution, Finding::kFragmentLeftover, leftover_count);
  add_count_finding(resolution, Finding::kDentryCorrupt, evidence.corrupt_entry_count);
  if (recorded != nullptr &&
      missing_count + corrupt_count + leftover_count + evidence.corrupt_entry_count == 0) {
    check_statistics(resolution);
  }
}

bool is_unflushed_dirfrag(const FindingNote& note) { return note.detail == kUnflushedDetail; }

const evidence::FragmentSummary* find_fragment(const DirectoryState& directory, Frag frag) {
  const auto found = absl::c_lower_bound(
      directory.fragments, frag,
      [](const evidence::FragmentSummary& fragment, Frag target) { return fragment.frag < target; });
  return found != directory.fragments.end() && found->frag == frag ? &*found : nullptr;
}

Frag find_name_leaf(const DirectoryState& directory, std::string_view name) {
  if (directory.frag_tree.splits.empty()) return {};
  return directory.frag_tree.find_leaf(cephfs::hash_dentry_name(directory.dir_hash, name));
}

bool is_leaf(const FragTree& frag_tree, Frag frag) { return frag_tree.find_leaf(frag.get_prefix()) == frag; }

bool is_leftover(const FragTree& frag_tree, const evidence::FragmentSummary& fragment) {
  return !is_leaf(frag_tree, fragment.frag) && (fragment.key_count > 0 || !fragment.frag.is_root());
}

bool has_misplaced_keys(const DirectoryState& directory, const evidence::FragmentSummary& fragment) {
  return fragment.key_count > 0 &&
         (!is_leaf(directory.frag_tree, fragment.frag) || is_misplaced_under(fragment, directory.dir_hash));
}

bool lacks_counted_entries(const evidence::FragmentSummary& fragment) {
  if (!fragment.fnode) return true;
  if (fragment.is_completed_by_journals) return false;
  // A corrupt entry still has its key, but only head keys are counted in the fnode.
  const uint64_t head_count = fragment.newest_snap_id == 0
                                  ? fragment.key_count
                                  : fragment.usage.entry_files + fragment.usage.entry_directories;
  const cephfs::FragStat& counted = fragment.fnode->fragstat;
  return head_count <
         static_cast<uint64_t>(counted.file_count) + static_cast<uint64_t>(counted.subdirectory_count);
}

bool has_accounted_fnode(const evidence::FragmentSummary& fragment) {
  if (!fragment.fnode || !matches_entries(fragment)) return false;
  const evidence::FragmentSummary::Fnode& fnode = *fragment.fnode;
  // A split leaves the whole directory's rctime in the first leaf's accounted_rstat.
  return covers_usage(make_usage(fnode.accounted_fragstat, fnode.accounted_rstat),
                      make_usage(fnode.fragstat, fnode.rstat));
}

evidence::Usage sum_stored_usage(const Resolution& resolution) {
  evidence::Usage total = get_own_usage(resolution);
  if (resolution.summary) total.ctime_ceiling = resolution.summary->ctime_ceiling;
  for (const evidence::FragmentSummary& fragment : resolution.directory.fragments) {
    total += fragment.usage;
    if (!fragment.fnode) continue;
    const cephfs::Time ctime = std::max(fragment.fnode->rstat.ctime, fragment.fnode->accounted_rstat.ctime);
    total.ctime_ceiling = std::max(total.ctime_ceiling, evidence::round_up_seconds(ctime));
  }
  return total;
}

FragTree split_rebuilt_leaves(const Resolution& resolution, const std::map<Frag, size_t>& new_entry_counts) {
  const DirectoryState& directory = resolution.directory;
  FragTree frag_tree = directory.frag_tree;
  if (cephfs::is_base_inode(resolution.inode)) return frag_tree;
  for (const auto& [leaf, entry_count] : new_entry_counts) {
    const evidence::FragmentSummary* stored = find_fragment(directory, leaf);
    if (entry_count <= kMaxEntriesPerFragment || (stored != nullptr && stored->key_count > 0)) continue;
    // The new leaves are at most half full on average, which leaves room for uneven hashes.
    const auto split_bits = std::min<uint32_t>(std::bit_width(entry_count / (kMaxEntriesPerFragment / 2)),
                                               cephfs::kFragHashBits - leaf.get_bits());
    if (split_bits > 0) frag_tree.splits[leaf] = static_cast<int32_t>(split_bits);
  }
  return frag_tree;
}

}  // namespace nsrebuild::rules
