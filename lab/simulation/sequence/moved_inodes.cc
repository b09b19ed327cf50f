#include "lab/simulation/sequence/moved_inodes.h"

#include <spdlog/spdlog.h>

#include "evidence/plausibility.h"
#include "lab/simulation/sequence/journal_replay.h"
#include "lab/simulation/sequence/stored_metadata.h"

namespace nsrebuild::lab {
namespace {

struct StoredPrimary {
  store::ObjectId dirfrag;
  std::string omap_key;
  std::string header;
  cephfs::InodeStore store;
};

std::multimap<InodeNumber, StoredPrimary> list_stored_primaries(const MemoryStore& store) {
  std::multimap<InodeNumber, StoredPrimary> primaries;
  for (const auto& [id, object] : dump_inode_objects(store, kSequenceMetadataPool)) {
    const store::ObjectId dirfrag = get_metadata_object(cephfs::format_object_name(id.inode, id.index));
    for (const auto& [key, value] : object.omap) {
      if (const std::optional<cephfs::Dentry> dentry = decode_primary_dentry(value))
        primaries.emplace(dentry->get_inode_number(),
                          StoredPrimary{dirfrag, key, object.omap_header, dentry->store});
    }
  }
  return primaries;
}

std::map<InodeNumber, uint64_t> read_newest_versions(const MemoryStore& store) {
  std::map<InodeNumber, uint64_t> versions;
  for (const auto& [inode, primary] : list_stored_primaries(store))
    versions[inode] = std::max(versions[inode], primary.store.inode.version);
  return versions;
}

bool is_restricted_to_root(const ModelInode& inode) {
  return inode.uid == 0 && inode.gid == 0 &&
         (S_ISLNK(inode.type) || inode.permissions == (S_ISDIR(inode.type) ? 0700 : 0600));
}

// Whether its first object holds all that the model knows of the file, apart from its owner, mode and mtime.
bool is_restorable_file(MemoryStore& store, const cephfs::InodeStore& file) {
  const store::ReadResult object = store.read_object({get_file_object(file.inode.number, 0)});
  return S_ISREG(file.inode.mode) && file.inode.nlink == 1 && file.xattrs.empty() && object.exists &&
         object.size == file.inode.size;
}

}  // namespace

void MovedInodes::record_stored_inodes() { stored_versions_ = read_newest_versions(store_); }

size_t MovedInodes::record_inodes_in_transit() {
  const std::map<InodeNumber, uint64_t> versions = read_newest_versions(store_);
  return std::ranges::count_if(stored_versions_, [&](const auto& stored) {
    const auto found = versions.find(stored.first);
    const bool is_in_transit = found == versions.end() || found->second < stored.second;
    return is_in_transit && inodes_in_transit_.insert(stored.first).second;
  });
}

void MovedInodes::accept_restrictions(const ModelTree& actual) {
  for (const InodeNumber number : std::exchange(inodes_in_transit_, {})) {
    const auto found = actual.inodes.find(number);
    if (found == actual.inodes.end() || !is_restricted_to_root(found->second)) continue;
    model_.update_trees([&](ModelTree& tree) {
      ModelInode& inode = tree.inodes.at(number);
      inode.permissions = found->second.permissions;
      inode.uid = found->second.uid;
      inode.gid = found->second.gid;
    });
  }
}

bool MovedInodes::change_mode_and_lose_dentry(Simulator& simulator) {
  const auto primaries = list_stored_primaries(store_);
  const std::map<InodeNumber, cephfs::Inode> journaled_inodes = read_journaled_inodes(store_);
  std::vector<StoredPrimary> candidates;
  for (const ModelPath& path : model_.get_tree().list_paths()) {
    // Only the backtrace records such a name.
    if (!path.entry.name.starts_with("moved") || primaries.count(path.inode) != 1 ||
        journaled_inodes.contains(path.inode))
      continue;
    const StoredPrimary& primary = primaries.find(path.inode)->second;
    if (is_restorable_file(store_, primary.store) && evidence::try_decode_fnode(primary.header))
      candidates.push_back(primary);
  }
  if (candidates.empty()) return false;

  const StoredPrimary& primary = simulator.draw_element(candidates);
  const InodeNumber number = primary.store.inode.number;
  spdlog::info("a client gives inode {:#x} mode 600, and its dentry in {} is lost", number,
               primary.dirfrag.name);
  cephfs::Fnode fnode = cephfs::decode_fnode(primary.header);
  ++fnode.version;
  store_.write_object({.object = primary.dirfrag,
                       .omap_header = cephfs::encode_fnode(fnode),
                       .remove_omap_keys = {primary.omap_key}});
  model_.update_trees([&](ModelTree& tree) {
    ModelInode& inode = tree.inodes.at(number);
    inode = {.permissions = 0600, .size = inode.size, .words = inode.words};
  });
  return true;
}

}  // namespace nsrebuild::lab
