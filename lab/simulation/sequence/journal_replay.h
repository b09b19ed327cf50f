// What an MDS does to a filesystem whose journal has not been reset.
#pragma once

#include "cephfs/dirfrag.h"
#include "lab/memory/memory_store.h"

namespace nsrebuild::lab {

// Whether the session map has a key that is not a client's name. The MDS then stops before its journal.
bool has_corrupt_session_map(MemoryStore& store, uint32_t rank = 0);
// Removes those keys from the session maps of `rank_count` ranks, as `cephfs-table-tool reset session` does.
void remove_interlock_keys(MemoryStore& store, uint32_t rank_count);
// Adds the session of a client to rank 0's session map, and returns its address.
std::string add_client_session(MemoryStore& store, uint32_t global_id);
// Whether the header of rank 0's purge queue is undecodable. The MDS then is read-only.
bool has_corrupt_purge_queue(MemoryStore& store);

// Gives each stored inode the mode and owner of its last event in rank 0's journal, as replay and a flush do.
// It moves no dentry, so that the model holds on a half-published tree. Returns the number of changed inodes.
uint64_t replay_journaled_attributes(MemoryStore& store);

// Returns the newest copy of each inode in the journal of rank 0, or nothing if that is damaged.
std::map<cephfs::InodeNumber, cephfs::Inode> read_journaled_inodes(MemoryStore& store);

// Returns nullopt if `value` is corrupt or is another kind of dentry.
std::optional<cephfs::Dentry> decode_primary_dentry(const std::string& value);

}  // namespace nsrebuild::lab
