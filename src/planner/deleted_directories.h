// The rules for directories that an MDS has removed. They need complete journals: otherwise a lost rename may
// have taken a directory out of a deleted one.
#pragma once

#include "planner/records.h"

namespace nsrebuild::planner {

// Key: a directory for which rules::may_have_lost_entries holds. It is written only if the journals are
// complete.
constexpr Dataset<NoPayload> kIncompleteDirectoriesDataset{"incomplete_directories"};

// Whether a directory that still exists has lost entries. A purged one has no dirfrag either, and its dentry
// can still be stored. resolve_name_conflicts must have run.
bool has_incomplete_directory(engine::DatasetReader& reader);

// The journal of a rank that has exported a directory keeps its hard links after another rank has removed the
// directory. The dirfrag that would refute them is purged.
class StaleLinkFinder {
 public:
  StaleLinkFinder(engine::TaskContext& context, const evidence::Settings& settings)
      : context_(context), settings_(settings) {}

  // Adds a verdict for each such link that has none.
  void cancel_stale_links(const rules::Resolution& resolution, std::vector<rules::LinkDecision>& decisions);

 private:
  engine::TaskContext& context_;
  const evidence::Settings& settings_;
  std::optional<Ancestry> ancestry_;
};

}  // namespace nsrebuild::planner
