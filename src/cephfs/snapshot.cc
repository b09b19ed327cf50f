#include "cephfs/snapshot.h"

#include "cephfs/wire_fields.h"

namespace nsrebuild::cephfs {
namespace wire {

template <class Codec>
void transcode(Codec& codec, Ref<Codec, SnapInfo> info) {
  codec.transcode_envelope({"SnapInfo", 2, 4}, info, [&](Codec& fields, uint8_t version) {
    fields(info.id, info.inode, info.stamp, info.name);
    if (version >= 3) fields(info.metadata);
    if (version >= 4) fields(info.alternate_name);
  });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, SnapLink> link) {
  codec.transcode_envelope({"snaplink_t", 2, 2}, link,
                           [&](Codec& fields, uint8_t /*version*/) { fields(link.inode, link.first); });
}

// Version 7 appends attributes of the .snap directory, which stay in envelope.tail.
template <class Codec>
void transcode(Codec& codec, Ref<Codec, SnapRealm> realm) {
  codec.transcode_envelope({"sr_t", 4, 7}, realm, [&](Codec& fields, uint8_t version) {
    fields(realm.sequence, realm.created, realm.last_created, realm.last_destroyed,
           realm.current_parent_since, realm.snapshots, realm.past_parents);
    if (version >= 5) fields(realm.past_parent_snapshots);
    if (version >= 6) fields(realm.flags);
  });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, PendingTransaction> pending) {
  codec.transcode_envelope({"mds_table_pending_t", 2, 2}, pending, [&](Codec& fields, uint8_t /*version*/) {
    fields(pending.request_id, pending.rank, pending.transaction_id);
  });
}

template <class Codec>
void transcode(Codec& codec, Ref<Codec, SnapTable> table) {
  codec(table.version);
  codec.transcode_envelope({"snap table", 3, 5}, table, [&](Codec& fields, uint8_t version) {
    fields(table.last_snap, table.snapshots, table.need_to_purge, table.pending_update, table.pending_destroy,
           table.pending_noop);
    if constexpr (Codec::kIsReader) {  // The values that the MDS assumes for older versions.
      table.last_created = table.last_destroyed = table.last_snap;
      table.snaprealm_v2_since = kHeadSnapId;
    }
    if (version >= 4) fields(table.last_created, table.last_destroyed);
    if (version >= 5) fields(table.snaprealm_v2_since);
  });
  codec(table.pending_transactions);
}

}  // namespace wire

SnapRealm decode_snap_realm(std::string_view bytes) {
  return wire::decode_prefix<SnapRealm>(bytes, "snaprealm");
}

std::string encode_snap_realm(const SnapRealm& realm) { return wire::encode(realm); }

SnapTable decode_snap_table(std::string_view bytes) {
  return wire::decode_prefix<SnapTable>(bytes, "snap table");
}

std::string encode_snap_table(const SnapTable& table) { return wire::encode(table); }

SnapMutation decode_snap_mutation(std::string_view bytes) {
  wire::Reader reader(bytes, "snap table mutation");
  uint32_t kind = 0;
  SnapInfo snapshot;
  reader(kind, snapshot.inode);
  reader.require(kind <= SnapMutation::kRemove, "has an unknown operation");
  // The creation of a realm without a snapshot ends here.
  if (kind == SnapMutation::kCreate && bytes.size() == sizeof(kind) + sizeof(snapshot.inode)) return {};
  if (kind != SnapMutation::kCreate) reader(snapshot.id);
  if (kind != SnapMutation::kRemove) reader(snapshot.name, snapshot.stamp);
  return {static_cast<SnapMutation::Kind>(kind), std::move(snapshot)};
}

}  // namespace nsrebuild::cephfs
