// Keeps rank 0 read-only while ranks are registered. A new rank takes every inode number for free, so a
// client that created a file on it would overwrite an old one. A read-only rank 0 exports no subtree and
// accepts no change, however long the registration stays interrupted.
//
// An MDS becomes read-only if it cannot decode its purge queue's header. The plan has such a header if the
// MDS map lacks ranks. See journal/mds-map-evidence.md.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Whether an MDS that takes rank 0 now becomes read-only.
bool has_read_only_header(const job::RecoveryJob& job);

// An MDS that has loaded its tables before it has read that header marks its rank damaged instead of becoming
// read-only. It has written nothing, so the rank can be released again.
bool has_failed_read_only_start(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem);

// Whether make_root_rank_writable has steps left.
bool is_root_rank_read_only(const job::RecoveryJob& job);

// Writes the header of an empty queue, fails the daemon that may have read the other one, and waits for its
// successor. Call it in Phase::kActivating, once all ranks are registered. It may be interrupted and
// repeated.
void make_root_rank_writable(engine::Coordinator& coordinator, const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
