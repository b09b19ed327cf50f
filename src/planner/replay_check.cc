#include "planner/replay_check.h"

#include <absl/algorithm/container.h>

#include "engine/groups.h"
#include "planner/stages.h"
#include "scan/journal_coverage.h"
#include "scan/replay_outcome.h"

namespace nsrebuild::planner {
namespace {

std::string get_free_inode_maximum(cephfs::Rank rank) { return "free_inode_in_use/" + std::to_string(rank); }

std::string get_outdated_journal_maximum(cephfs::Rank rank) {
  return "outdated_journal/" + std::to_string(rank);
}

template <class Record>
Record read_rank_record(engine::DatasetReader& reader, Dataset<Record> dataset, cephfs::Rank rank) {
  return engine::GroupReader(reader, dataset, {rank, rank}).read_last(rank).value_or(Record{});
}

// A rank that stops exports all of these first.
bool has_public_subtree(const scan::JournalCoverage& coverage) {
  return absl::c_any_of(coverage.boundaries, [](const auto& boundary) {
    return boundary.second && !cephfs::is_private_directory(boundary.first.inode);
  });
}

}  // namespace

void ReplayChecker::check_inode_in_use(InodeNumber inode) {
  const cephfs::Rank rank = cephfs::get_inode_rank(inode);
  const auto [table, is_new] = tables_.try_emplace(rank);
  if (is_new)
    table->second.free_ranges = read_rank_record(context_, scan::kReplayOutcomesDataset, rank).free_inodes;
  if (table->second.is_free(inode)) context_.raise_maximum(get_free_inode_maximum(rank), inode);
}

// The MDS raises an fnode's version without an event when it drops the dentries of removed snapshots. It
// changes the mtime and the rctime only with an event. Each log segment starts with the fnodes of the rank's
// subtree roots, whose rctime follows the changes of every directory below.
void ReplayChecker::check_dirfrags(const evidence::InodeEvidence& evidence) {
  if (evidence.journal_fnodes.empty()) return;
  for (const evidence::FragmentSummary& stored : evidence.fragments) {
    const auto journaled = evidence.journal_fnodes.find(stored.frag);
    if (!stored.fnode || journaled == evidence.journal_fnodes.end() ||
        stored.fnode->version <= journaled->second.version ||
        (stored.fnode->fragstat.mtime <= journaled->second.fragstat.mtime &&
         stored.fnode->rstat.ctime <= journaled->second.rstat.ctime))
      continue;
    if (const std::optional<cephfs::Rank> rank = find_subtree_rank({evidence.inode, stored.frag}))
      context_.raise_maximum(get_outdated_journal_maximum(*rank), 1);
    if (!absl::c_linear_search(evidence.retained_frags, stored.frag)) continue;
    for (const evidence::JournalVersions& versions : evidence.journal_versions) {
      if (versions.frag == stored.frag)
        context_.raise_maximum(get_outdated_journal_maximum(versions.rank), 1);
    }
  }
}

std::optional<cephfs::Rank> ReplayChecker::find_subtree_rank(cephfs::DirfragId root) {
  if (!subtree_ranks_) {
    subtree_ranks_.emplace();
    for (auto cursor = context_.open_cursor(scan::kJournalCoverageDataset, {}); cursor->is_valid();
         cursor->advance()) {
      const scan::JournalCoverage coverage = cursor->get_record();
      std::set<InodeNumber> exported;  // The rank may have exported one fragment of its root.
      for (const auto& [dirfrag, is_root] : coverage.boundaries) {
        if (!is_root || coverage.uncertain_roots.contains(dirfrag)) exported.insert(dirfrag.inode);
      }
      for (const auto& [dirfrag, is_root] : coverage.boundaries) {
        if (!exported.contains(dirfrag.inode))
          subtree_ranks_->emplace(dirfrag, static_cast<cephfs::Rank>(cursor->get_key()));
      }
    }
  }
  const auto found = subtree_ranks_->find(root);
  return found == subtree_ranks_->end() ? std::nullopt : std::optional(found->second);
}

InodeNumber get_free_inode_in_use(const engine::StageResult& resolved, cephfs::Rank rank) {
  return get_count(resolved.maxima, get_free_inode_maximum(rank));
}

std::vector<uint32_t> list_unreplayable_ranks(engine::DatasetReader& reader,
                                              const engine::StageResult& resolved,
                                              StageParameters& parameters) {
  std::vector<uint32_t> ranks;
  for (const cephfs::Rank rank : parameters.settings.ranks) {
    const auto outcome = read_rank_record(reader, scan::kReplayOutcomesDataset, rank);
    const bool is_inactive = absl::c_binary_search(parameters.settings.inactive_ranks, rank);
    const bool is_current =
        (is_inactive ? !has_public_subtree(read_rank_record(reader, scan::kJournalCoverageDataset, rank))
                     : outcome.starts_with_segment) &&
        get_count(resolved.maxima, get_outdated_journal_maximum(rank)) == 0;
    if (is_current) parameters.journal_start_seconds[rank] = outcome.first_seconds;
    if (!is_current || (!is_inactive && !outcome.continues_session_map)) ranks.push_back(rank);
  }
  return ranks;
}

}  // namespace nsrebuild::planner
