#include "cephfs/inode.h"

#include "cephfs/new_snap_realm.h"
#include "cephfs/wire_fields.h"

namespace nsrebuild::cephfs {
namespace {

// Version 20 appends a list of optional metadata in an envelope. Each item is a kind and an envelope. A list
// that does not decode may have held a character map.
bool has_character_map(const Inode& inode) {
  constexpr uint64_t kCharacterMapKind = 1;
  if (inode.envelope.version < 20 || inode.envelope.tail.empty()) return false;
  try {
    uint8_t version = 0;
    uint8_t compat_version = 0;
    std::string list;
    wire::Reader(inode.envelope.tail, "optional metadata")(version, compat_version, list);
    wire::Reader reader(list, "optional metadata");
    uint32_t item_count = 0;
    for (reader(item_count); item_count > 0; --item_count) {
      uint64_t kind = 0;
      std::string payload;
      reader(kind, version, compat_version, payload);
      if (kind == kCharacterMapKind) return true;
    }
    return false;
  } catch (const DecodeError&) {
    return true;
  }
}

}  // namespace

Inode make_inode(InodeNumber number, uint32_t mode, Time time, const FileLayout& layout) {
  Inode inode{.number = number, .ctime = time, .mode = mode, .layout = layout};
  inode.mtime = inode.atime = inode.btime = inode.rstat.ctime = time;
  if (inode.is_directory()) {
    inode.dir_hash = kJenkinsDirHash;
    inode.rstat.subdirectory_count = 1;
  } else {
    inode.rstat.file_count = 1;
  }
  inode.accounted_rstat = inode.rstat;
  return inode;
}

bool has_name_encoding(const Inode& inode) { return has_character_map(inode) || !inode.fscrypt_auth.empty(); }

InodeStore decode_inode_store(std::string_view bytes) {
  return wire::decode_prefix<InodeStore>(bytes, "inode");
}

std::string encode_inode_store(const InodeStore& store) { return wire::encode(store); }

InodeStore decode_base_inode(std::string_view bytes) {
  wire::Reader reader(bytes, "base inode");
  wire::transcode_magic(reader);
  InodeStore store;
  reader(store);
  return store;
}

std::string encode_base_inode(const InodeStore& store) {
  wire::Writer writer;
  wire::transcode_magic(writer);
  writer(store);
  return writer.take_bytes();
}

InodeStore make_root_inode(int64_t data_pool, Time time) {
  InodeStore store = make_system_directory_inode(kRootInode, time);
  store.inode.mode = S_IFDIR | 0755;
  store.inode.layout = make_default_layout(data_pool);
  return store;
}

InodeStore make_system_directory_inode(InodeNumber number, Time time) {
  InodeStore store{make_inode(number, S_IFDIR | 0500, time)};
  if (is_base_inode(number)) store.snap_blob = encode_snap_realm(make_snap_realm(store.inode));
  return store;
}

}  // namespace nsrebuild::cephfs
