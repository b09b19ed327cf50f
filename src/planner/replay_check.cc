#include "planner/replay_check.h"

#include <absl/algorithm/container.h>

#include "engine/groups.h"
#include "planner/dirfrag_reader.h"
#include "planner/object_writers.h"
#include "planner/stages.h"
#include "scan/journal_coverage.h"
#include "scan/replay_outcome.h"

namespace nsrebuild::planner {
namespace {

std::string get_free_inode_maximum(cephfs::Rank rank) { return "free_inode_in_use/" + std::to_string(rank); }

constexpr size_t kMaxWritersPerRead = 1024;
// The values of get_outdated_journal_maximum.
constexpr uint64_t kLaterDirfrag = 1;
constexpr uint64_t kLaterDirfragOfMds = 2;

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

// The MDS raises an fnode's version by one without an event, before a split and when it drops the dentries of
// removed snapshots. It changes the mtime and the rctime only with an event. But one mtime in the future
// fixes the rctime of every ancestor, so only the version can show a later change there.
bool ReplayChecker::has_later_change(const evidence::FragmentSummary::Fnode& stored,
                                     const evidence::FragmentSummary::Fnode& journaled) {
  if (stored.version <= journaled.version) return false;
  if (stored.fragstat.mtime > journaled.fragstat.mtime || stored.rstat.ctime > journaled.rstat.ctime)
    return true;
  load_coverage();
  return stored.version > journaled.version + 1 && journaled.rstat.ctime.seconds > last_event_seconds_;
}

// Each log segment starts with the fnodes of the rank's subtree roots, which follow the changes of every
// directory below.
void ReplayChecker::check_dirfrags(const evidence::InodeEvidence& evidence) {
  if (evidence.journal_fnodes.empty()) return;
  for (const evidence::FragmentSummary& stored : evidence.fragments) {
    const auto journaled = evidence.journal_fnodes.find(stored.frag);
    if (!stored.fnode || journaled == evidence.journal_fnodes.end() ||
        !has_later_change(*stored.fnode, journaled->second))
      continue;
    const cephfs::DirfragId dirfrag{evidence.inode, stored.frag};
    const auto report_rank = [&](cephfs::Rank rank) {
      context_.raise_maximum(get_outdated_journal_maximum(rank), kLaterDirfrag);
      // The first event of a journal that a recovery has emptied has fnodes of version 0, which are no
      // copies.
      if (journaled->second.version > 0) later_dirfrags_.push_back({rank, dirfrag});
    };
    load_coverage();
    if (const auto root = subtree_ranks_->find(dirfrag); root != subtree_ranks_->end())
      report_rank(root->second);
    if (!absl::c_linear_search(evidence.retained_frags, stored.frag)) continue;
    for (const evidence::JournalVersions& versions : evidence.journal_versions) {
      if (versions.frag == stored.frag) report_rank(versions.rank);
    }
  }
  if (later_dirfrags_.size() >= kMaxWritersPerRead) check_writers();
}

// A replaced job or its mount also leaves later dirfrags, but they write as clients.
void ReplayChecker::check_writers() {
  if (later_dirfrags_.empty()) return;
  std::vector<store::ReadRequest> requests(later_dirfrags_.size());
  for (size_t index = 0; index < requests.size(); ++index) {
    requests[index].object = get_dirfrag_object(metadata_pool_, later_dirfrags_[index].dirfrag);
    requests[index].truncate_sequence = true;
  }
  const std::vector<store::ReadResult> results = context_.get_store().read_batch(requests);
  std::vector<evidence::DataObject> objects(results.size(), {.pool = metadata_pool_});
  std::vector<InodeObject> inode_objects;
  for (size_t index = 0; index < results.size(); ++index) {
    objects[index].stat = {.mtime_ns = results[index].mtime_ns, .writer_id = results[index].writer_id};
    inode_objects.push_back({later_dirfrags_[index].dirfrag.inode, &objects[index]});
  }
  // An undone job has replaced the writer, and has restored the mtime.
  ObjectWriters(context_).restore_writers(inode_objects);
  for (size_t index = 0; index < results.size(); ++index) {
    const evidence::ObjectStat& stat = *objects[index].stat;
    if (!results[index].exists || stat.writer_id != uint64_t{0}) continue;
    context_.raise_maximum(get_outdated_journal_maximum(later_dirfrags_[index].rank), kLaterDirfragOfMds);
    context_.get_output(kObjectWritersDataset)
        .append_record(get_inode_key(inode_objects[index].inode), ObjectWriter{metadata_pool_, "", stat});
  }
  later_dirfrags_.clear();
}

void ReplayChecker::load_coverage() {
  if (subtree_ranks_) return;
  subtree_ranks_.emplace();
  for (auto cursor = context_.open_cursor(scan::kJournalCoverageDataset, {}); cursor->is_valid();
       cursor->advance()) {
    const scan::JournalCoverage coverage = cursor->get_record();
    last_event_seconds_ = std::max(last_event_seconds_, coverage.last_seconds);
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

bool is_older_journal_copy(const engine::StageResult& resolved, cephfs::Rank rank) {
  return get_count(resolved.maxima, get_outdated_journal_maximum(rank)) == kLaterDirfragOfMds;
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
