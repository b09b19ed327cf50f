// The metadata of rank 0, loaded from a store as an MDS loads it: from the base inodes down.
#pragma once

#include "cephfs/dirfrag.h"
#include "lab/memory/memory_store.h"
#include "lab/simulation/sequence/model_tree.h"

namespace nsrebuild::lab {

constexpr store::PoolId kSequenceMetadataPool = 1;
constexpr store::PoolId kSequenceDataPool = 2;
// Of every file. It is Ceph's minimum, which keeps sparse files cheap.
constexpr uint32_t kSequenceObjectSize = 64 << 10;

inline cephfs::FileLayout make_file_layout() {
  return {kSequenceObjectSize, 1, kSequenceObjectSize, kSequenceDataPool};
}
inline store::ObjectId get_metadata_object(std::string name) {
  return {kSequenceMetadataPool, "", std::move(name)};
}
inline store::ObjectId get_dirfrag_object(cephfs::DirfragId dirfrag) {
  return get_metadata_object(cephfs::format_object_name(dirfrag.inode, dirfrag.frag.value));
}
inline store::ObjectId get_file_object(InodeNumber inode, uint64_t index) {
  return {kSequenceDataPool, "", cephfs::format_object_name(inode, index)};
}
inline store::ObjectId get_backtrace_object(const cephfs::Inode& inode) {
  return inode.is_directory() ? get_dirfrag_object({inode.number}) : get_file_object(inode.number, 0);
}

inline std::string read_metadata_object(MemoryStore& store, std::string name) {
  return store.read_object({get_metadata_object(std::move(name)), store::ByteRange{}}).data;
}
// Returns the objects of `pool` that are named after an inode.
std::map<cephfs::ObjectId, MemoryObject> dump_inode_objects(const MemoryStore& store, store::PoolId pool);

struct StoredDirfrag {
  cephfs::Fnode fnode;
  std::map<std::string, cephfs::Dentry> dentries;
};

struct StoredMetadata {
  std::map<InodeNumber, cephfs::InodeStore> base_inodes;
  std::map<cephfs::DirfragId, StoredDirfrag> dirfrags;
  std::map<InodeNumber, EntryName> primary_names;

  const cephfs::InodeStore& get_inode(InodeNumber inode) const;
  cephfs::DirfragId locate_dirfrag(const EntryName& entry) const;
  // Returns null if the name does not exist.
  const cephfs::Dentry* find_dentry(const EntryName& entry) const;
  // These return the fnode or the directory's inode with the counts that its dentries or fnodes add up to.
  // As in the MDS, only their accounted statistics count.
  cephfs::Fnode count_dentries(cephfs::DirfragId dirfrag) const;
  cephfs::InodeStore sum_fnodes(InodeNumber directory) const;
};

// Throws Violation unless the dirfrags are decodable and form a tree with one primary dentry per inode.
StoredMetadata load_metadata(MemoryStore& store);

}  // namespace nsrebuild::lab
