#include "rules/location/renumbered_entries.h"

#include <absl/algorithm/container.h>

#include "cephfs/backtrace.h"
#include "evidence/plausibility.h"

namespace nsrebuild::rules {
namespace {

// Whether `entry` belongs to the directory of `renumbering`, or to an earlier one.
bool follows_renumbering(const Candidate& entry, cephfs::SnapId last, const Renumbering& renumbering,
                         const evidence::Settings& settings, BacktraceReader read_backtrace) {
  const std::optional<evidence::StoredPrimary>& later = renumbering.later_directory;
  if (!later) return true;
  if (last < (later->summary.versions ? later->summary.versions->oldest_snap_id : later->summary.first))
    return true;
  if (!entry.dentry) return false;
  const evidence::InodeSummary& summary = entry.dentry->summary;
  if (summary.birth_seconds >= later->summary.birth_seconds) return false;
  if (summary.ctime_ceiling <= later->summary.birth_seconds) return true;
  // It has changed since the later directory was created, perhaps by a rename into that directory.
  const int64_t pool = summary.directory ? settings.metadata_pool : summary.layout.pool;
  if (!summary.directory && !absl::c_linear_search(settings.data_pools, pool)) return true;
  const std::string bytes = read_backtrace(pool);
  cephfs::BacktraceView backtrace;
  return !evidence::try_decode_backtrace(bytes, entry.inode, backtrace) || backtrace.ancestors.size() < 2 ||
         backtrace.ancestors[1].parent != later->address.parent ||
         backtrace.ancestors[1].name != later->address.name;
}

}  // namespace

InodeNumber find_new_parent(const Candidate& entry, cephfs::SnapId last,
                            std::span<const Renumbering> renumberings, const Settings& settings,
                            BacktraceReader read_backtrace) {
  InodeNumber new_parent = 0;
  for (const Renumbering& renumbering : renumberings) {
    if (!follows_renumbering(entry, last, renumbering, settings, read_backtrace)) break;
    new_parent = renumbering.new_number;
  }
  return new_parent;
}

}  // namespace nsrebuild::rules
