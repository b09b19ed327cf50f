// The clones of a snapshot whose removal reached its directory's realm, and not the snap table.
#include "snapshot_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// /a has snapshot 2, and rank 0's journal has lost entries.
class SnapshotRemovalTest : public SnapshotFixture {
 protected:
  void SetUp() override {
    create_snapshot("a");
    FindingTest::SetUp();
  }

  // Journals successive versions of /a. Returns the ids that the repaired table has the OSDs trim.
  std::set<cephfs::SnapId> recover_with_realms(const std::vector<cephfs::SnapRealm>& realms) {
    cephfs::MetaBlob metablob;
    std::vector<cephfs::FullBit>& bits = metablob.add_lump({kRoot}).full_bits;
    for (const cephfs::SnapRealm& realm : realms)
      bits.emplace_back(make_full_bit(kRoot, "a", "a", 500 + bits.size())).store.snap_blob =
          cephfs::encode_snap_realm(realm);
    fs.write_journal(metablob);
    recover_and_verify();
    return cephfs::decode_snap_table(fs.read_object(table_object).data).need_to_purge[kDataPool];
  }

  cephfs::SnapRealm make_realm(cephfs::SnapId sequence, const std::vector<cephfs::SnapId>& ids) const {
    cephfs::SnapRealm realm{.sequence = sequence};
    for (const cephfs::SnapId id : ids)
      realm.snapshots[id] = {.id = id, .inode = directory_a, .name = std::to_string(id)};
    return realm;
  }
};

TEST_F(SnapshotRemovalTest, SnapshotThatTheTableStillListsIsTrimmed) {
  EXPECT_THAT(recover_with_realms({make_realm(3, {})}), ElementsAre(2));
}

TEST_F(SnapshotRemovalTest, SnapshotThatOnlyAnEarlierJournalEntryListsIsTrimmedAndNotReported) {
  fs.edit_dentry(kRoot, "c", [](cephfs::Dentry& dentry) { dentry.first = 4; });
  EXPECT_THAT(recover_with_realms({make_realm(3, {2, 3}), make_realm(4, {2})}), ElementsAre(3));
  for (const rules::AuditRecord& record : outcome.audit_log)
    EXPECT_FALSE(record.detail.starts_with("snapshot 3 "));
}

TEST_F(SnapshotRemovalTest, SnapshotThatIsNewerThanTheRealmIsNotTrimmed) {
  EXPECT_THAT(recover_with_realms({make_realm(1, {})}), IsEmpty());
  EXPECT_TRUE(get_realm("/a").snapshots.contains(2));
}

}  // namespace
}  // namespace nsrebuild::testing
