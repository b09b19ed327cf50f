// Keeps MDS daemons from starting between a job's first write and its reopening or undo. `joinable` alone
// does not: `fs set max_mds` sets it, and so does a paused coordinator of an earlier job. An MDS would replay
// its older journal over the job's writes, and a paused publisher would overwrite those of its clients.
//
// The interlock is in the session maps (job/interlock_keys.h), so the stages of publish/object_stage.h skip
// their planned changes, and these functions make them instead. Each function is idempotent.
#pragma once

#include "job/filesystem_writer.h"

namespace nsrebuild::publish {

// Only stores the keys, so it suits a stale job.
void set_mds_interlock(const job::FilesystemWriter& writer);
// Stores the keys, and records that no MDS has run since the job was created. Throws Error(kRefused) if one
// has. From then on, an MDS that the keys stop does not make the job stale.
void hold_mds_interlock(const job::FilesystemWriter& writer);

// Removes the sessions, and keeps the interlock.
void reset_session_maps(const job::FilesystemWriter& writer);
// Removes the keys, and keeps the sessions, which may be those of a later MDS.
void release_mds_interlock(const job::FilesystemWriter& writer);
// Restores the session maps as the plan in `datasets` saw them. That releases the interlock, unless an
// earlier job had left it or `keeps_interlock` is set.
void restore_session_maps(const job::FilesystemWriter& writer, engine::DatasetReader& datasets,
                          bool keeps_interlock = false);

}  // namespace nsrebuild::publish
