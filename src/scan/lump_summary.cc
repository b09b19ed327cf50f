#include "scan/lump_summary.h"

#include <absl/algorithm/container.h>

#include "scan/peer_update.h"

namespace nsrebuild::scan {
namespace {

// A clean head dentry was stored before, and is not restored from a journal.
bool has_whole_directory(cephfs::Frag frag, const cephfs::Dirlump& lump) {
  return frag.is_root() && (lump.state & cephfs::kDirlumpComplete) != 0 &&
         absl::c_all_of(lump.full_bits, std::mem_fn(&cephfs::FullBit::is_dirty)) &&
         absl::c_all_of(lump.remote_bits, std::mem_fn(&cephfs::RemoteBit::dirty));
}

// The closed dirfrags of a renamed directory follow its inode to the leader.
bool may_import_dirfrags(const cephfs::JournalEvent& event) {
  const auto* update = std::get_if<cephfs::UpdateEvent>(&event.body);
  if (update == nullptr) return std::holds_alternative<cephfs::ImportStartEvent>(event.body);
  return update->had_peers && absl::c_any_of(update->metablob.lumps, [](const auto& entry) {
           return absl::c_any_of(entry.second.full_bits, [](const cephfs::FullBit& bit) {
             return bit.store.inode.is_directory() && (bit.state & cephfs::kFullBitDirtyParent) != 0;
           });
         });
}

bool has_peers(const cephfs::JournalEvent& event) {
  const auto* update = std::get_if<cephfs::UpdateEvent>(&event.body);
  return update != nullptr ? update->had_peers : std::holds_alternative<cephfs::PeerUpdateEvent>(event.body);
}

void add_directories(std::span<const cephfs::FullBit> bits, std::optional<cephfs::DirfragId> parent,
                     LumpSummary& summary) {
  for (const cephfs::FullBit& bit : bits) {
    const cephfs::Inode& inode = bit.store.inode;
    if (!inode.is_directory()) continue;
    summary.directories.push_back({inode.number, inode.dir_hash});
    if (!parent || bit.last != cephfs::kHeadSnapId) continue;
    summary.directories.back().parent = parent;
    summary.directories.back().name = bit.name;
  }
}

}  // namespace

LumpSummary summarize_lumps(const cephfs::JournalEvent& event) {
  LumpSummary summary{.may_import_dirfrags = may_import_dirfrags(event)};
  const cephfs::MetaBlob* metablob = event.get_metablob();
  if (metablob == nullptr) return summary;
  add_directories(metablob->roots, std::nullopt, summary);
  for (const auto& [dirfrag, lump] : metablob->lumps) {
    if (const auto versions = find_changed_versions(lump, has_peers(event)))
      summary.changed_dirfrags.push_back({dirfrag, versions->first, versions->second});
    if (has_whole_directory(dirfrag.frag, lump)) summary.whole_directories.push_back(dirfrag.inode);
    add_directories(lump.full_bits, dirfrag, summary);
  }
  return summary;
}

}  // namespace nsrebuild::scan
