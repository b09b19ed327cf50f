// Makes rank 0 replay its journal after `ceph fs set down true`.
//
// A rank that resumes from `stopped` skips its journal. Rank 0 then journals a subtree map without the root,
// which its next failover cannot replay, and may reject the root's dentries. No monitor command but `fs
// reset`, which discards the filesystem's settings, turns a stopped rank into a failed one. The failure of a
// starting daemon does. See journal/bug-failover-after-clean-stop.md.
#pragma once

#include "job/filesystem_writer.h"

namespace nsrebuild::recovery {

// Returns once rank 0 is `in`, and has no daemon that the interlock is about to stop. Call it in
// Phase::kActivating, before the interlock is released. It may be interrupted and repeated.
void fail_stopped_root_rank(engine::Coordinator& coordinator, const job::FilesystemWriter& writer);

// Whether rank 0 has the empty journal of a clean stop, in which a replay finds no subtrees.
bool has_empty_root_journal(const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
