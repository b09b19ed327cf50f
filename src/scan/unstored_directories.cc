#include "scan/unstored_directories.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>

namespace nsrebuild::scan {

void UnstoredDirectories::add_event(const cephfs::JournalEvent& event, const LumpSummary& lumps) {
  for (const LumpSummary::Directory& directory : lumps.directories)
    dir_hashes_[directory.inode] = directory.dir_hash;
  for (const LumpSummary::Directory& directory : lumps.directories) {
    if (directory.parent) link_directory(directory.inode, *directory.parent, directory.name);
  }
  complete_.insert(lumps.whole_directories.begin(), lumps.whole_directories.end());
  // The later entries of these directories are in the importer's journal, which may have been trimmed. While
  // it has the import, it has a whole copy of each that is still unstored.
  if (const auto* exported = std::get_if<cephfs::ExportEvent>(&event.body)) {
    for (const cephfs::InodeNumber inode : list_subtree(exported->base, exported->bounds))
      complete_.erase(inode);
  } else if (const auto* start = std::get_if<cephfs::ImportStartEvent>(&event.body)) {
    importing_directories_[start->base] = lumps.whole_directories;
  } else if (const auto* finish = std::get_if<cephfs::ImportFinishEvent>(&event.body)) {
    const auto imported = importing_directories_.extract(finish->base);
    if (!imported || finish->success) return;
    for (const cephfs::InodeNumber inode : imported.mapped()) complete_.erase(inode);
  }
}

void UnstoredDirectories::link_directory(cephfs::InodeNumber directory, cephfs::DirfragId parent,
                                         std::string_view name) {
  if (const auto dir_hash = dir_hashes_.find(parent.inode); dir_hash != dir_hashes_.end()) {
    const uint32_t hash = cephfs::hash_dentry_name(dir_hash->second, name) & cephfs::kFragHashMask;
    if (parent.frag.contains(hash)) parent.frag = cephfs::Frag{}.get_child(hash, cephfs::kFragHashBits);
  }
  const cephfs::InodeNumber previous = std::exchange(parents_[directory], parent.inode);
  if (previous != parent.inode) children_.erase({previous, directory});
  children_[{parent.inode, directory}] = parent.frag;
}

std::vector<cephfs::InodeNumber> UnstoredDirectories::list_subtree(
    cephfs::DirfragId base, std::span<const cephfs::DirfragId> bounds) const {
  std::vector<cephfs::InodeNumber> directories;
  absl::flat_hash_set<cephfs::InodeNumber> visited{base.inode};
  for (const cephfs::DirfragId& bound : bounds) {
    if (bound.frag.is_root()) visited.insert(bound.inode);
  }
  for (std::vector pending{base}; !pending.empty();) {
    const cephfs::DirfragId dirfrag = pending.back();
    pending.pop_back();
    directories.push_back(dirfrag.inode);
    for (auto child = children_.lower_bound({dirfrag.inode, 0});
         child != children_.end() && child->first.first == dirfrag.inode; ++child) {
      const cephfs::InodeNumber inode = child->first.second;
      const cephfs::Frag frag = child->second;
      const auto is_bound = [&](const cephfs::DirfragId& bound) {
        return bound.inode == dirfrag.inode && bound.frag.contains(frag);
      };
      if (absl::c_any_of(bounds, is_bound)) continue;
      if ((frag.contains(dirfrag.frag) || dirfrag.frag.contains(frag)) && visited.insert(inode).second)
        pending.push_back({inode});
    }
  }
  return directories;
}

}  // namespace nsrebuild::scan
