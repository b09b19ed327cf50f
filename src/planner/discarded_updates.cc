#include "planner/discarded_updates.h"

#include "planner/dirfrag_reader.h"
#include "rules/discarded_updates.h"

namespace nsrebuild::planner {

void DiscardedUpdateRestrictor::restrict_access(const evidence::InodeEvidence& evidence,
                                                rules::Resolution& resolution) {
  if (rules::has_journaled_update(evidence, resolution) &&
      may_have_discarded_entries(evidence.journal_primary->rank)) {
    rules::restrict_discarded_update(
        evidence, make_dentry_reader(context_.get_store(), settings_.metadata_pool, evidence.inode),
        resolution);
  }
}

bool DiscardedUpdateRestrictor::may_have_discarded_entries(cephfs::Rank rank) {
  const auto found = get_diagnoses().find(rank);
  return found != get_diagnoses().end() && found->second.may_have_discarded_entries;
}

bool DiscardedUpdateRestrictor::has_reset_leftovers() {
  return std::ranges::any_of(get_diagnoses(),
                             [](const auto& entry) { return entry.second.has_reset_leftovers; });
}

const std::map<uint64_t, scan::JournalDiagnosis>& DiscardedUpdateRestrictor::get_diagnoses() {
  if (!diagnoses_) {
    diagnoses_.emplace();
    for (const auto cursor = context_.open_cursor(scan::kJournalDiagnosesDataset, {}); cursor->is_valid();
         cursor->advance()) {
      (*diagnoses_)[cursor->get_key()] = cursor->get_record();
    }
  }
  return *diagnoses_;
}

}  // namespace nsrebuild::planner
