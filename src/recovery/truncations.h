// Hands interrupted and scheduled truncations to the MDS, which trims the objects with the file's snapshot
// context.
//
// An MDS resumes a truncation only from a `truncate_start` journal event. The stored dentry has
// truncate_pending cleared, so that no client waits forever if that event is lost, and keeps truncate_from,
// so that a later recovery writes the event again.
#pragma once

#include "engine/job.h"
#include "job/recovery_job.h"
#include "plan/plan.h"
#include "store/cluster.h"

namespace nsrebuild::recovery {

struct TruncatedFile {
  cephfs::InodeNumber inode = 0;
  std::optional<evidence::Claim>
      link;  // The primary dentry that won. It locates a file that has no backtrace.
  NSREBUILD_FIELDS(inode, link)
};

void register_truncation_task(engine::TaskRegistry& registry);

// Returns the inodes with Finding::kTruncateInterrupted or kTruncateScheduled, in key order. Call it once per
// `progress_phase`.
std::vector<TruncatedFile> list_truncated_inodes(engine::StageRunner& runner,
                                                 const plan::PlanSummary& summary,
                                                 const std::string& progress_label);

// Returns the files to which the job's mounts have given a truncate_size that their objects have not seen.
std::vector<TruncatedFile> list_files_truncated_by_mounts(const job::RecoveryJob& job);

// Returns the objects of a fresh journal of `rank`. After a reset, each rank has its strays, and rank 0 the
// whole tree. It resumes those truncations of `files` that are unfinished there, in the repaired tree that
// `reader` shows.
std::map<std::string, std::string> make_rank_journal(store::ObjectReader& reader, cephfs::Rank rank,
                                                     const store::FilesystemInfo& filesystem,
                                                     const std::vector<TruncatedFile>& files);

// Whether list_truncated_inodes has a result.
bool has_truncations(const plan::PlanSummary& summary);

}  // namespace nsrebuild::recovery
