#include "cephfs/inode.h"

#include "cephfs/snapshot.h"
#include "cephfs/wire_fields.h"

namespace nsrebuild::cephfs {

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

bool has_name_encoding(const Inode& inode) {
  // Version 20 appends a list of optional metadata in an envelope. Its only kind is the character map.
  constexpr size_t kCountOffset = 6;
  const std::string_view tail = inode.envelope.tail;
  const bool has_character_map =
      inode.envelope.version >= 20 && tail.size() > kCountOffset && tail[kCountOffset] != 0;
  return has_character_map || !inode.fscrypt_auth.empty();
}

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
  if (is_base_inode(number)) store.snap_blob = encode_snap_realm({});
  return store;
}

}  // namespace nsrebuild::cephfs
