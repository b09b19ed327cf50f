#include "lab/simulation/sequence/journal_replay.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <netinet/in.h>

#include "cephfs/journal.h"
#include "job/interlock_keys.h"
#include "lab/simulation/sequence/stored_metadata.h"
#include "store/omap_paging.h"

namespace nsrebuild::lab {
namespace {

std::optional<cephfs::JournalHeader> read_header(MemoryStore& store, InodeNumber inode) {
  try {
    return cephfs::decode_journal_header(read_metadata_object(store, cephfs::format_object_name(inode, 0)));
  } catch (const cephfs::DecodeError&) {
    return std::nullopt;
  }
}

}  // namespace

// The events of a simulation never fill one journal object.
std::map<InodeNumber, cephfs::Inode> read_journaled_inodes(MemoryStore& store) {
  const std::optional<cephfs::JournalHeader> header = read_header(store, cephfs::get_journal_inode(0));
  if (!header) return {};
  std::map<InodeNumber, cephfs::Inode> inodes;
  cephfs::JournalParser parser(header->expire_position, [&](uint64_t /*position*/, std::string_view payload) {
    const cephfs::JournalEvent event = cephfs::decode_journal_event(payload);
    const auto* update = std::get_if<cephfs::UpdateEvent>(&event.body);
    if (update == nullptr) return;
    for (const auto& [dirfrag, lump] : update->metablob.lumps) {
      for (const cephfs::FullBit& bit : lump.full_bits) inodes[bit.store.inode.number] = bit.store.inode;
    }
  });
  const uint64_t index = header->expire_position / cephfs::kJournalObjectSize;
  parser.add_chunk(
      index * cephfs::kJournalObjectSize,
      read_metadata_object(store, cephfs::format_object_name(cephfs::get_journal_inode(0), index)));
  if (!parser.finish(header->write_position).empty()) return {};
  return inodes;
}

std::optional<cephfs::Dentry> decode_primary_dentry(const std::string& value) {
  try {
    cephfs::Dentry dentry = cephfs::decode_dentry(value);
    if (dentry.is_primary()) return dentry;
  } catch (const cephfs::DecodeError&) {
    return std::nullopt;
  }
  return std::nullopt;
}

bool has_corrupt_session_map(MemoryStore& store, uint32_t rank) {
  const store::ReadRequest request{
      .object = get_metadata_object(cephfs::format_session_map_object_name(rank)),
      .omap_range = store::OmapRange{}};
  return absl::c_any_of(store::read_all_pages(store, {request}).front().omap,
                        [](const auto& entry) { return !entry.first.starts_with("client."); });
}

void remove_interlock_keys(MemoryStore& store, uint32_t rank_count) {
  for (cephfs::Rank rank = 0; rank < rank_count; ++rank) {
    const store::ObjectId object = get_metadata_object(cephfs::format_session_map_object_name(rank));
    if (!store.read_object({.object = object, .omap_keys = {job::kInterlockKey}}).omap.empty())
      store.write_object({.object = object, .remove_omap_keys = {job::kInterlockKey}});
  }
}

std::string add_client_session(MemoryStore& store, uint32_t global_id) {
  const sockaddr_in socket_address{.sin_family = AF_INET, .sin_addr = {htonl(0x0a000001)}};
  const cephfs::EntityAddress address{
      .nonce = global_id,
      .socket_address = std::string(reinterpret_cast<const char*>(&socket_address), sizeof(socket_address))};
  const cephfs::Session session{.client = {{cephfs::kClientEntity, global_id}, address}};
  store.write_object({.object = get_metadata_object(cephfs::format_session_map_object_name(0)),
                      .set_omap = {{fmt::format("client.{}", global_id), cephfs::encode_session(session)}}});
  return cephfs::format_entity_address(address).value();
}

bool has_corrupt_purge_queue(MemoryStore& store) {
  return !read_header(store, cephfs::get_purge_queue_inode(0));
}

uint64_t replay_journaled_attributes(MemoryStore& store) {
  const std::map<InodeNumber, cephfs::Inode> journaled_inodes = read_journaled_inodes(store);
  uint64_t change_count = 0;
  for (const auto& [id, object] : dump_inode_objects(store, kSequenceMetadataPool)) {
    for (const auto& [key, value] : object.omap) {
      std::optional<cephfs::Dentry> dentry = decode_primary_dentry(value);
      const auto journaled =
          dentry ? journaled_inodes.find(dentry->get_inode_number()) : journaled_inodes.end();
      if (journaled == journaled_inodes.end()) continue;
      cephfs::Inode& inode = dentry->store.inode;
      const auto attributes = std::tie(journaled->second.mode, journaled->second.uid, journaled->second.gid);
      if (std::tie(inode.mode, inode.uid, inode.gid) == attributes) continue;
      std::tie(inode.mode, inode.uid, inode.gid) = attributes;
      store.write_object({.object = get_metadata_object(cephfs::format_object_name(id.inode, id.index)),
                          .set_omap = {{key, cephfs::encode_dentry(*dentry)}}});
      ++change_count;
    }
  }
  return change_count;
}

}  // namespace nsrebuild::lab
