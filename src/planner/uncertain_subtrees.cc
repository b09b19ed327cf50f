#include "planner/uncertain_subtrees.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <set>

#include "base/time_text.h"
#include "planner/path_readers.h"
#include "scan/journal_coverage.h"

namespace nsrebuild::planner {
namespace {

// With more subtree roots and pins, the whole tree is reported as one subtree.
constexpr size_t kMaxBoundaryCount = 20000;
constexpr uint64_t kAncestryBytes = 32 << 20;
constexpr uint32_t kHashCount = cephfs::kFragHashMask + 1;

// What the journals and pins say about the authority of one directory's dirfrags.
struct Boundary {
  std::set<cephfs::Frag> intact_frags;  // Subtree roots of complete journals.
  std::set<cephfs::Frag> other_frags;   // The bounds of those subtrees.
  std::optional<uint32_t> pin;
};

// Returns how many hashes of `range` are in any of `frags`.
uint32_t count_covered_hashes(const std::set<cephfs::Frag>& frags, cephfs::Frag range) {
  uint32_t count = 0;
  std::optional<cephfs::Frag> previous;  // A frag sorts before its children.
  for (const cephfs::Frag frag : frags) {
    if (frag.contains(range)) return kHashCount >> range.get_bits();
    if (!range.contains(frag) || (previous && previous->contains(frag))) continue;
    count += kHashCount >> frag.get_bits();
    previous = frag;
  }
  return count;
}

bool has_uncovered_frag(const Boundary& boundary) {
  return absl::c_any_of(boundary.other_frags, [&](cephfs::Frag frag) {
    return count_covered_hashes(boundary.intact_frags, frag) < kHashCount >> frag.get_bits();
  });
}

class SubtreeFinder {
 public:
  SubtreeFinder(engine::DatasetReader& reader, const std::vector<plan::DamagedJournal>& journals,
                int64_t first_data_pool)
      : journals_(journals), first_data_pool_(first_data_pool), ancestry_(reader, kAncestryBytes) {
    for (const plan::DamagedJournal& journal : journals)
      end_seconds_ = std::max(end_seconds_, journal.last_write_seconds);
    read_boundaries(reader);
  }

  void classify_boundaries() {
    std::vector<uint64_t> keys;
    keys.reserve(boundaries_.size());
    for (const auto& [inode, boundary] : boundaries_) keys.push_back(get_inode_key(inode));
    ancestry_.load_ancestors(keys);
    std::vector<std::pair<size_t, InodeNumber>> inodes_by_depth;
    inodes_by_depth.reserve(boundaries_.size());
    for (const auto& [inode, boundary] : boundaries_)
      inodes_by_depth.emplace_back(ancestry_.list_chain(inode).size(), inode);
    absl::c_sort(inodes_by_depth);
    for (const auto& [depth, inode] : inodes_by_depth) classify_directory(ancestry_.list_chain(inode));
  }

  // Returns the btime of the first of `births` whose dentry `rank` may have had at the failure, or 0. Another
  // rank's write of a backtrace says nothing about this rank's journal.
  uint32_t find_trimming_seconds(uint32_t rank, const std::vector<DirectoryBirth>& births) {
    std::vector<uint64_t> keys;
    keys.reserve(births.size());
    for (const DirectoryBirth& birth : births) keys.push_back(get_inode_key(birth.inode));
    ancestry_.load_ancestors(keys);
    for (const DirectoryBirth& birth : births) {
      const rules::LostChanges* changes = find_enclosing_changes(ancestry_.list_chain(birth.inode));
      if (changes != nullptr && absl::c_linear_search(changes->ranks, rank)) return birth.seconds;
    }
    return 0;
  }

  // The journals must have their start_seconds.
  std::vector<rules::FindingGroup> take_findings() {
    for (rules::FindingGroup& findings : findings_) {
      rules::LostChanges& changes = *findings.record.lost_changes;
      changes.start_seconds = UINT32_MAX;
      for (const plan::DamagedJournal& journal : journals_) {
        if (absl::c_linear_search(changes.ranks, journal.rank))
          changes.start_seconds = std::min(changes.start_seconds, journal.start_seconds);
      }
      findings.notes = {
          {Finding::kSubtreeUncertain,
           fmt::format("rank {}: changes {}{}", fmt::join(changes.ranks, " or "),
                       changes.start_seconds == 0 ? "since an unknown time"
                                                  : "since " + format_time(changes.start_seconds),
                       changes.is_partial ? ", in some of its dirfrags" : "")}};
    }
    return std::move(findings_);
  }

 private:
  bool is_damaged(uint32_t rank) const {
    return std::ranges::binary_search(journals_, rank, {}, &plan::DamagedJournal::rank);
  }

  void read_boundaries(engine::DatasetReader& reader) {
    for (auto cursor = reader.open_cursor(scan::kJournalCoverageDataset, {}); cursor->is_valid();
         cursor->advance()) {
      const auto rank = static_cast<uint32_t>(cursor->get_key());
      const auto coverage = cursor->get_record();
      end_seconds_ = std::max(end_seconds_, coverage.last_seconds);
      // A lost entry may have exported any subtree of a damaged journal to another damaged rank.
      if (is_damaged(rank)) continue;
      for (const auto& [dirfrag, is_root] : coverage.boundaries) {
        if (!dirfrag.frag.is_valid()) continue;
        Boundary& boundary = boundaries_[dirfrag.inode];
        (is_root ? boundary.intact_frags : boundary.other_frags).insert(dirfrag.frag);
      }
    }
    for (auto cursor = reader.open_cursor(kExportPinsDataset, {});
         cursor->is_valid() && boundaries_.size() <= kMaxBoundaryCount; cursor->advance()) {
      if (const auto rank = cursor->get_record(); is_damaged(rank))
        boundaries_[get_key_inode(cursor->get_key())].pin = rank;
    }
    if (boundaries_.size() > kMaxBoundaryCount) boundaries_.clear();
    boundaries_[cephfs::kRootInode].other_frags.insert(cephfs::Frag{});
  }

  // Returns the finding that covers the parent of `chain`, or null. Its ancestors must be classified.
  rules::LostChanges* find_enclosing_changes(std::span<const Ancestor> chain) {
    for (const Ancestor& ancestor : chain.subspan(1)) {
      if (const auto found = finding_indexes_.find(ancestor.inode); found != finding_indexes_.end())
        return found->second ? &*findings_[*found->second].record.lost_changes : nullptr;
    }
    return nullptr;
  }

  void classify_directory(std::span<const Ancestor> chain) {
    const auto [inode, row] = chain.front();
    if (row == nullptr || !row->accepts_entries() || row->is_deleted || cephfs::is_mdsdir(chain.back().inode))
      return;
    const Boundary& boundary = boundaries_.at(inode);
    rules::LostChanges* enclosing = find_enclosing_changes(chain);
    if (count_covered_hashes(boundary.intact_frags, {}) == kHashCount) {
      finding_indexes_[inode] = std::nullopt;
      if (enclosing != nullptr) {
        enclosing->intact_subtrees.push_back(
            {format_path(chain, ""), find_directory_readers(ancestry_, inode)});
      }
      return;
    }
    std::vector<uint32_t> ranks;
    if (boundary.pin) ranks = {*boundary.pin};
    bool is_partial = !boundary.intact_frags.empty();
    if (enclosing == nullptr) {
      if (!has_uncovered_frag(boundary)) return;
      is_partial |= count_covered_hashes(boundary.other_frags, {}) < kHashCount;
    } else if (!is_partial && (ranks.empty() || ranks == enclosing->ranks)) {
      return;
    }
    if (ranks.empty()) {
      for (const plan::DamagedJournal& journal : journals_) ranks.push_back(journal.rank);
    }
    add_finding(chain, {.ranks = std::move(ranks), .end_seconds = end_seconds_, .is_partial = is_partial});
  }

  rules::DataLocation find_data_location(std::span<const Ancestor> chain) const {
    for (const Ancestor& ancestor : chain) {
      if (ancestor.row == nullptr || ancestor.row->layout.pool < 0) continue;
      return {ancestor.row->layout.pool, evidence::expand_layout(ancestor.row->layout).pool_namespace};
    }
    return {first_data_pool_};
  }

  void add_finding(std::span<const Ancestor> chain, rules::LostChanges changes) {
    const InodeNumber inode = chain.front().inode;
    finding_indexes_[inode] = findings_.size();
    findings_.push_back({.parent = inode,
                         .record = {.inode = inode,
                                    .file_type = DT_DIR,
                                    .data_location = find_data_location(chain),
                                    .lost_changes = std::move(changes)}});
  }

  const std::vector<plan::DamagedJournal>& journals_;
  int64_t first_data_pool_;
  Ancestry ancestry_;
  uint32_t end_seconds_ = 0;
  std::map<InodeNumber, Boundary> boundaries_;
  std::vector<rules::FindingGroup> findings_;
  std::map<InodeNumber, std::optional<size_t>> finding_indexes_;  // nullopt for an intact subtree.
};

}  // namespace

std::vector<rules::FindingGroup> list_uncertain_subtrees(engine::Coordinator& runner,
                                                         std::vector<plan::DamagedJournal>& journals,
                                                         const evidence::Settings& settings) {
  if (journals.empty()) return {};
  SubtreeFinder finder(runner, journals, settings.data_pools.front());
  finder.classify_boundaries();
  for (plan::DamagedJournal& journal : journals) {
    if (journal.start_seconds == 0) {
      journal.start_seconds = finder.find_trimming_seconds(
          journal.rank, list_stored_births(runner, journal.rank, settings.metadata_pool));
    }
    // The clocks of clients and daemons may differ.
    if (journal.last_write_seconds != 0)
      journal.start_seconds = std::min(journal.start_seconds, journal.first_write_seconds);
  }
  return finder.take_findings();
}

}  // namespace nsrebuild::planner
