// The field order of EMetaBlob. Internal to src/cephfs.
#pragma once

#include <algorithm>

#include "cephfs/metablob.h"
#include "cephfs/wire_fields.h"

namespace nsrebuild::cephfs::wire {

template <class Codec>
void transcode(Codec& codec, Ref<Codec, RequestId> request) {
  codec(request.client, request.transaction_id);
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, FullBit> bit) {
  codec.transcode_envelope({"fullbit", 7, 9}, bit, [&](Codec& fields, uint8_t version) {
    auto& store = bit.store;
    fields(bit.name, bit.first, bit.last, bit.version, store.inode, store.xattrs);
    if (store.inode.is_symlink()) fields(store.symlink_target);
    if (store.inode.is_directory()) fields(store.frag_tree, store.snap_blob);
    bool has_old_inodes = !store.old_inodes.empty();
    fields(bit.state, has_old_inodes);
    if (has_old_inodes) fields(store.old_inodes);
    if (!store.inode.is_directory()) fields(store.snap_blob);
    if (version >= 8) fields(store.oldest_snap);
    if (version >= 9) fields(bit.alternate_name);
  });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, RemoteBit> bit) {
  codec.transcode_envelope({"remotebit", 2, 3}, bit, [&](Codec& fields, uint8_t version) {
    fields(bit.name, bit.first, bit.last, bit.version, bit.inode, bit.dentry_type, bit.dirty);
    if (version >= 3) fields(bit.alternate_name);
  });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, NullBit> bit) {
  codec.transcode_envelope({"nullbit", 2, 2}, bit, [&](Codec& fields, uint8_t /*version*/) {
    fields(bit.name, bit.first, bit.last, bit.version, bit.dirty);
  });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, Dirlump> lump) {
  codec.transcode_envelope({"dirlump", 2, 2}, lump, [&](Codec& fields, uint8_t version) {
    // Replay does not use these counts: each list has its own.
    uint32_t full_count = lump.full_bits.size();
    uint32_t remote_count = lump.remote_bits.size();
    uint32_t null_count = lump.null_bits.size();
    fields(lump.fnode, lump.state, full_count, remote_count, null_count);
    fields.transcode_blob([&](Codec& bits) { bits(lump.full_bits, lump.remote_bits, lump.null_bits); });
    if constexpr (Codec::kIsReader) {
      // After a corrupt length, the fnode of the next lump can be read as a dirlump of a newer release.
      if (version == 2) fields.require_end();
    }
  });
}

// Whether lump_order is a permutation of the keys of `lumps`.
inline bool has_consistent_lump_order(const MetaBlob& blob) {
  std::vector<DirfragId> order = blob.lump_order;
  std::sort(order.begin(), order.end());
  return std::equal(order.begin(), order.end(), blob.lumps.begin(), blob.lumps.end(),
                    [](const DirfragId& dirfrag, const auto& lump) { return dirfrag == lump.first; });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, MetaBlob> blob) {
  codec.transcode_envelope({"EMetaBlob", 5, 8}, blob, [&](Codec& fields, uint8_t version) {
    fields(blob.lump_order, blob.lumps, blob.roots, blob.table_transactions, blob.opened_inode,
           blob.allocated_inode, blob.used_preallocated_inode, blob.preallocated_inodes, blob.client,
           blob.inode_table_version, blob.session_map_version, blob.truncate_start, blob.truncate_finish,
           blob.destroyed_inodes, blob.client_requests, blob.renamed_directory, blob.renamed_directory_frags);
    if (version >= 6) fields(blob.unused_pool, blob.unused_flag);
    if (version >= 8) fields(blob.client_flushes);
    // Entries have no checksum, so this is the only check of the inode that a lump's dentries belong to.
    fields.require(has_consistent_lump_order(blob), "lists other dirfrags than it contains");
  });
}

}  // namespace nsrebuild::cephfs::wire
