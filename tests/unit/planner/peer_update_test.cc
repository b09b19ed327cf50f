// Rank 0 is the peer of operations that rank 1 leads. It has /a, and rank 1 has /c.
#include "journal_history_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::Not;

constexpr cephfs::Time kRenameStamp{2000, 500};

class PeerUpdateTest : public JournalHistoryTest {
 protected:
  PeerUpdateTest() { journals[1] = {}; }

  cephfs::PeerUpdateEvent& journal_prepare(cephfs::PeerRequestType type) {
    journals[0].push_back(
        {cephfs::PeerUpdateEvent{.stamp = kRenameStamp, .leader_rank = 1, .request_type = type}});
    return std::get<cephfs::PeerUpdateEvent>(journals[0].back().body);
  }

  // Prepares the rename of /a/`name` to /c/target.
  void prepare_rename(const std::string& name, cephfs::Time destination_mtime = {}) {
    const cephfs::Dentry dentry = fs.read_dentry(directory_a, name);
    cephfs::PeerUpdateEvent& update = journal_prepare(cephfs::PeerRequestType::kRename);
    cephfs::Dirlump& source = add_change(update.metablob, directory_a, 500);
    source.fnode.fragstat.mtime = kRenameStamp;
    source.null_bits = {{.name = name, .version = 500}};
    if (dentry.is_primary()) {
      const bool is_directory = dentry.store.inode.is_directory();
      update.metablob.add_lump({is_directory ? directory_c : directory_a}).full_bits = {
          {.name = is_directory ? "target" : name, .store = dentry.store}};
    }
    update.rollback = cephfs::encode_rename_rollback(
        {.source = {.dirfrag = {directory_a},
                    .primary_inode = dentry.store.inode.number,
                    .remote_inode = dentry.remote_inode,
                    .name = name,
                    .remote_type = dentry.remote_type},
         .destination = {.dirfrag = {directory_c}, .dirfrag_mtime = destination_mtime, .name = "target"}});
  }

  // Journals the rename of /a/b to /c/target as a rank that has only a subtree below it.
  void prepare_witnessed_rename() {
    prepare_rename("b");
    cephfs::MetaBlob& metablob = std::get<cephfs::PeerUpdateEvent>(journals[0].back().body).metablob;
    metablob.add_lump({directory_a}) = {};
  }

  void store_source_without(const std::string& name) {
    fs.remove_dentry(directory_a, name);
    edit_fnode(directory_a, [&](cephfs::Fnode& fnode) {
      fnode.version = 501;
      --(name == "b" ? fnode.fragstat.subdirectory_count : fnode.fragstat.file_count);
    });
  }

  void store_link() {
    fs.add_link(directory_a, "link", file);
    fs.recover();
  }

  void recover_without_leader_journal() {
    journals[1] = {{cephfs::ResetJournalEvent{}}};
    journals[0].push_back(
        {cephfs::PeerUpdateEvent{.leader_rank = 1, .operation = cephfs::PeerOperation::kCommit}});
    recover_ranks();
  }

  // Stores another inode as /c/target, in a dirfrag with a high version.
  InodeNumber store_target(cephfs::Time dirfrag_mtime) {
    const InodeNumber inode = fs.add_file(directory_c, "target");
    fs.edit_dentry(directory_c, "target", [](cephfs::Dentry& dentry) { dentry.store.inode.version = 9000; });
    edit_fnode(directory_c, [&](cephfs::Fnode& fnode) {
      fnode.version = 9001;
      fnode.fragstat.mtime = dirfrag_mtime;
    });
    return inode;
  }
};

TEST_F(PeerUpdateTest, UncommittedRenameOfAFileIsRolledBack) {
  prepare_rename("file");
  store_source_without("file");
  recover_ranks();
  ASSERT_EQ(find_inode("/a/file"), file);
  EXPECT_EQ(get_inode("/a/file").uid, 1001);
}

TEST_F(PeerUpdateTest, UncommittedRenameOfADirectoryIsRolledBack) {
  prepare_rename("b");
  store_source_without("b");
  recover_ranks();
  ASSERT_EQ(find_inode("/a/b/nested"), nested);
  EXPECT_EQ(get_inode("/a/b").uid, 1001);
}

TEST_F(PeerUpdateTest, UncommittedRenameOfAHardLinkIsRolledBack) {
  store_link();
  prepare_rename("link");
  store_source_without("link");
  recover_ranks();
  EXPECT_EQ(find_inode("/a/link"), file);
}

TEST_F(PeerUpdateTest, ContextAfterAnUncommittedRenameDoesNotCompleteIt) {
  prepare_witnessed_rename();
  cephfs::Dirlump& context = journal_change(directory_c, 0);
  context = {.full_bits = {{.name = "target", .store = fs.read_dentry(directory_a, "b").store, .state = 0}}};
  recover_ranks();
  EXPECT_EQ(find_inode("/a/b"), directory_b);
}

TEST_F(PeerUpdateTest, UncommittedUnlinkOfTheLastLinkIsRolledBack) {
  fs.add_link(directory_c, "link", file);
  fs.recover();
  const std::string name = cephfs::format_stray_dentry_name(file);
  cephfs::FullBit stray = make_full_bit(directory_a, "file", name, 500);
  stray.store.inode.nlink = 0;
  fs.remove_dentry(directory_a, "file");
  fs.write_dentry(kStray, name, cephfs::make_dentry(stray));
  cephfs::PeerUpdateEvent& update = journal_prepare(cephfs::PeerRequestType::kLink);
  add_change(update.metablob, kStray, 500).full_bits = {stray};
  update.rollback = cephfs::encode_link_rollback({.inode = file, .is_increment = false});
  recover_ranks();
  EXPECT_EQ(find_inode("/c/link"), file);
}

// The parameter says whether the peer has also stored the prepared inode.
class PeerLinkTest : public PeerUpdateTest, public ::testing::WithParamInterface<bool> {
 protected:
  // Prepares the link of /a/file as /c/link.
  void prepare_link() {
    cephfs::FullBit bit = make_full_bit(directory_a, "file", "file", 500);
    const cephfs::Time previous_ctime = std::exchange(bit.store.inode.ctime, kRenameStamp);
    bit.store.inode.nlink = 2;
    if (GetParam()) {
      fs.write_dentry(directory_a, "file", cephfs::make_dentry(bit));
      set_fnode_version(directory_a, 501);
    }
    cephfs::PeerUpdateEvent& update = journal_prepare(cephfs::PeerRequestType::kLink);
    add_change(update.metablob, directory_a, 500).full_bits = {bit};
    update.rollback =
        cephfs::encode_link_rollback({.inode = file, .is_increment = true, .previous_ctime = previous_ctime});
  }
};

TEST_P(PeerLinkTest, UncommittedLinkLeavesThePreviousCtime) {
  const cephfs::Time previous_ctime = fs.read_dentry(directory_a, "file").store.inode.ctime;
  ASSERT_LT(previous_ctime, kRenameStamp);
  prepare_link();
  recover_ranks();
  EXPECT_EQ(get_inode("/a/file").nlink, 1);
  EXPECT_EQ(get_inode("/a/file").ctime, previous_ctime);
  EXPECT_THAT(outcome.list_codes(file), Not(Contains("link-count")));
}

TEST_P(PeerLinkTest, CommittedLinkKeepsThePreparedCtime) {
  prepare_link();
  journal_change(directory_c, 200, 1).remote_bits = {{"link", 2, cephfs::kHeadSnapId, 200, file, DT_REG}};
  std::get<cephfs::UpdateEvent>(journals[1].back().body).had_peers = true;
  recover_ranks();
  EXPECT_EQ(find_inode("/c/link"), file);
  EXPECT_EQ(get_inode("/a/file").ctime, kRenameStamp);
}

INSTANTIATE_TEST_SUITE_P(StoredOrNot, PeerLinkTest, ::testing::Bool());

TEST_F(PeerUpdateTest, RenameThatTheLeaderCommittedIsNotRolledBack) {
  prepare_rename("file");
  journal_change(directory_c, 200, 1).full_bits = {make_full_bit(directory_a, "file", "target", 200)};
  std::get<cephfs::UpdateEvent>(journals[1].back().body).had_peers = true;
  store_source_without("file");
  recover_ranks();
  EXPECT_EQ(find_inode("/c/target"), file);
  EXPECT_EQ(find_inode("/a/file"), 0);
}

TEST_F(PeerUpdateTest, RenameBeforeAResetOfTheLeaderIsNotRolledBack) {
  prepare_rename("file");
  journals[1] = {{cephfs::ResetJournalEvent{}}, {cephfs::SubtreeMapEvent{.stamp = {3000, 0}}}};
  recover_ranks();
  EXPECT_EQ(find_inode("/c/target"), file);
}

TEST_F(PeerUpdateTest, UncommittedRenameAfterAResetOfTheLeaderIsRolledBack) {
  prepare_rename("file");
  journals[1] = {{cephfs::ResetJournalEvent{}}, {cephfs::SubtreeMapEvent{.stamp = {1000, 0}}}};
  recover_ranks();
  EXPECT_EQ(find_inode("/a/file"), file);
}

TEST_F(PeerUpdateTest, SourceRankPlacesAFile) {
  prepare_rename("file");
  recover_without_leader_journal();
  EXPECT_EQ(find_inode("/c/target"), file);
}

TEST_F(PeerUpdateTest, SourceRankPlacesAHardLink) {
  store_link();
  prepare_rename("link");
  recover_without_leader_journal();
  EXPECT_EQ(find_inode("/c/target"), file);
  EXPECT_EQ(find_inode("/a/link"), 0);
}

TEST_F(PeerUpdateTest, PlacedHardLinkIsNotInEarlierSnapshots) {
  store_link();
  fs.write_object({.object = {kMetadataPool, "", cephfs::kSnapTableObjectName},
                   .replace_data = cephfs::encode_snap_table({.last_snap = 6})});
  prepare_rename("link");
  std::get<cephfs::PeerUpdateEvent>(journals[0].back().body)
      .metablob.add_lump({directory_a})
      .null_bits[0]
      .first = 7;
  recover_without_leader_journal();
  EXPECT_EQ(tree.at("/c/target").first, 7);
}

TEST_F(PeerUpdateTest, HardLinkThatMovedOnIsNotPlacedTwice) {
  store_link();
  prepare_rename("link");
  journal_change(directory_b, 600).remote_bits = {
      {.name = "final", .version = 600, .inode = file, .dentry_type = DT_REG}};
  recover_without_leader_journal();
  EXPECT_EQ(find_inode("/a/b/final"), file);
  EXPECT_EQ(find_inode("/c/target"), 0);
}

TEST_F(PeerUpdateTest, RenameReplacesADentryThatWasStoredBeforeIt) {
  const InodeNumber replaced = store_target({2000, 0});
  prepare_rename("b");
  recover_without_leader_journal();
  EXPECT_EQ(find_inode("/c/target"), directory_b);
  EXPECT_THAT(outcome.list_codes(directory_b), Not(Contains("possibly-deleted")));
  EXPECT_EQ(find_inode(format_lost_path("name-collision", replaced, "target")), replaced);
}

TEST_F(PeerUpdateTest, RenameLosesToADentryThatWasStoredAfterIt) {
  const InodeNumber later = store_target({2001, 0});
  prepare_rename("file");
  recover_without_leader_journal();
  EXPECT_EQ(find_inode("/c/target"), later);
  EXPECT_EQ(find_inode(format_lost_path("name-collision", file, "target")), file);
}

TEST_F(PeerUpdateTest, RenameLosesToALaterDentryInALeafWhoseMtimeASplitHasReset) {
  const InodeNumber later = store_target({});
  fs.edit_dentry(directory_c, "target", [](cephfs::Dentry& dentry) { dentry.store.inode.ctime = {2001, 0}; });
  prepare_rename("file");
  recover_without_leader_journal();
  EXPECT_EQ(find_inode("/c/target"), later);
}

TEST_F(PeerUpdateTest, RenameReplacesAnEarlierDentryInALeafWhoseMtimeASplitHasReset) {
  store_target({});
  fs.edit_dentry(directory_c, "target", [](cephfs::Dentry& dentry) { dentry.store.inode.ctime = {1999, 0}; });
  prepare_rename("file");
  recover_without_leader_journal();
  EXPECT_EQ(find_inode("/c/target"), file);
}

TEST_F(PeerUpdateTest, HardLinkThatLosesToARenameNeedsReview) {
  const InodeNumber linked = fs.add_file(directory_b, "linked");
  fs.add_link(directory_c, "target", linked);
  fs.recover();
  edit_fnode(directory_c, [](cephfs::Fnode& fnode) { fnode.fragstat.mtime = {}; });
  prepare_rename("file");
  recover_without_leader_journal();
  EXPECT_EQ(find_inode("/c/target"), file);
  EXPECT_THAT(outcome.list_codes(linked), Contains("link-removed"));
}

TEST_F(PeerUpdateTest, RenameLosesToALaterBacktraceIfTheDirfragIsLost) {
  const InodeNumber later = fs.add_file(directory_c, "target");
  fs.write_object({.object = get_dirfrag(directory_c), .remove = true});
  prepare_rename("file");
  recover_without_leader_journal();
  EXPECT_EQ(find_inode("/c/target"), later);
}

TEST_F(PeerUpdateTest, PurgedFileIsNotPlaced) {
  prepare_rename("file");
  fs.write_object({.object = get_data_object(file), .remove = true});
  recover_without_leader_journal();
  EXPECT_EQ(find_inode("/c/target"), 0);
}

TEST_F(PeerUpdateTest, WitnessedRenameBeforeTheDentryIsOnlyReported) {
  prepare_witnessed_rename();
  fs.edit_dentry(directory_a, "b", [](cephfs::Dentry& dentry) {
    ++dentry.store.inode.version;
    dentry.store.inode.ctime = dentry.store.inode.rstat.ctime = {kRenameStamp.seconds, 600};
  });
  recover_without_leader_journal();
  EXPECT_EQ(find_inode("/a/b"), directory_b);
  EXPECT_THAT(outcome.list_codes(directory_b), Contains("descendant-override"));
}

TEST_F(PeerUpdateTest, WitnessedRenameAfterTheDentryApplies) {
  prepare_witnessed_rename();
  fs.edit_dentry(directory_a, "b", [](cephfs::Dentry& dentry) { ++dentry.store.inode.version; });
  recover_without_leader_journal();
  EXPECT_EQ(find_inode("/c/target"), directory_b);
}

TEST_F(PeerUpdateTest, RenameReplacesATargetFromAClientWhoseClockIsAhead) {
  store_target({5000, 0});
  prepare_rename("file", {5000, 0});
  recover_without_leader_journal();
  EXPECT_EQ(find_inode("/c/target"), file);
}

TEST_F(PeerUpdateTest, LaterTargetFromAClientWhoseClockIsAheadStays) {
  const InodeNumber target = store_target({5001, 0});
  prepare_rename("file", {5000, 0});
  recover_without_leader_journal();
  EXPECT_EQ(find_inode("/c/target"), target);
}

}  // namespace
}  // namespace nsrebuild::testing
