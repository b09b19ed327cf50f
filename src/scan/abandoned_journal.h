// `ceph fs reset` and `ceph fs new` take a rank out of the MDS map without replaying its journal. Once rank 0
// has served that rank's subtrees, their versions have continued from the stored ones, below the journal's.
#pragma once

#include "scan/log_reader.h"
#include "scan/metablob_extractor.h"

namespace nsrebuild::scan {

// Returns the latest time from which rank 0 has served the whole tree alone, or 0.
cephfs::Time find_sole_service_time(const LogReader& first_rank_journal);

// Whether the rank of `journal` had a subtree at its end, and rank 0 has since served the whole tree alone.
bool is_journal_abandoned(const LogReader& journal, const LogReader& first_rank_journal);

// Extracts each inode's last record as a clean copy at version 0. It names and describes an inode that has
// objects and no other record, and overrules nothing. The report has the whole journal as lost.
evidence::JournalReport extract_abandoned_journal(const LogReader& journal, MetablobExtractor& extractor);

}  // namespace nsrebuild::scan
