#include "planner/journal_authority.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>

#include "scan/journal_coverage.h"

namespace nsrebuild::planner {

JournalAuthority::JournalAuthority(engine::TaskContext& context, const evidence::Settings& settings,
                                   RowReader read_row)
    : context_(context), settings_(settings), read_row_(std::move(read_row)) {}

bool JournalAuthority::covers_inode(const rules::Resolution& resolution) {
  return resolution.summary && resolution.summary->version >= resolution.max_version && resolution.location &&
         covers_link(*resolution.location, find_link_record(resolution));
}

bool JournalAuthority::covers_hard_link(const rules::Resolution& resolution, const evidence::Claim& link) {
  return covers_link(link, {rules::count_stored_links(resolution, link, false) > 0,
                            static_cast<cephfs::Rank>(link.source_object)});
}

bool JournalAuthority::is_complete_authority(cephfs::Rank rank, const evidence::Claim& link) {
  return covers_link(link, {.journal_rank = rank});
}

// Walks up to the nearest subtree boundary. A link on the way is current if it is stored, or if the journal
// of that subtree has it. Any other may have been renamed into another rank's subtree.
bool JournalAuthority::covers_link(evidence::Claim link, LinkRecord record) {
  std::optional<cephfs::Rank> rank;
  for (absl::flat_hash_set<InodeNumber> visited; visited.insert(link.parent).second;) {
    if (!record.is_stored) {
      if (!record.journal_rank || rank.value_or(*record.journal_rank) != record.journal_rank) return false;
      rank = record.journal_rank;
    }
    if (settings_.ranks.size() == 1) return settings_.incomplete_journal_ranks.empty();
    DirectoryRow row = read_row(link.parent);
    const uint32_t hash = cephfs::hash_dentry_name(row.dir_hash, link.name);
    std::vector<Boundary> boundaries;
    absl::c_copy_if(list_boundaries(link.parent), std::back_inserter(boundaries),
                    [&](const Boundary& boundary) { return boundary.frag.contains(hash); });
    // A rank may have exported one fragment of its root.
    const auto is_authority = [&](const Boundary& root) {
      return rank.value_or(root.rank) == root.rank && absl::c_all_of(boundaries, [&](const Boundary& other) {
               return other.rank != root.rank || other.is_root;
             });
    };
    if (!boundaries.empty()) return absl::c_any_of(boundaries, is_authority);
    link = std::move(row.link);
    record = row.link_record;
  }
  return false;
}

void JournalAuthority::prefetch_rows(std::span<const InodeNumber> directories) {
  if (!directories.empty() && settings_.ranks.size() != 1) load_rows(directories);
}

void JournalAuthority::load_rows(std::span<const InodeNumber> directories) {
  std::vector<uint64_t> keys(directories.size());
  absl::c_transform(directories, keys.begin(), evidence::get_inode_key);
  if (!ancestry_) ancestry_.emplace(context_, context_.get_memory_budget() / 8);
  ancestry_->load_ancestors(keys);
}

DirectoryRow JournalAuthority::read_row(InodeNumber directory) {
  if (read_row_) return read_row_(directory);
  load_rows({&directory, 1});
  const DirectoryRow* row = ancestry_->find_row(directory);
  return row != nullptr ? *row : DirectoryRow{};
}

std::span<const JournalAuthority::Boundary> JournalAuthority::list_boundaries(InodeNumber directory) {
  if (!boundaries_) {
    boundaries_.emplace();
    for (const auto cursor = context_.open_cursor(scan::kJournalCoverageDataset, {}); cursor->is_valid();
         cursor->advance()) {
      const auto rank = static_cast<cephfs::Rank>(cursor->get_key());
      if (absl::c_linear_search(settings_.incomplete_journal_ranks, rank)) continue;
      const scan::JournalCoverage coverage = cursor->get_record();
      for (const auto& [dirfrag, is_root] : coverage.boundaries) {
        if (dirfrag.frag.is_valid())
          (*boundaries_)[dirfrag.inode].push_back(
              {dirfrag.frag, rank, is_root && !coverage.uncertain_roots.contains(dirfrag)});
      }
    }
  }
  const auto found = boundaries_->find(directory);
  return found == boundaries_->end() ? std::span<const Boundary>() : found->second;
}

}  // namespace nsrebuild::planner
