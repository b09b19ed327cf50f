// The field order of the structures that several formats embed. Internal to src/cephfs.
#pragma once

#include "cephfs/dirfrag.h"
#include "cephfs/session_map.h"
#include "cephfs/wire.h"

namespace nsrebuild::cephfs::wire {

template <class T>
[[gnu::noinline]] void reset_value(T& value) {
  value = T{};
}

// A reused `value` may hold fields that the version of the next envelope lacks.
template <class Codec, class T>
void reset_on_version_change(const Codec& codec, T& value) {
  if constexpr (Codec::kIsReader) {
    if (codec.peek_byte() != value.envelope.version) reset_value(value);
  }
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, Time> time) {
  codec(time.seconds, time.nanoseconds);
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, InodeRange> range) {
  codec(range.start, range.length);
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, Frag> frag) {
  codec(frag.value);
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, DirfragId> dirfrag) {
  codec(dirfrag.inode, dirfrag.frag);
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, FragTree> tree) {
  codec(tree.splits);
}

// Whether `value` has the encoding without an envelope, which starts with a zero byte.
template <class Codec, class T>
bool is_legacy_encoding(const Codec& codec, const T& value) {
  if constexpr (Codec::kIsReader) {
    return codec.peek_byte() == 0;
  } else {
    return value.envelope.version == 0;
  }
}

// ceph_file_layout. Its three unused fields are kept in envelope.tail.
template <class Codec>
void transcode_legacy_layout(Codec& codec, Ref<Codec, FileLayout> layout) {
  constexpr size_t kUnusedLength = 12;
  uint32_t pool = layout.pool < 0 ? 0 : layout.pool;
  codec(layout.stripe_unit, layout.stripe_count, layout.object_size);
  codec.transcode_bytes(layout.envelope.tail, kUnusedLength);
  codec(pool);
  if constexpr (Codec::kIsReader) {
    const bool is_unset = (layout.stripe_unit | layout.stripe_count | layout.object_size | pool) == 0;
    layout.pool = is_unset ? -1 : int64_t{pool};
    layout.pool_namespace.clear();
    layout.envelope.version = 0;
    layout.envelope.compat_version = 0;
  }
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, FileLayout> layout) {
  if (is_legacy_encoding(codec, layout)) return transcode_legacy_layout(codec, layout);
  codec.transcode_envelope({"file_layout_t", 2, 2}, layout, [&](Codec& fields, uint8_t /*version*/) {
    fields(layout.stripe_unit, layout.stripe_count, layout.object_size, layout.pool, layout.pool_namespace);
  });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, FragStat> stat) {
  reset_on_version_change(codec, stat);
  codec.transcode_envelope({"frag_info_t", 2, 3}, stat, [&](Codec& fields, uint8_t version) {
    fields(stat.version, stat.mtime, stat.file_count, stat.subdirectory_count);
    if (version >= 3) fields(stat.change_attr);
  });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, NestStat> stat) {
  codec.transcode_envelope({"nest_info_t", 2, 3}, stat, [&](Codec& fields, uint8_t /*version*/) {
    fields(stat.version, stat.byte_count, stat.file_count, stat.subdirectory_count, stat.unused_anchor_count,
           stat.snapshot_count, stat.ctime);
  });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, ClientRange> range) {
  codec.transcode_envelope({"client_writeable_range_t", 2, 2}, range,
                           [&](Codec& fields, uint8_t /*version*/) {
                             fields(range.first_offset, range.last_offset, range.follows);
                           });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, Quota> quota) {
  codec.transcode_envelope({"quota_info_t", 1, 1}, quota, [&](Codec& fields, uint8_t /*version*/) {
    fields(quota.max_bytes, quota.max_files);
  });
}

// Version 20 appends optional metadata, which stays in envelope.tail. No release has a version 21.
template <class Codec>
void transcode(Codec& codec, Ref<Codec, Inode> inode) {
  reset_on_version_change(codec, inode);
  codec.transcode_envelope({"inode_t", 6, 20}, inode, [&](Codec& fields, uint8_t version) {
    fields(inode.number, inode.rdev, inode.ctime, inode.mode, inode.uid, inode.gid, inode.nlink,
           inode.unused_anchored, inode.dir_hash, inode.unused_dir_layout, inode.layout, inode.size,
           inode.truncate_seq, inode.truncate_size, inode.truncate_from, inode.truncate_pending, inode.mtime,
           inode.atime, inode.time_warp_seq, inode.client_ranges, inode.dirstat, inode.rstat,
           inode.accounted_rstat, inode.version, inode.file_data_version, inode.xattr_version,
           inode.backtrace_version);
    if (version >= 7) fields(inode.old_pools);
    if (version >= 8) fields(inode.max_size_ever);
    if (version >= 9) fields(inode.inline_version, inode.inline_data);
    if (version >= 11) fields(inode.quota);
    if (version >= 12) fields(inode.stray_prior_path);
    if (version >= 13) fields(inode.last_scrub_version, inode.last_scrub_stamp);
    if (version >= 14) fields(inode.btime, inode.change_attr);
    if (version >= 15) fields(inode.export_pin);
    if (version >= 16) fields(inode.export_random_pin, inode.flags);
    if (version >= 17) fields(inode.fscrypt_flag);
    if (version >= 18) fields(inode.fscrypt_auth, inode.fscrypt_file);
    if (version >= 19) fields(inode.fscrypt_last_block);
  });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, OldInode> old_inode) {
  codec.transcode_envelope({"old_inode_t", 2, 2}, old_inode, [&](Codec& fields, uint8_t /*version*/) {
    fields(old_inode.first, old_inode.inode, old_inode.xattrs);
  });
}

// An InodeStore without its envelope. It extends to the end of the input.
template <class Codec>
void transcode_bare_store(Codec& codec, Ref<Codec, InodeStore> store) {
  codec(store.inode);
  if constexpr (Codec::kIsReader) store.symlink_target.clear();
  if (store.inode.is_symlink()) codec(store.symlink_target);
  codec(store.frag_tree, store.xattrs, store.snap_blob, store.old_inodes);
  if constexpr (Codec::kIsReader) {
    store.oldest_snap = kHeadSnapId;
    store.damage_flags = 0;
    store.omitted_field_count = codec.is_at_end() ? 2 : 0;
  }
  if (store.omitted_field_count == 2) return;
  codec(store.oldest_snap);
  if constexpr (Codec::kIsReader) store.omitted_field_count = codec.is_at_end() ? 1 : 0;
  if (store.omitted_field_count == 0) codec(store.damage_flags);
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, InodeStore> store) {
  codec.transcode_envelope({"InodeStore", 4, 6}, store,
                           [&](Codec& fields, uint8_t /*version*/) { transcode_bare_store(fields, store); });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, Fnode> fnode) {
  codec.transcode_envelope({"fnode_t", 2, 4}, fnode, [&](Codec& fields, uint8_t version) {
    fields(fnode.version, fnode.snap_purged_thru, fnode.fragstat, fnode.accounted_fragstat, fnode.rstat,
           fnode.accounted_rstat);
    if (version >= 3) fields(fnode.damage_flags);
    if (version >= 4) {
      fields(fnode.recursive_scrub_version, fnode.recursive_scrub_stamp, fnode.local_scrub_version,
             fnode.local_scrub_stamp);
    }
  });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, EntityName> name) {
  codec(name.type, name.number);
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, EntityAddress> address) {
  if (is_legacy_encoding(codec, address)) {
    if constexpr (Codec::kIsReader) address.envelope = {0, 0};
    constexpr size_t kSocketStorageLength = 128;
    codec(address.type, address.nonce);
    codec.transcode_bytes(address.socket_address, kSocketStorageLength);
    return;
  }
  uint8_t marker = 1;
  codec(marker);
  codec.require(marker == 1, "has an address with an unknown marker");
  codec.transcode_envelope({"entity_addr_t", 1, 1}, address, [&](Codec& fields, uint8_t /*version*/) {
    fields(address.type, address.nonce, address.socket_address);
  });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, EntityInstance> instance) {
  codec(instance.name, instance.address);
}

}  // namespace nsrebuild::cephfs::wire
