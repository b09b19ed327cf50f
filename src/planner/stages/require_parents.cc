#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>

#include "engine/groups.h"
#include "planner/emitter.h"
#include "planner/stages.h"

namespace nsrebuild::planner {
namespace {

// Whether a requirement of this strength adds something to what earlier stages have recorded.
bool depends_on_descendants(const DirectoryRow* row, bool is_journal_only) {
  return row != nullptr &&
         (row->state == DirectoryRow::kReferenced || row->state == DirectoryRow::kJournalOnly ||
          (row->revision == DirectoryRow::kRequiredByJournal && !is_journal_only));
}

class ParentRequirer {
 public:
  explicit ParentRequirer(engine::TaskContext& context)
      : context_(context),
        emitter_(context),
        round_(emitter_.get_parameters().join_round),
        rows_(context, kIrregularRowsDataset),
        requirements_(context, round_.input) {}

  void require_range() {
    engine::for_each_key_batch(context_, {round_.input}, [&](std::span<const uint64_t> keys) {
      if (rows_.get_memory_bytes() > context_.get_memory_budget()) {
        rows_.clear_rows();
        visited_.clear();
      }
      std::vector<Visit> frontier = read_requirements(keys);
      while (!frontier.empty()) {
        frontier = require_directories(frontier);
        if (round_.output.empty()) continue;
        for (const auto& [parent, is_journal_only] : std::exchange(frontier, {}))
          emitter_.emit_record(round_.output, parent, ParentRequirement{is_journal_only});
      }
    });
  }

 private:
  using Visit = std::pair<InodeNumber, bool>;  // With ParentRequirement::is_journal_only.

  std::vector<Visit> read_requirements(std::span<const uint64_t> keys) {
    std::vector<InodeNumber> inodes;
    absl::c_transform(keys, std::back_inserter(inodes), get_key_inode);
    rows_.load_rows(inodes);
    std::vector<Visit> visits;
    for (const InodeNumber inode : inodes) {
      bool is_journal_only = true;
      bool has_only_hard_links = true;
      requirements_.read_group(get_inode_key(inode), [&](const ParentRequirement& requirement) {
        is_journal_only &= requirement.is_journal_only;
        has_only_hard_links &= requirement.is_hard_link;
      });
      const DirectoryRow* row = rows_.find_row(inode);
      if (row != nullptr && (!has_only_hard_links || row->state == DirectoryRow::kJournalOnly))
        visits.emplace_back(inode, is_journal_only);
    }
    return visits;
  }

  // Returns the visits of the next level.
  std::vector<Visit> require_directories(std::span<const Visit> visits) {
    std::vector<InodeNumber> inodes;
    for (const Visit& visit : visits) inodes.push_back(visit.first);
    rows_.load_rows(inodes);
    std::vector<Visit> next_visits;
    for (const auto& [inode, is_journal_only] : visits) {
      const DirectoryRow* row = rows_.find_row(inode);
      if (!depends_on_descendants(row, is_journal_only) || !visited_.emplace(inode, is_journal_only).second)
        continue;
      require_directory(inode, *row, is_journal_only);
      if (row->link.parent != 0) next_visits.emplace_back(row->link.parent, is_journal_only);
    }
    absl::c_sort(next_visits);
    next_visits.erase(std::unique(next_visits.begin(), next_visits.end()), next_visits.end());
    return next_visits;
  }

  void require_directory(InodeNumber inode, DirectoryRow row, bool is_journal_only) {
    emitter_.emit_record(kLinkDecisionsDataset, inode, rules::LinkDecision{rules::LinkDecision::kRequired});
    if (row.link.parent != 0)
      emitter_.emit_candidate({.inode = inode,
                               .claim = row.link,
                               .is_journal_only = is_journal_only,
                               .absence_proof = row.absence_proof});
    if (row.state == DirectoryRow::kJournalOnly) return;
    row.revision = is_journal_only ? DirectoryRow::kRequiredByJournal : DirectoryRow::kRequired;
    row.state = DirectoryRow::kLive;
    emitter_.emit_revised_row(inode, row);
  }

  engine::TaskContext& context_;
  Emitter emitter_;
  const JoinRound& round_;
  RowTable rows_;
  engine::GroupReader<ParentRequirement> requirements_;
  absl::flat_hash_set<Visit> visited_;
};

}  // namespace

// Several tasks may reach the same directory. Later stages treat their records as one.
void require_parents(engine::TaskContext& context) { ParentRequirer(context).require_range(); }

}  // namespace nsrebuild::planner
