#include "cephfs/purge_queue.h"

#include "cephfs/wire_fields.h"

namespace nsrebuild::cephfs {
namespace wire {

template <class Codec>
void transcode(Codec& codec, Ref<Codec, PurgeItem> item) {
  codec.transcode_envelope({"PurgeItem", 1, 2}, item, [&](Codec& fields, uint8_t version) {
    fields(item.action, item.inode, item.size, item.layout, item.old_pools, item.snap_sequence, item.snap_ids,
           item.frag_tree);
    if (version >= 2) fields(item.stamp);
    fields.require(item.action <= PurgeAction::kPurgeDirectory, "has an unknown action");
  });
}

}  // namespace wire

PurgeItem decode_purge_item(std::string_view payload) {
  return wire::decode_exactly<PurgeItem>(payload, "purge item");
}

std::string encode_purge_item(const PurgeItem& item) { return wire::encode(item); }

}  // namespace nsrebuild::cephfs
