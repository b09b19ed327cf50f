#include "planner/discarded_updates.h"

#include "planner/dirfrag_reader.h"
#include "rules/discarded_updates.h"
#include "scan/journal_diagnosis.h"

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
  if (!headerless_ranks_) {
    headerless_ranks_.emplace();
    for (const auto cursor = context_.open_cursor(scan::kJournalDiagnosesDataset, {}); cursor->is_valid();
         cursor->advance()) {
      if (cursor->get_record().may_have_discarded_entries) headerless_ranks_->insert(cursor->get_key());
    }
  }
  return headerless_ranks_->contains(rank);
}

}  // namespace nsrebuild::planner
