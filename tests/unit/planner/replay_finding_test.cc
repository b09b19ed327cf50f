// Which findings count as ordinary replay. Each test has a crash state, and damage that looks like it.
#include "cephfs/inode_table.h"
#include "journal_history_fixture.h"

namespace nsrebuild::testing {
namespace {

constexpr uint32_t kJournalStartSeconds = 1000;

class ReplayFindingTest : public JournalHistoryTest {
 protected:
  // A journal that starts with a reset counts as incomplete.
  void SetUp() override {
    JournalHistoryTest::SetUp();
    journals[0].push_back({cephfs::SubtreeMapEvent{.stamp = {kJournalStartSeconds, 0}, .event_sequence = 1}});
  }

  // As the MDS does, it also asks for the file's backtrace.
  cephfs::FullBit& journal_new_file(InodeNumber directory, const std::string& name) {
    journal_creation(directory, name, 500);
    auto& metablob = std::get<cephfs::UpdateEvent>(journals[0].back().body).metablob;
    cephfs::FullBit& bit = metablob.add_lump({directory}).full_bits.front();
    bit.state |= cephfs::kFullBitDirtyParent;
    return bit;
  }

  Codes recover_damage_codes() {
    recover_ranks();
    Codes codes;
    for (const rules::AuditRecord& record : outcome.audit_log) {
      if (!record.is_replay) codes.emplace(audit::get_finding_info(record.finding).code);
    }
    return codes;
  }

  // Stores the fnode of a journaled creation in /a without its dentry.
  void store_fnode_ahead_of_entries() {
    edit_fnode(directory_a, [](cephfs::Fnode& fnode) { ++fnode.fragstat.file_count; });
    journal_new_file(directory_a, "new");
    set_fnode_version(directory_a, 501);
  }

  // Journals a creation and then a subtree map with `root`, and moves expire_pos to the end.
  bool reports_expired_creation(InodeNumber root) {
    journal_new_file(directory_c, "new");
    journals[0].push_back({cephfs::SubtreeMapEvent{.subtrees = {{{root}, {}}}, .event_sequence = 3}});
    write_journals();
    const store::ObjectId object{kMetadataPool, "",
                                 cephfs::format_object_name(cephfs::get_journal_inode(0), 0)};
    cephfs::JournalHeader header = cephfs::decode_journal_header(fs.read_object(object).data);
    header.expire_position = header.write_position;
    fs.write_object({.object = object, .replace_data = cephfs::encode_journal_header(header)});
    return fs.recover().list_codes(0).contains("journal-damaged");
  }

  InodeNumber write_nameless_object(uint64_t mtime_seconds = kJournalStartSeconds) {
    const InodeNumber inode = fs.allocate_inode();
    fs.write_object({.object = get_data_object(inode),
                     .replace_data = "data",
                     .mtime_ns = mtime_seconds * 1'000'000'000});
    return inode;
  }
};

TEST_F(ReplayFindingTest, JournaledCreationIsReplay) {
  const InodeNumber inode = journal_new_file(directory_c, "new").store.inode.number;
  EXPECT_EQ(recover_damage_codes(), Codes{});
  EXPECT_TRUE(outcome.list_codes(inode).contains("dentry-restored"));
}

TEST_F(ReplayFindingTest, DentryThatOnlyABacktraceRestoresIsDamage) {
  fs.remove_dentry(directory_a, "file");
  EXPECT_TRUE(recover_damage_codes().contains("dentry-restored"));
}

TEST_F(ReplayFindingTest, NamelessFileIsReplayIfNoRecordIsLost) {
  const InodeNumber inode = write_nameless_object();
  EXPECT_EQ(recover_damage_codes(), Codes{});
  EXPECT_TRUE(outcome.list_codes(inode).contains("no-backtrace"));
}

TEST_F(ReplayFindingTest, NamelessFileIsDamageIfItIsOlderThanTheJournal) {
  write_nameless_object(kJournalStartSeconds - 1);
  EXPECT_TRUE(recover_damage_codes().contains("no-backtrace"));
}

TEST_F(ReplayFindingTest, MissingBacktraceIsDamageUnlessItsWriteIsPending) {
  journal_creation(directory_c, "new", 500);
  EXPECT_EQ(recover_damage_codes(), Codes{"backtrace-missing"});
}

TEST_F(ReplayFindingTest, NamelessFileIsDamageIfADirfragIsLost) {
  write_nameless_object();
  fs.write_object({.object = get_dirfrag(directory_b), .remove = true});
  EXPECT_TRUE(recover_damage_codes().contains("no-backtrace"));
}

TEST_F(ReplayFindingTest, FnodeThatCountsAJournaledEntryIsNoLostDirfrag) {
  store_fnode_ahead_of_entries();
  write_nameless_object();
  EXPECT_FALSE(recover_damage_codes().contains("no-backtrace"));
}

TEST_F(ReplayFindingTest, FnodeThatAlsoCountsALostEntryIsALostDirfrag) {
  store_fnode_ahead_of_entries();
  fs.remove_dentry(directory_a, "file");
  write_nameless_object();
  EXPECT_TRUE(recover_damage_codes().contains("no-backtrace"));
}

TEST_F(ReplayFindingTest, HardLinkInBothDirfragsOfAnUnfinishedSplitIsReplay) {
  fs.add_link(directory_c, "link", file);
  fs.recover();
  cephfs::FullBit directory = make_full_bit(kRoot, "c", "c", 500);
  directory.store.frag_tree.splits[{}] = 1;
  const cephfs::Frag leaf =
      directory.store.frag_tree.find_leaf(cephfs::hash_dentry_name(cephfs::kJenkinsDirHash, "link"));
  fs.write_dentry(directory_c, "link", fs.read_dentry(directory_c, "link"), leaf);
  journal_change(kRoot, 500).full_bits = {directory};
  recover_ranks();
  EXPECT_TRUE(outcome.get_record(file, Finding::kDentryMisplaced).is_replay);
}

TEST_F(ReplayFindingTest, EmptyJournalOfARankThatHasExportedAllSubtreesHasLostNothing) {
  EXPECT_FALSE(reports_expired_creation(cephfs::get_mdsdir_inode(0)));
}

TEST_F(ReplayFindingTest, EmptyJournalOfARankWithASubtreeHasLostItsUnstoredUpdates) {
  EXPECT_TRUE(reports_expired_creation(kRoot));
}

TEST_F(ReplayFindingTest, CorruptFnodeOfAJournaledDirectoryIsDamage) {
  journal_creation(directory_b, "new", 500);
  fs.write_object({.object = get_dirfrag(directory_b), .omap_header = "garbage"});
  EXPECT_TRUE(recover_damage_codes().contains("fnode-corrupt"));
}

class LeadingHoleTest : public ReplayFindingTest {
 protected:
  // A new file of 20 bytes in /c, whose backtrace the MDS has yet to write.
  void SetUp() override {
    ReplayFindingTest::SetUp();
    cephfs::FullBit& bit = journal_new_file(directory_c, "sparse");
    inode_ = bit.store.inode.number;
    bit.store.inode.size = 20;
  }

  InodeNumber inode_ = 0;
};

TEST_F(LeadingHoleTest, IsReplayIfNothingIsLost) {
  EXPECT_EQ(recover_damage_codes(), Codes{});
  EXPECT_TRUE(outcome.list_codes(inode_).contains("data-uncertain"));
}

TEST_F(LeadingHoleTest, IsDamageIfAnotherFileHasLostAnObject) {
  fs.write_object({.object = get_data_object(file), .remove = true});
  recover_ranks();
  EXPECT_FALSE(outcome.get_record(inode_, Finding::kDataUncertain).is_replay);
}

class DuplicatePrimaryTest : public ReplayFindingTest {
 protected:
  // /a/file was renamed to /c/moved, whose rank has stored that and trimmed its journal.
  void SetUp() override {
    ReplayFindingTest::SetUp();
    cephfs::Dentry dentry = fs.read_dentry(directory_a, "file");
    dentry.store.inode.version = 400;
    fs.write_dentry(directory_c, "moved", dentry);
    set_fnode_version(directory_c, 401);
    fs.write_backtrace(kDataPool, file, {{directory_c, "moved", 400}, {cephfs::kRootInode, "c", 1}});
  }
};

TEST_F(DuplicatePrimaryTest, IsReplayIfAJournalRemovesTheOldName) {
  journal_change(directory_a, 500).null_bits = {{.name = "file", .version = 500}};
  EXPECT_FALSE(recover_damage_codes().contains("duplicate-primary"));
  EXPECT_TRUE(outcome.list_codes(file).contains("duplicate-primary"));
}

TEST_F(DuplicatePrimaryTest, IsReplayIfTheOldDirectoryIsDeleted) {
  cephfs::FullBit stray = make_full_bit(kRoot, "a", cephfs::format_stray_dentry_name(directory_a), 500);
  stray.store.inode.nlink = 0;
  journal_change(kStray, 500).full_bits = {stray};
  recover_ranks();
  EXPECT_TRUE(outcome.get_record(file, Finding::kDuplicatePrimary).is_replay);
}

TEST_F(DuplicatePrimaryTest, IsDamageIfNoJournalRemovesTheOldName) {
  journal_creation(directory_a, "other", 500);
  EXPECT_TRUE(recover_damage_codes().contains("duplicate-primary"));
}

TEST_F(ReplayFindingTest, HardLinkInADeletedDirectoryIsReplay) {
  fs.add_link(directory_c, "link", file);
  fs.recover();
  cephfs::FullBit stray = make_full_bit(kRoot, "c", cephfs::format_stray_dentry_name(directory_c), 500);
  stray.store.inode.nlink = 0;
  journal_change(kStray, 500).full_bits = {stray};
  EXPECT_FALSE(recover_damage_codes().contains("link-removed"));
  EXPECT_TRUE(outcome.list_codes(file).contains("link-removed"));
}

TEST_F(ReplayFindingTest, LeakedFileIsDamageOnlyIfItHasData) {
  const InodeNumber inode = fs.allocate_inode();
  fs.write_backtrace(kDataPool, inode, {{directory_c, "leaked", 1}, {kRoot, "c", 1}});
  const InodeNumber with_data = write_nameless_object();
  fs.write_backtrace(kDataPool, with_data, {{directory_c, "with_data", 1}, {kRoot, "c", 1}});
  recover_ranks();
  EXPECT_TRUE(outcome.get_record(inode, Finding::kLeaked).is_replay);
  EXPECT_FALSE(outcome.get_record(with_data, Finding::kLeaked).is_replay);
}

TEST_F(ReplayFindingTest, UnreadableInodeTableIsDamage) {
  fs.write_object({.object = {kMetadataPool, "", cephfs::format_inode_table_object_name(0)}, .remove = true});
  EXPECT_EQ(recover_damage_codes(), Codes{"inode-table"});
}

}  // namespace
}  // namespace nsrebuild::testing
