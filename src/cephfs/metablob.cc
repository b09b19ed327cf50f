#include "cephfs/metablob.h"

namespace nsrebuild::cephfs {

Dentry make_dentry(const FullBit& bit) {
  Dentry dentry = make_primary_dentry(bit.store, bit.first);
  dentry.alternate_name = bit.alternate_name;
  return dentry;
}

Dentry make_dentry(const RemoteBit& bit) {
  Dentry dentry = make_remote_dentry(bit.inode, bit.dentry_type, bit.first);
  dentry.alternate_name = bit.alternate_name;
  return dentry;
}

Dirlump& MetaBlob::add_lump(DirfragId dirfrag) {
  const auto [entry, is_new] = lumps.try_emplace(dirfrag);
  if (is_new) lump_order.push_back(dirfrag);
  return entry->second;
}

}  // namespace nsrebuild::cephfs
