// The task functions of the planner, in the order in which they run, and the counters that they report.
#pragma once

#include <map>
#include <string>

#include "engine/task.h"
#include "planner/records.h"
#include "rules/files/detached_pools.h"

namespace nsrebuild::planner {

// By inode: applies the rules that need only the inode's own evidence.
void resolve_inodes(engine::TaskContext& context);
// By inode: does the same, under a new number, for each inode that shares its number with another.
void renumber_inodes(engine::TaskContext& context);
// By inode: tells the lost objects of a file from its holes.
void check_objects(engine::TaskContext& context);
// By parent: finds the directories that exist only because an inode below them does.
void require_parents(engine::TaskContext& context);
// By parent: evicts the inodes that only an untrusted backtrace places in an intact directory.
void verify_claims(engine::TaskContext& context);
// By parent: resolves null dentries and name collisions, and finds misplaced dentries.
void resolve_name_conflicts(engine::TaskContext& context);
// By parent: does the same for kListedNamesDataset. Skipped if that is empty.
void resolve_listed_names(engine::TaskContext& context);
// By parent: resolves the names of kDeferredNamesDataset. Skipped if there are none.
void resolve_deferred_names(engine::TaskContext& context);
// By parent: finds every cycle and cuts its weakest edge.
void cut_cycles(engine::TaskContext& context);
// By inode: turns resolutions and verdicts into entry changes.
void place_inodes(engine::TaskContext& context);
// By snapshot id: names the snapshots that are incomplete, uncertain or lost. Skipped if there are none.
void check_snapshots(engine::TaskContext& context);
// One task: builds lost+found.
void fill_lost_found(engine::TaskContext& context);
// By directory whose attributes are lost: infers its layout and owner from its subtree.
void infer_attributes(engine::TaskContext& context);
// By directory: computes what needs its path: statistics deltas, backtraces and audit records.
void trace_paths(engine::TaskContext& context);
// By inode: sums the deltas into a directory's statistics, and completes the audit records with other paths.
void sum_statistics(engine::TaskContext& context);
// By directory: assigns the entry changes to fragments.
void route_changes(engine::TaskContext& context);
// By object: reads the prior contents and encodes the planned ones.
void build_objects(engine::TaskContext& context);
// By inode: checks that the encoded changes give each inode the dentries that were decided.
void check_dentry_counts(engine::TaskContext& context);

constexpr std::string_view kFileCounter = "files";
constexpr std::string_view kDirectoryCounter = "directories";
constexpr std::string_view kChangedInodeCounter = "changed_inodes";
constexpr std::string_view kCustomLayoutMaximum = "has_custom_layouts";
constexpr std::string_view kUnlistedSnapshotCounter = "unlisted_snapshots";
constexpr std::string_view kNewestSnapIdMaximum = "newest_snap_id";

// Returns 0 if `name` is absent.
inline uint64_t get_count(const std::map<std::string, uint64_t>& counts, std::string_view name) {
  const auto found = counts.find(std::string(name));
  return found == counts.end() ? 0 : found->second;
}

inline std::string get_finding_counter(Finding finding) {
  return "finding/" + std::string(audit::get_finding_info(finding).code);
}
// The directories, or the other inodes, that use a pool which is not in the MDS map.
inline std::string get_detached_pool_counter(const rules::DetachedPoolUse& use) {
  return (use.is_directory ? "detached_pool_directories/" : "detached_pool/") + std::to_string(use.pool);
}
// The highest inode number that any evidence names in the range of `rank`.
inline std::string get_highest_inode_maximum(uint32_t rank) {
  return "highest_inode/" + std::to_string(rank);
}

}  // namespace nsrebuild::planner
