// The rules for journal evidence, deletion, hard links, snapshots and tables.
#include "cephfs/inode_table.h"
#include "cephfs/purge_queue.h"
#include "cephfs/snapshot.h"
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;

TEST_F(FindingTest, JournalRenameMovesTheFile) {
  cephfs::MetaBlob blob;
  blob.add_lump({directory_c}).full_bits.push_back(make_full_bit(directory_a, "file", "renamed", 200));
  blob.add_lump({directory_a}).null_bits.push_back({.name = "file", .version = 300});
  fs.write_journal(blob);
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(file), (Codes{"moved", "journal-update", "backtrace-stale"}));
  EXPECT_EQ(find_inode("/c/renamed"), file);
}

TEST_F(FindingTest, NullDentryCancelsOnlyLowerVersions) {
  cephfs::MetaBlob blob;
  blob.add_lump({directory_a}).null_bits.push_back({.name = "file", .version = 101});
  blob.add_lump({directory_b}).null_bits.push_back({.name = "nested", .version = 99});
  fs.write_journal(blob);
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(file), Codes{"unlinked"});
  EXPECT_EQ(find_inode(format_lost_path("unlinked", file, "file")), file);
  EXPECT_EQ(find_inode("/a/b/nested"), nested);
}

TEST_F(FindingTest, ReplacedHardLinkStaysRemovedAfterALostRename) {
  fs.add_link(directory_c, "link", nested);
  fs.recover();
  cephfs::MetaBlob blob;
  blob.add_lump({directory_c}).full_bits.push_back(make_full_bit(directory_a, "file", "link", 200));
  blob.add_lump({directory_a}).null_bits.push_back({.name = "file", .version = 200});
  fs.write_journal(blob);
  fs.write_backtrace(kDataPool, file, {{kRoot, "moved", 300}});
  recover_and_verify();
  EXPECT_EQ(find_inode("/moved"), file);
  EXPECT_EQ(find_inode("/c/link"), 0);
  EXPECT_EQ(get_inode("/a/b/nested").nlink, 1);
}

TEST_F(FindingTest, PromotedLinkSurvivesASecondReadingOfTheJournal) {
  cephfs::MetaBlob blob;
  blob.add_lump({directory_c}).null_bits.push_back({.name = "link", .version = 500});
  blob.add_lump({directory_c})
      .remote_bits.push_back(
          {.name = "link", .version = 501, .inode = file, .dentry_type = cephfs::get_dentry_type(S_IFREG)});
  blob.add_lump({directory_a}).null_bits.push_back({.name = "file", .version = 200});
  blob.add_lump({kStray}).full_bits.push_back(
      make_full_bit(directory_a, "file", cephfs::format_stray_dentry_name(file), 200));
  for (int job_index = 0; job_index < 2; ++job_index) {
    fs.write_journal(blob);
    recover_and_verify();
    EXPECT_EQ(find_inode("/c/link"), file) << job_index;
  }
}

// Another rank had the dirfrag between the two creations, and stored it.
TEST_F(FindingTest, JournalOnlyFileExistsUnlessItsDirfragIsNewer) {
  std::vector payloads{cephfs::encode_journal_event({cephfs::ResetJournalEvent{}})};
  for (const auto& [name, version] : {std::pair{"stale", 50}, std::pair{"new", 500}}) {
    cephfs::FullBit bit = make_full_bit(directory_a, "file", name, version);
    bit.store.inode.number = fs.allocate_inode();
    cephfs::UpdateEvent update;
    cephfs::Dirlump& lump = update.metablob.add_lump({directory_a});
    lump.fnode.version = version + 1;
    lump.full_bits.push_back(bit);
    payloads.push_back(cephfs::encode_journal_event({cephfs::ImportStartEvent{}}));
    payloads.push_back(cephfs::encode_journal_event({update}));
  }
  fs.write_log(cephfs::get_journal_inode(0), payloads);
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(find_inode("/a/new")),
            (Codes{"dentry-restored", "backtrace-missing", "data-uncertain"}));
  EXPECT_EQ(find_inode("/a/stale"), 0);
  EXPECT_EQ(find_inode("/lost+found"), 0);
}

TEST_F(FindingTest, DirfragThatLostKeysDoesNotSupersedeTheJournal) {
  cephfs::MetaBlob blob;
  blob.add_lump({directory_a}).full_bits.push_back(make_full_bit(directory_a, "file", "file", 50));
  fs.write_journal(blob);
  fs.remove_dentry(directory_a, "file");
  fs.write_object({.object = get_data_object(file), .remove = true});
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), file);
}

// The directories /a/outer and /a/outer/inner have no object. The dirfrag of /a is complete and newer.
class UnstoredDirectoryTest : public FindingTest {
 protected:
  cephfs::MetaBlob make_creations(uint8_t state) {
    cephfs::MetaBlob blob;
    for (const auto& [parent, name, inode] :
         {std::tuple{directory_a, "outer", outer}, std::tuple{outer, "inner", inner}}) {
      cephfs::FullBit bit = make_full_bit(directory_a, "b", name, 50);
      bit.store.inode.number = inode;
      bit.state = state;
      blob.add_lump({parent}).full_bits.push_back(bit);
    }
    return blob;
  }

  const InodeNumber outer = fs.allocate_inode();
  const InodeNumber inner = fs.allocate_inode();
  const InodeNumber descendant = fs.allocate_inode();
};

TEST_F(UnstoredDirectoryTest, JournalOnlyAncestorsOfAnObjectAreAtTheirNewestClaims) {
  fs.write_journal(make_creations(cephfs::FullBit{}.state));
  fs.write_backtrace(
      kDataPool, descendant,
      {{inner, "file", 5}, {outer, "inner", 60}, {directory_a, "outer", 60}, {kRoot, "a", 60}});
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/outer/inner/file"), descendant);
  EXPECT_EQ(get_inode("/a/outer").uid, 1001);
  EXPECT_EQ(find_inode("/lost+found"), 0);
}

TEST_F(UnstoredDirectoryTest, ObsoleteJournalEntryDoesNotReturnRemovedAncestorsToTheTree) {
  cephfs::MetaBlob blob = make_creations(0);
  cephfs::FullBit bit = make_full_bit(directory_a, "file", "file", 5);
  bit.store.inode.number = descendant;
  blob.add_lump({inner}).full_bits.push_back(bit);
  fs.write_journal(blob);
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/outer"), 0);
  EXPECT_EQ(find_inode(format_lost_path("unlinked", outer, "outer") + "/inner/file"), descendant);
}

TEST_F(UnstoredDirectoryTest, ObsoleteDentryDoesNotReturnRemovedAncestorsToTheTree) {
  cephfs::MetaBlob blob = make_creations(0);
  blob.add_lump({inner}).full_bits.push_back(make_full_bit(directory_b, "nested", "moved", 200));
  fs.write_journal(blob);
  fs.write_object({.object = get_data_object(nested), .remove = true});
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/outer"), 0);
  EXPECT_EQ(find_inode(format_lost_path("unlinked", outer, "outer") + "/inner"), inner);
  EXPECT_EQ(find_inode(format_lost_path("deleted", nested, "moved")), nested);
}

TEST_F(FindingTest, ObsoleteHardLinkDoesNotReturnAPurgedFileToTheTree) {
  cephfs::FullBit bit = make_full_bit(directory_a, "file", "purged", 50);
  const InodeNumber purged = bit.store.inode.number = fs.allocate_inode();
  cephfs::MetaBlob blob;
  blob.add_lump({directory_a}).full_bits.push_back(bit);
  blob.add_lump({directory_c}).null_bits.push_back({.name = "link", .version = 300});
  fs.write_journal(blob);
  fs.write_dentry(directory_c, "link", cephfs::make_remote_dentry(purged, DT_REG));
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("unlinked", purged, "purged")), purged);
}

TEST_F(FindingTest, IntactFileThatLosesItsNameHasEveryClaimAudited) {
  cephfs::MetaBlob blob;
  blob.add_lump({directory_a}).null_bits.push_back({.name = "file", .version = 300});
  blob.add_lump({directory_b}).null_bits.push_back({.name = "nested", .version = 300});
  blob.add_lump({directory_c}).full_bits.push_back(make_full_bit(directory_b, "nested", "older", 7));
  fs.write_journal(blob);
  fs.write_backtrace(kDataPool, file, {{directory_a, "file", 90}, {kRoot, "a", 90}});
  recover_and_verify();
  using evidence::Source;
  EXPECT_THAT(outcome.get_record(file, Finding::kUnlinked).claims,
              ElementsAre(evidence::Claim{directory_a, "file", kInitialVersion, Source::kDentry},
                          evidence::Claim{directory_a, "file", 90, Source::kOwnBacktrace, kDataPool}));
  EXPECT_THAT(outcome.get_record(nested, Finding::kUnlinked).claims,
              Contains(evidence::Claim{directory_c, "older", 7, Source::kJournal}));
}

TEST_F(FindingTest, CleanJournalCopyDoesNotReviveADirectory) {
  cephfs::FullBit bit = make_full_bit(directory_a, "b", "removed", 500);
  bit.store.inode.number = fs.allocate_inode();
  bit.state = 0;
  cephfs::MetaBlob blob;
  blob.add_lump({directory_a}).full_bits.push_back(bit);
  fs.write_journal(blob);
  recover_and_verify();
  EXPECT_EQ(outcome.summary.object_change_count, 0);
}

class UnlinkTest : public FindingTest {
 protected:
  void journal_unlink(int32_t remaining_link_count) {
    cephfs::MetaBlob blob;
    cephfs::FullBit bit = make_full_bit(directory_a, "file", cephfs::format_stray_dentry_name(file), 200);
    bit.store.inode.nlink = remaining_link_count;
    blob.add_lump({kStray}).full_bits.push_back(bit);
    blob.add_lump({directory_a}).null_bits.push_back({.name = "file", .version = 300});
    fs.write_journal(blob);
  }
};

TEST_F(UnlinkTest, DeletedFileWithObjectsGoesToLostFound) {
  journal_unlink(0);
  recover_and_verify();
  EXPECT_EQ(outcome.get_record(file, Finding::kDeleted).previous_path, "/a/file");
  EXPECT_EQ(get_inode(format_lost_path("deleted", file, "file")).nlink, 1);
}

TEST_F(UnlinkTest, PurgedFileIsRemoved) {
  journal_unlink(0);
  fs.write_object({.object = get_data_object(file), .remove = true});
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(file), Codes{"dentry-removed"});
  EXPECT_EQ(find_inode("/a/file"), 0);
  EXPECT_EQ(find_inode("/lost+found"), 0);
}

TEST_F(UnlinkTest, StrayIsPromotedToASurvivingLink) {
  fs.add_link(directory_c, "first", file);
  fs.add_link(directory_c, "second", file);
  journal_unlink(2);
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(file), Contains("link-promoted"));
  EXPECT_EQ(get_inode("/c/first").nlink, 2);
  EXPECT_TRUE(tree.at("/c/second").is_remote());
}

TEST_F(UnlinkTest, StaleLinkDoesNotReviveADeletedFile) {
  fs.add_link(directory_c, "stale", file);
  journal_unlink(0);
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(file), ::testing::IsSupersetOf({"deleted", "dentry-removed"}));
  EXPECT_EQ(find_inode("/c/stale"), 0);
}

TEST_F(FindingTest, QueuedFileGoesToLostFound) {
  fs.write_log(
      cephfs::get_purge_queue_inode(0),
      {cephfs::encode_purge_item({.inode = file, .layout = cephfs::make_default_layout(kDataPool)})});
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("deleted", file, "file")), file);
}

TEST_F(FindingTest, LostLinkLowersTheLinkCount) {
  fs.add_link(directory_c, "link", file);
  fs.remove_dentry(directory_c, "link");
  recover_and_verify();
  EXPECT_EQ(outcome.get_record(file, Finding::kLinkCount).detail, "nlink 2 -> 1");
}

TEST_F(FindingTest, LinkToNothingIsRemoved) {
  const InodeNumber missing = fs.allocate_inode();
  fs.write_dentry(directory_c, "link", cephfs::make_remote_dentry(missing, DT_REG));
  recover_and_verify();
  EXPECT_EQ(outcome.get_record(missing, Finding::kLinkRemoved).path, "/c/link");
  EXPECT_EQ(find_inode("/c/link"), 0);
}

TEST_F(FindingTest, LinkInARemovedDirectoryIsStale) {
  fs.write_dentry(directory_c, "stale", cephfs::make_remote_dentry(file, DT_REG));
  fs.write_backtrace(kMetadataPool, directory_c, {{kStray, fmt::format("{:x}", directory_c), 200}});
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(file), Codes{"link-removed"});
  EXPECT_EQ(get_inode("/a/file").nlink, 1);
}

TEST_F(FindingTest, LinkToAnEmptyObjectIsPromoted) {
  const InodeNumber empty_file = fs.allocate_inode();
  fs.write_object({.object = get_data_object(empty_file), .replace_data = ""});
  fs.write_dentry(directory_c, "link", cephfs::make_remote_dentry(empty_file, DT_REG));
  recover_and_verify();
  EXPECT_TRUE(tree.at("/c/link").is_primary());
}

TEST_F(FindingTest, JournalLinkIsRestored) {
  cephfs::MetaBlob blob;
  blob.add_lump({directory_c})
      .remote_bits.push_back({.name = "link", .version = 200, .inode = file, .dentry_type = DT_REG});
  fs.write_journal(blob);
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(file), Contains("link-restored"));
  EXPECT_EQ(find_inode("/c/link"), file);
  EXPECT_EQ(get_inode("/a/file").nlink, 2);
}

TEST_F(FindingTest, JournalSnapshotDentryIsStoredBeforeItsHead) {
  cephfs::MetaBlob blob;
  cephfs::FullBit head = make_full_bit(directory_a, "file", "file", 201);
  cephfs::FullBit snapshot = make_full_bit(directory_a, "file", "file", 200);
  snapshot.last = 4;
  head.first = 5;
  blob.add_lump({directory_a}).full_bits = {snapshot, head};
  fs.write_journal(blob);
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(directory_a), Contains("snapshot-dentry-restored"));
  EXPECT_THAT(fs.read_object(get_dirfrag(directory_a)).omap, Contains(::testing::Key("file_4")));
  EXPECT_EQ(outcome.list_codes(0), Codes{"snap-table"});
  EXPECT_EQ(outcome.summary.last_snap_id, 4 + (1 << 20));
}

TEST_F(FindingTest, JournalReplacesAnImplausibleSnapshotDentry) {
  cephfs::FullBit snapshot = make_full_bit(directory_a, "file", "file", 200);
  snapshot.last = 4;
  cephfs::MetaBlob blob;
  blob.add_lump({directory_a}).full_bits = {snapshot};
  fs.write_journal(blob);
  snapshot.store.inode.version = UINT64_MAX;
  fs.write_object({.object = get_dirfrag(directory_a),
                   .set_omap = {{"file_4", cephfs::encode_dentry(cephfs::make_dentry(snapshot))}}});
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(directory_a),
              ::testing::IsSupersetOf({"dentry-corrupt", "snapshot-dentry-restored"}));
  EXPECT_THAT(fs.read_object(get_dirfrag(directory_a)).omap, Contains(::testing::Key("file_4")));
}

TEST_F(FindingTest, SnapTableRestoresTheSnapshotsOfSurvivingDirectories) {
  const InodeNumber missing = fs.allocate_inode();
  cephfs::SnapTable table{.last_snap = 3,
                          .snapshots = {{2, {2, directory_b, {}, "kept"}}, {3, {3, missing, {}, "lost"}}},
                          .last_created = 3};
  fs.write_object({.object = {kMetadataPool, "", cephfs::kSnapTableObjectName},
                   .replace_data = cephfs::encode_snap_table(table)});
  fs.remove_dentry(directory_a, "b");
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(directory_b), Contains("snapshot-restored"));
  EXPECT_EQ(outcome.list_codes(missing), Codes{"snapshot-lost"});
  EXPECT_EQ(cephfs::decode_snap_realm(tree.at("/a/b").store.snap_blob).snapshots.at(2).name, "kept");
  EXPECT_EQ(cephfs::decode_snap_realm(tree.at("/a/b").store.snap_blob).flags, 4) << "the .snap is visible";
  EXPECT_EQ(get_inode("/a").rstat.snapshot_count, 1);
}

TEST_F(FindingTest, InvalidFirstIsReset) {
  fs.edit_dentry(directory_a, "file", [](cephfs::Dentry& dentry) { dentry.first = cephfs::kHeadSnapId; });
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(file), Codes{"first-invalid"});
  EXPECT_EQ(tree.at("/a/file").first, 2);
}

TEST_F(FindingTest, DamagedLogsAndTablesAreReportedAndRebuilt) {
  const store::ObjectId inode_table{kMetadataPool, "", cephfs::format_inode_table_object_name(0)};
  for (const store::ObjectId& object :
       {get_dirfrag(cephfs::get_journal_inode(0)), get_dirfrag(cephfs::get_purge_queue_inode(0)), inode_table,
        store::ObjectId{kMetadataPool, "", cephfs::kSnapTableObjectName}}) {
    fs.write_object({.object = object, .replace_data = "damaged"});
  }
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(0),
            (Codes{"journal-damaged", "purge-queue-damaged", "inode-table", "snap-table"}));
  EXPECT_FALSE(cephfs::decode_inode_table(fs.read_object(inode_table).data).is_free(file));
}

}  // namespace
}  // namespace nsrebuild::testing
