// The fixture of the tests that damage a small filesystem with a snapshot.
#pragma once

#include "finding_fixture.h"

namespace nsrebuild::testing {

class SnapshotFixture : public FindingTest {
 protected:
  // Gives the directory /`name` the snapshot "backup" with id 2.
  void create_snapshot(const std::string& name) {
    const cephfs::SnapInfo snapshot{
        .id = 2, .inode = fs.read_dentry(kRoot, name).get_inode_number(), .name = "backup"};
    write_realm(name, {.sequence = 2, .snapshots = {{2, snapshot}}});
    table = {.last_snap = 2, .snapshots = {{2, snapshot}}, .last_created = 2};
    write_table();
  }

  void write_realm(const std::string& name, const cephfs::SnapRealm& realm) {
    fs.edit_dentry(kRoot, name, [&](cephfs::Dentry& dentry) {
      dentry.store.snap_blob = cephfs::encode_snap_realm(realm);
    });
  }

  cephfs::SnapRealm get_realm(const std::string& path) const {
    return cephfs::decode_snap_realm(tree.at(path).store.snap_blob);
  }

  void write_table() {
    fs.write_object({.object = table_object, .replace_data = cephfs::encode_snap_table(table)});
  }

  // As after a removal that no OSD map lists any more.
  void set_pool_snap_sequence(uint64_t sequence) {
    fs.get_cluster().update_state([&](lab::MemoryClusterState& state) {
      for (store::PoolInfo& pool : state.pools) pool.snap_seq = pool.id == kDataPool ? sequence : 0;
    });
  }

  // The journal of write_journal starts with a reset, which may have discarded entries. This one does not.
  void write_intact_journal(const cephfs::MetaBlob& metablob) {
    fs.write_log(cephfs::get_journal_inode(0),
                 {cephfs::encode_journal_event({cephfs::UpdateEvent{.metablob = metablob}})});
  }

  const store::ObjectId table_object{kMetadataPool, "", cephfs::kSnapTableObjectName};
  cephfs::SnapTable table;
};

}  // namespace nsrebuild::testing
