// Which subtrees a rank had at the end of its journal, and until when that journal is complete.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "cephfs/journal.h"
#include "cephfs/journal_event.h"
#include "evidence/records.h"

namespace nsrebuild::scan {

struct JournalCoverage {
  // True for the root of one of the rank's subtrees, and false for a bound, which another rank has.
  std::map<cephfs::DirfragId, bool> boundaries;
  // The stamp of the last event before the first lost entry, or 0 if the first entry may be lost.
  uint32_t complete_seconds = 0;
  uint32_t last_seconds = 0;  // The newest stamp.
  // The roots that may have merged into an enclosing subtree, and left the rank with that.
  std::set<cephfs::DirfragId> uncertain_roots;
  NSREBUILD_FIELDS(boundaries, complete_seconds, last_seconds, uncertain_roots)
};
// Key: the rank.
constexpr Dataset<JournalCoverage> kJournalCoverageDataset{"journal_coverage"};

class CoverageTracker {
 public:
  // Call it for every valid event, in journal order.
  void add_event(const cephfs::JournalEvent& event, cephfs::ByteRange entry);
  JournalCoverage make_coverage(const evidence::JournalReport& report) const;

 private:
  void import_subtree(cephfs::DirfragId base, const std::vector<cephfs::DirfragId>& bounds);
  void export_subtree(cephfs::DirfragId base, const std::vector<cephfs::DirfragId>& bounds);

  JournalCoverage coverage_;
  bool may_have_merged_subtrees_ = false;  // An import or a rename follows the last subtree map.
  std::map<cephfs::DirfragId, std::vector<cephfs::DirfragId>> importing_bounds_;  // By base.
  std::optional<cephfs::ByteRange> contiguous_entries_;                           // From the first one on.
};

}  // namespace nsrebuild::scan
