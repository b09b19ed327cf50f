#include "lab/simulation/sequence/stored_metadata.h"

#include "lab/simulation/sequence/violation.h"
#include "store/omap_paging.h"

namespace nsrebuild::lab {
namespace {

void add_counts(const cephfs::NestStat& counts, cephfs::NestStat& total) {
  total.byte_count += counts.byte_count;
  total.file_count += counts.file_count;
  total.subdirectory_count += counts.subdirectory_count;
  total.ctime = std::max(total.ctime, counts.ctime);
}

void clear_counts(cephfs::FragStat& fragstat, cephfs::NestStat& rstat) {
  fragstat.file_count = fragstat.subdirectory_count = 0;
  rstat.byte_count = rstat.file_count = rstat.subdirectory_count = 0;
}

StoredDirfrag read_dirfrag(MemoryStore& store, const store::ObjectId& object) {
  try {
    StoredDirfrag dirfrag{
        cephfs::decode_fnode(store.read_object({.object = object, .omap_header = true}).omap_header)};
    store::for_each_omap_entry(store, object, "", [&](const std::string& key, const std::string& value) {
      const std::optional<cephfs::DentryKey> parsed_key = cephfs::parse_dentry_key(key);
      if (!parsed_key || !parsed_key->is_head())
        throw Violation("dirfrag {} has the key '{}'", object.name, key);
      dirfrag.dentries.emplace(parsed_key->name, cephfs::decode_dentry(value));
    });
    return dirfrag;
  } catch (const cephfs::DecodeError&) {
    throw Violation("dirfrag {} is missing or undecodable", object.name);
  }
}

void load_directory(MemoryStore& store, const cephfs::InodeStore& directory, StoredMetadata& metadata) {
  for (const cephfs::Frag frag : directory.frag_tree.get_leaves()) {
    const cephfs::DirfragId id{directory.inode.number, frag};
    const StoredDirfrag& dirfrag = metadata.dirfrags[id] = read_dirfrag(store, get_dirfrag_object(id));
    for (const auto& [name, dentry] : dirfrag.dentries) {
      const EntryName entry{id.inode, name};
      if (metadata.locate_dirfrag(entry) != id)
        throw Violation("{:#x}/{} is in the wrong dirfrag", id.inode, name);
      if (!dentry.is_primary()) continue;
      if (!metadata.primary_names.emplace(dentry.get_inode_number(), entry).second)
        throw Violation("inode {:#x} has two primary dentries", dentry.get_inode_number());
      if (dentry.store.inode.is_directory()) load_directory(store, dentry.store, metadata);
    }
  }
}

}  // namespace

std::map<cephfs::ObjectId, MemoryObject> dump_inode_objects(const MemoryStore& store, store::PoolId pool) {
  std::map<cephfs::ObjectId, MemoryObject> objects;
  for (auto& [object, contents] : store.dump_pool(pool)) {
    if (const auto id = cephfs::parse_object_name(object.name)) objects.emplace(*id, std::move(contents));
  }
  return objects;
}

const cephfs::InodeStore& StoredMetadata::get_inode(InodeNumber inode) const {
  return cephfs::is_base_inode(inode) ? base_inodes.at(inode) : find_dentry(primary_names.at(inode))->store;
}

cephfs::DirfragId StoredMetadata::locate_dirfrag(const EntryName& entry) const {
  const cephfs::InodeStore& directory = get_inode(entry.directory);
  return {entry.directory,
          directory.frag_tree.find_leaf(cephfs::hash_dentry_name(directory.inode.dir_hash, entry.name))};
}

const cephfs::Dentry* StoredMetadata::find_dentry(const EntryName& entry) const {
  const auto& dentries = dirfrags.at(locate_dirfrag(entry)).dentries;
  const auto found = dentries.find(entry.name);
  return found == dentries.end() ? nullptr : &found->second;
}

cephfs::Fnode StoredMetadata::count_dentries(cephfs::DirfragId dirfrag) const {
  cephfs::Fnode fnode = dirfrags.at(dirfrag).fnode;
  clear_counts(fnode.fragstat, fnode.rstat);
  for (const auto& [name, dentry] : dirfrags.at(dirfrag).dentries) {
    const bool is_directory = dentry.is_primary() && dentry.store.inode.is_directory();
    ++(is_directory ? fnode.fragstat.subdirectory_count : fnode.fragstat.file_count);
    if (dentry.is_primary()) add_counts(dentry.store.inode.accounted_rstat, fnode.rstat);
  }
  fnode.accounted_fragstat = fnode.fragstat;
  fnode.accounted_rstat = fnode.rstat;
  return fnode;
}

cephfs::InodeStore StoredMetadata::sum_fnodes(InodeNumber directory) const {
  cephfs::InodeStore store = get_inode(directory);
  cephfs::Inode& inode = store.inode;
  clear_counts(inode.dirstat, inode.rstat);
  inode.rstat.subdirectory_count = 1;
  for (const cephfs::Frag frag : store.frag_tree.get_leaves()) {
    const cephfs::Fnode& fnode = dirfrags.at({directory, frag}).fnode;
    inode.dirstat.file_count += fnode.accounted_fragstat.file_count;
    inode.dirstat.subdirectory_count += fnode.accounted_fragstat.subdirectory_count;
    add_counts(fnode.accounted_rstat, inode.rstat);
  }
  inode.accounted_rstat = inode.rstat;
  return store;
}

StoredMetadata load_metadata(MemoryStore& store) {
  StoredMetadata metadata;
  for (const InodeNumber inode : {cephfs::kRootInode, cephfs::get_mdsdir_inode(0)}) {
    const store::ObjectId object = get_metadata_object(cephfs::format_base_inode_object_name(inode));
    metadata.base_inodes[inode] =
        cephfs::decode_base_inode(store.read_object({object, store::ByteRange{}}).data);
    load_directory(store, metadata.base_inodes[inode], metadata);
  }
  return metadata;
}

}  // namespace nsrebuild::lab
