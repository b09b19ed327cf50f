#include "scan/peer_update.h"

#include <absl/algorithm/container.h>

#include "evidence/plausibility.h"

namespace nsrebuild::scan {
namespace {

using cephfs::InodeNumber;

std::optional<cephfs::RenameRollback> try_decode_rename(const cephfs::PeerUpdateEvent& prepare) {
  cephfs::RenameRollback rollback;
  const auto decode = [&] {
    rollback = cephfs::decode_rename_rollback(prepare.rollback);
    const cephfs::RenamedDentry& source = rollback.source;
    if (source.primary_inode == 0) evidence::check_remote_link(source.remote_inode, source.remote_type);
    evidence::require_plausible(
        source.primary_inode == 0 || evidence::is_linkable_inode(source.primary_inode), "inode number");
    evidence::require_plausible(evidence::is_tree_inode(rollback.destination.dirfrag.inode), "dirfrag");
  };
  if (prepare.request_type != cephfs::PeerRequestType::kRename || !evidence::try_decode(decode))
    return std::nullopt;
  return rollback;
}

// Returns the dirty head dentry of `inode` and its dirfrag.
std::pair<const cephfs::FullBit*, cephfs::DirfragId> find_dirty_primary(const cephfs::MetaBlob& metablob,
                                                                        InodeNumber inode) {
  for (const auto& [dirfrag, lump] : metablob.lumps) {
    for (const cephfs::FullBit& bit : lump.full_bits) {
      if (bit.store.inode.number == inode && bit.last == cephfs::kHeadSnapId && bit.is_dirty())
        return {&bit, dirfrag};
    }
  }
  return {};
}

// Returns the removal of `source` if the peer is the authority of its dirfrag, otherwise null.
const cephfs::NullBit* find_source_removal(const cephfs::MetaBlob& metablob,
                                           const cephfs::RenamedDentry& source) {
  const auto lump = metablob.lumps.find(source.dirfrag);
  if (lump == metablob.lumps.end() || !find_changed_versions(lump->second, true)) return nullptr;
  const auto found = absl::c_find_if(lump->second.null_bits, [&](const cephfs::NullBit& bit) {
    return bit.name == source.name && bit.last == cephfs::kHeadSnapId;
  });
  return found == lump->second.null_bits.end() ? nullptr : &*found;
}

// The snapshot dentries stay: the restored head dentry starts after them.
cephfs::MetaBlob copy_snapshot_dentries(cephfs::MetaBlob metablob) {
  const auto is_head = [](const auto& bit) { return bit.last == cephfs::kHeadSnapId; };
  for (auto& [dirfrag, lump] : metablob.lumps) {
    std::erase_if(lump.full_bits, is_head);
    std::erase_if(lump.remote_bits, is_head);
    lump.null_bits.clear();
  }
  std::erase_if(metablob.lumps, [](const auto& entry) {
    return entry.second.full_bits.empty() && entry.second.remote_bits.empty();
  });
  return {.lumps = std::move(metablob.lumps)};
}

cephfs::Dirlump& add_restored_lump(const cephfs::MetaBlob& prepared, cephfs::DirfragId dirfrag,
                                   cephfs::MetaBlob& restored) {
  cephfs::Dirlump& lump = restored.lumps[dirfrag];
  lump.fnode = prepared.lumps.at(dirfrag).fnode;
  return lump;
}

void restore_source(const cephfs::MetaBlob& prepared, const cephfs::RenamedDentry& source,
                    cephfs::MetaBlob& restored) {
  const cephfs::NullBit* removal = find_source_removal(prepared, source);
  if (removal == nullptr) return;
  if (source.primary_inode == 0) {
    add_restored_lump(prepared, source.dirfrag, restored)
        .remote_bits.push_back({source.name, removal->first, cephfs::kHeadSnapId, removal->version,
                                source.remote_inode, source.remote_type});
    return;
  }
  // The peer journals a file at the source, and a directory at the destination.
  const auto [bit, dirfrag] = find_dirty_primary(prepared, source.primary_inode);
  if (bit == nullptr) return;
  cephfs::FullBit& primary =
      add_restored_lump(prepared, source.dirfrag, restored).full_bits.emplace_back(*bit);
  if (primary.name != source.name) primary.alternate_name.clear();
  primary.name = source.name;
  primary.first = removal->first;
  primary.version = primary.store.inode.version = std::max(removal->version, bit->store.inode.version);
}

// The version must exceed that of the prepared copy, which may be stored.
void restore_link_count(const cephfs::MetaBlob& prepared, InodeNumber inode, int32_t prepared_change,
                        std::optional<cephfs::Time> previous_ctime, cephfs::MetaBlob& restored) {
  const auto [bit, dirfrag] = find_dirty_primary(prepared, inode);
  if (bit == nullptr) return;
  cephfs::FullBit& primary = add_restored_lump(prepared, dirfrag, restored).full_bits.emplace_back(*bit);
  cephfs::Inode& attributes = primary.store.inode;
  attributes.nlink = static_cast<int32_t>(int64_t{attributes.nlink} - prepared_change);
  attributes.ctime = previous_ctime.value_or(attributes.ctime);
  primary.version = ++attributes.version;
}

}  // namespace

std::optional<std::pair<uint64_t, uint64_t>> find_changed_versions(const cephfs::Dirlump& lump,
                                                                   bool has_peers) {
  std::vector<uint64_t> versions;
  const auto add_bit = [&](bool is_dirty, uint64_t version) {
    if (is_dirty && version != 0) versions.push_back(version);
  };
  for (const cephfs::FullBit& bit : lump.full_bits) add_bit(bit.is_dirty(), bit.version);
  for (const cephfs::RemoteBit& bit : lump.remote_bits) add_bit(bit.dirty, bit.version);
  for (const cephfs::NullBit& bit : lump.null_bits) add_bit(bit.dirty, bit.version);
  // Such an operation also journals replicas as dirty. Their versions are 0, or from before another rank's
  // change, whereas the authority raises the fnode's at most twice after the dentry's.
  const auto is_own_change = [&](uint64_t version) {
    return !has_peers || version + 2 >= lump.fnode.version;
  };
  if ((lump.state & cephfs::kDirlumpDirty) == 0 && absl::c_none_of(versions, is_own_change))
    return std::nullopt;
  add_bit(true, lump.fnode.version);
  if (versions.empty()) return std::nullopt;
  return std::pair(*absl::c_min_element(versions), *absl::c_max_element(versions));
}

cephfs::MetaBlob make_rollback_metablob(const cephfs::PeerUpdateEvent& prepare) {
  cephfs::MetaBlob restored = copy_snapshot_dentries(prepare.metablob);
  if (const std::optional<cephfs::RenameRollback> rename = try_decode_rename(prepare)) {
    restore_source(prepare.metablob, rename->source, restored);
    // The reintegration of a stray replaces one of its own links, which leaves nlink unchanged.
    const InodeNumber replaced_inode = rename->destination.remote_inode;
    if (replaced_inode != 0 && replaced_inode != rename->source.primary_inode)
      restore_link_count(prepare.metablob, replaced_inode, -1, std::nullopt, restored);
  } else if (cephfs::LinkRollback link;
             prepare.request_type == cephfs::PeerRequestType::kLink &&
             evidence::try_decode([&] { link = cephfs::decode_link_rollback(prepare.rollback); })) {
    restore_link_count(prepare.metablob, link.inode, link.is_increment ? 1 : -1, link.previous_ctime,
                       restored);
  }
  return restored;
}

std::optional<std::pair<InodeNumber, evidence::PeerRename>> extract_peer_rename(
    const cephfs::PeerUpdateEvent& prepare) {
  const std::optional<cephfs::RenameRollback> rollback = try_decode_rename(prepare);
  if (!rollback) return std::nullopt;
  const cephfs::RenamedDentry& source = rollback->source;
  const cephfs::NullBit* removal = find_source_removal(prepare.metablob, source);
  const cephfs::FullBit* bit = find_dirty_primary(prepare.metablob, source.primary_inode).first;
  const bool is_remote = source.primary_inode == 0;
  if (is_remote ? removal == nullptr : bit == nullptr) return std::nullopt;
  return std::pair(
      is_remote ? source.remote_inode : source.primary_inode,
      evidence::PeerRename{.leader_rank = static_cast<uint32_t>(prepare.leader_rank),
                           .source_parent = source.dirfrag.inode,
                           .source_name = source.name,
                           .parent = rollback->destination.dirfrag.inode,
                           .name = rollback->destination.name,
                           .version = is_remote ? removal->first : bit->store.inode.version,
                           // The mtime is from the client's clock, as are those with which it is compared.
                           .stamp = removal != nullptr
                                        ? prepare.metablob.lumps.at(source.dirfrag).fnode.fragstat.mtime
                                        : prepare.stamp,
                           .is_source_authority = removal != nullptr,
                           .remote_type = is_remote ? source.remote_type : uint8_t{0},
                           .destination_mtime = rollback->destination.dirfrag_mtime});
}

}  // namespace nsrebuild::scan
