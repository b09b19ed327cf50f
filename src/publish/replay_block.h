// Keeps an MDS from replaying the old journals over a job's writes, even after `cephfs-table-tool reset
// session` has removed the interlock. Replay would restore the former primary dentry of a moved file, and
// revert the mount's changes.
//
// The `back` field of each rank's journal pointer names the pointer's own inode. An MDS reads that object as
// the header of an obsolete journal, fails to decode it, and marks its rank damaged. cephfs-journal-tool
// still reads the journal, and `journal reset --force` removes the block along with it. Each function is
// idempotent.
#pragma once

#include "job/filesystem_writer.h"

namespace nsrebuild::publish {

std::vector<store::ObjectId> list_journal_pointers(const evidence::Settings& settings);

// An MDS replaces an absent pointer and then replays. Only with `creates_pointers` is that prevented.
void block_journal_replay(const job::FilesystemWriter& writer, bool creates_pointers = true);
// Call it once the journals agree with the dirfrags: both are repaired, or both are restored.
void unblock_journal_replay(const job::FilesystemWriter& writer);

// If `data`, the data of `object`, is a blocked journal pointer, removes the block from it and returns true.
// Plans and their guards see the pointers in that form.
bool remove_replay_block(const store::ObjectId& object, std::string& data);

}  // namespace nsrebuild::publish
