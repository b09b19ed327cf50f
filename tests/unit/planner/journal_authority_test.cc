// The rules that depend on whether a complete journal covers an inode, each with a history on either side.
#include "journal_history_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;

// Rank 0 has the root and /c, and rank 1 has /a.
class JournalAuthorityTest : public JournalHistoryTest {
 protected:
  void SetUp() override {
    JournalHistoryTest::SetUp();
    journals[0].push_back({cephfs::SubtreeMapEvent{
        .subtrees = {{{cephfs::get_mdsdir_inode(0)}, {}}, {{kRoot}, {{directory_a}}}}, .event_sequence = 1}});
    journals[1].push_back({cephfs::SubtreeMapEvent{
        .subtrees = {{{cephfs::get_mdsdir_inode(1)}, {}}, {{directory_a}, {}}}, .event_sequence = 1}});
  }

  // An erased entry counts as lost.
  void lose_journal(cephfs::Rank rank) { journals[rank] = {{cephfs::NoOpEvent{}}}; }

  void recover() {
    for (const auto& [rank, events] : journals) {
      fs.write_object({.object = {kMetadataPool, "", cephfs::format_journal_pointer_object_name(rank)},
                       .replace_data = cephfs::encode_journal_pointer({cephfs::get_journal_inode(rank)})});
    }
    recover_ranks();
  }

  // Gives /a/file 100 bytes, of which its dentry records 7.
  void extend_first_object() {
    fs.write_object({.object = get_data_object(file),
                     .replace_data = std::string(100, 'x'),
                     .mtime_ns = 5000 * std::nano::den});
  }

  void journal_copy_and_lose_dirfrag(cephfs::Rank rank) {
    journal_change(directory_a, 500, rank).full_bits = {make_full_bit(directory_a, "file", "file", 500)};
    fs.write_object({.object = get_dirfrag(directory_a), .remove = true});
  }

  // The file's nlink stays 1.
  void journal_link_and_lose_dirfrag(InodeNumber directory, cephfs::Rank rank) {
    journal_change(directory, 500, rank).remote_bits = {
        {.name = "link", .version = 500, .inode = file, .dentry_type = DT_REG, .dirty = true}};
    fs.write_object({.object = get_dirfrag(directory), .remove = true});
  }

  // Rank 0 journals an inode without objects in /c, which is stored later without it.
  InodeNumber journal_departed_inode(uint32_t mode, uint64_t size) {
    const InodeNumber inode = journal_creation(directory_c, "departed", 500);
    auto& metablob = std::get<cephfs::UpdateEvent>(journals[0].back().body).metablob;
    cephfs::Inode& journaled = metablob.add_lump({directory_c}).full_bits.front().store.inode;
    journaled = cephfs::make_inode(inode, mode, {2000, 0}, journaled.layout);
    journaled.version = 500;
    journaled.size = size;
    set_fnode_version(directory_c, 600);
    return inode;
  }

  // `rank` journals the creation of /a/new, whose dirfrag it has not stored.
  InodeNumber journal_unstored_directory(cephfs::Rank rank) {
    cephfs::Inode inode = cephfs::make_inode(fs.allocate_inode(), S_IFDIR | 0755, {2000, 0});
    inode.version = 500;
    journal_change(directory_a, 500, rank).full_bits = {{.name = "new", .version = 500, .store = {inode}}};
    auto& metablob = std::get<cephfs::UpdateEvent>(journals[rank].back().body).metablob;
    metablob.add_lump({inode.number}).state |= cephfs::kDirlumpComplete;
    return inode.number;
  }

  void link_file_in_c(const std::vector<std::string>& names, int32_t link_count) {
    for (const std::string& name : names) fs.add_link(directory_c, name, file);
    fs.edit_dentry(directory_a, "file",
                   [&](cephfs::Dentry& dentry) { dentry.store.inode.nlink = link_count; });
  }
};

TEST_F(JournalAuthorityTest, AppendOfAClientGrowsTheFileAfterItsJournalIsLost) {
  extend_first_object();
  lose_journal(1);
  recover();
  EXPECT_EQ(get_inode("/a/file").size, 100);
  EXPECT_EQ(get_inode("/a/file").uid, 1001);
}

TEST_F(JournalAuthorityTest, BytesThatPrecedeTheRecordedWriteAreReachableForRootOnly) {
  extend_first_object();
  fs.edit_dentry(directory_a, "file", [](cephfs::Dentry& dentry) { dentry.store.inode.ctime = {5000, 1}; });
  lose_journal(1);
  recover();
  EXPECT_EQ(get_inode("/a/file").size, 100);
  EXPECT_EQ(get_inode("/a/file").uid, 0);
}

TEST_F(JournalAuthorityTest, AppendJustAfterTheRecordedWriteStaysWithItsOwner) {
  fs.write_object({.object = get_data_object(file),
                   .replace_data = std::string(100, 'x'),
                   .mtime_ns = 5000 * std::nano::den + 2});
  fs.edit_dentry(directory_a, "file", [](cephfs::Dentry& dentry) { dentry.store.inode.ctime = {5000, 1}; });
  lose_journal(1);
  recover();
  EXPECT_EQ(get_inode("/a/file").size, 100);
  EXPECT_EQ(get_inode("/a/file").uid, 1001);
}

TEST_F(JournalAuthorityTest, BytesThatPrecedeTheCurrentBacktraceDoNotGrowTheFile) {
  extend_first_object();
  fs.get_store().mark_written_by_mds(get_data_object(file));
  lose_journal(1);
  recover();
  EXPECT_EQ(get_inode("/a/file").size, 7);
  EXPECT_THAT(outcome.list_codes(file), Contains("data-unreferenced"));
}

TEST_F(JournalAuthorityTest, BytesThatPrecedeANewerBacktraceGrowTheFile) {
  extend_first_object();
  fs.write_backtrace(kDataPool, file, {{directory_a, "file", 900}, {kRoot, "a", kInitialVersion}});
  fs.get_store().mark_written_by_mds(get_data_object(file));
  lose_journal(1);
  recover();
  EXPECT_EQ(get_inode("/a/file").size, 100);
  EXPECT_EQ(get_inode("/a/file").uid, 1001);
}

TEST_F(JournalAuthorityTest, DeepScrubbedBytesAreReachableForRootOnlyAfterTheJournalIsLost) {
  extend_first_object();
  fs.get_store().mark_deep_scrubbed(get_data_object(file));
  lose_journal(1);
  recover();
  EXPECT_EQ(get_inode("/a/file").size, 100);
  EXPECT_EQ(get_inode("/a/file").uid, 0);
  EXPECT_THAT(outcome.get_record(file, Finding::kInodeReused).detail, HasSubstr("it had uid 1001"));
}

TEST_F(JournalAuthorityTest, DeepScrubbedBytesDoNotGrowTheFileAfterAnotherJournalIsLost) {
  extend_first_object();
  fs.get_store().mark_deep_scrubbed(get_data_object(file));
  lose_journal(0);
  recover();
  EXPECT_EQ(get_inode("/a/file").size, 7);
  EXPECT_EQ(get_inode("/a/file").uid, 1001);
}

TEST_F(JournalAuthorityTest, LaterObjectFromBeforeTheBtimeIsReachableForRootOnly) {
  fs.edit_dentry(directory_a, "file", [](cephfs::Dentry& dentry) { dentry.store.inode.btime = {900, 0}; });
  fs.write_object(
      {.object = get_data_object(file, 1), .replace_data = "x", .mtime_ns = 800 * std::nano::den});
  lose_journal(1);
  recover();
  EXPECT_EQ(get_inode("/a/file").size, (4 << 20) + 1);
  EXPECT_EQ(get_inode("/a/file").uid, 0);
}

TEST_F(JournalAuthorityTest, FileWithoutObjectsIsPurgedOnlyIfItsOwnJournalIsLost) {
  const InodeNumber other = fs.add_file(directory_c, "other");
  for (const InodeNumber inode : {file, other})
    fs.write_object({.object = get_data_object(inode), .remove = true});
  lose_journal(1);
  recover();
  EXPECT_EQ(find_inode(format_lost_path("deleted", file, "file")), file);
  EXPECT_EQ(find_inode("/c/other"), other);
  EXPECT_THAT(outcome.list_codes(other), Contains("data-uncertain"));
}

// The dirfrag stays with rank 1, although its parent is now in a subtree of rank 0.
TEST_F(JournalAuthorityTest, DirectoryRenamedOutOfALostSubtreeIsNotCovered) {
  cephfs::Dirlump& lump = journal_change(directory_c, 500);
  lump.full_bits = {make_full_bit(directory_a, "b", "b", 500)};
  cephfs::MetaBlob& rename = std::get<cephfs::UpdateEvent>(journals[0].back().body).metablob;
  rename.renamed_directory = directory_b;
  rename.renamed_directory_frags = {cephfs::Frag{}};
  fs.write_object({.object = get_data_object(nested), .remove = true});
  lose_journal(1);
  recover();
  EXPECT_EQ(find_inode(format_lost_path("deleted", nested, "nested")), nested);
}

TEST_F(JournalAuthorityTest, EmptyDirectoryThatHasLeftItsNameIsReportedAfterAJournalLoss) {
  const InodeNumber inode = journal_departed_inode(S_IFDIR | 0755, 0);
  lose_journal(1);
  recover();
  EXPECT_EQ(find_inode("/c/departed"), 0);
  EXPECT_EQ(outcome.get_record(inode, Finding::kLinkRemoved).path, "/c/departed");
}

TEST_F(JournalAuthorityTest, EmptyDirectoryThatHasLeftItsNameWasDeletedIfNoJournalIsLost) {
  const InodeNumber inode = journal_departed_inode(S_IFDIR | 0755, 0);
  recover();
  EXPECT_EQ(outcome.list_codes(inode), Codes{});
}

TEST_F(JournalAuthorityTest, FileThatHasLeftItsNameAndItsDataWasDeleted) {
  const InodeNumber inode = journal_departed_inode(S_IFREG | 0644, 10);
  lose_journal(1);
  recover();
  EXPECT_THAT(outcome.list_codes(inode), Not(Contains("link-removed")));
}

TEST_F(JournalAuthorityTest, UnstoredDirectoryOfACompleteJournalHasNoLostDirfrag) {
  const InodeNumber inode = journal_unstored_directory(1);
  lose_journal(0);
  recover();
  EXPECT_THAT(outcome.list_codes(inode), Not(Contains("fragment-missing")));
}

TEST_F(JournalAuthorityTest, UnstoredDirectoryMayHaveHadLaterEntriesInItsDamagedJournal) {
  const InodeNumber inode = journal_unstored_directory(1);
  journals[1].push_back({cephfs::NoOpEvent{}});
  recover();
  EXPECT_THAT(outcome.list_codes(inode), Contains("fragment-missing"));
}

TEST_F(JournalAuthorityTest, CopyOfTheAuthorityIsCurrentInALostDirfrag) {
  journal_copy_and_lose_dirfrag(1);
  recover();
  EXPECT_EQ(get_inode("/a/file").uid, 1001);
  EXPECT_THAT(outcome.list_codes(file), Not(Contains("attributes-uncertain")));
}

TEST_F(JournalAuthorityTest, CopyOfAnotherRankIsUncertainInALostDirfrag) {
  journal_copy_and_lose_dirfrag(0);
  recover();
  EXPECT_EQ(get_inode("/a/file").uid, 1001);
  EXPECT_THAT(outcome.list_codes(file), Contains("attributes-uncertain"));
}

TEST_F(JournalAuthorityTest, LinkBeyondACompleteLinkCountIsRemoved) {
  link_file_in_c({"link"}, 1);
  lose_journal(0);
  recover();
  EXPECT_EQ(find_inode("/c/link"), 0);
  EXPECT_EQ(outcome.get_record(file, Finding::kLinkRemoved).path, "/c/link");
}

TEST_F(JournalAuthorityTest, LinkBeyondALinkCountThatMayBeOutdatedStays) {
  link_file_in_c({"link"}, 1);
  lose_journal(1);
  recover();
  EXPECT_EQ(find_inode("/c/link"), file);
  EXPECT_EQ(get_inode("/a/file").mode & ALLPERMS, 0640);
}

TEST_F(JournalAuthorityTest, JournaledLinkOfALostDirfragStaysIfTheLinkCountMayBeOutdated) {
  journal_link_and_lose_dirfrag(directory_b, 0);
  lose_journal(1);
  recover();
  EXPECT_EQ(find_inode("/a/b/link"), file);
  EXPECT_THAT(outcome.list_codes(file), Contains("location-uncertain"));
}

TEST_F(JournalAuthorityTest, JournaledLinkOfAFormerAuthorityIsRemovedIfTheLinkCountIsCurrent) {
  journal_link_and_lose_dirfrag(directory_c, 1);
  recover();
  EXPECT_EQ(find_inode("/c/link"), 0);
}

TEST_F(JournalAuthorityTest, JournaledLinkStaysIfTheLinkCountIsFromAFormerAuthorityToo) {
  journal_link_and_lose_dirfrag(directory_c, 1);
  journal_copy_and_lose_dirfrag(0);
  recover();
  EXPECT_EQ(find_inode("/c/link"), file);
}

TEST_F(JournalAuthorityTest, FileIsRestrictedIfEitherOfTwoLinksWasRemoved) {
  link_file_in_c({"first", "second"}, 2);
  const store::ObjectId root_object{kMetadataPool, "", cephfs::format_base_inode_object_name(kRoot)};
  cephfs::InodeStore root = cephfs::decode_base_inode(fs.read_object(root_object).data);
  root.inode.mode = S_IFDIR | 0755;
  fs.write_object({.object = root_object, .replace_data = cephfs::encode_base_inode(root)});
  fs.edit_dentry(kRoot, "c", [](cephfs::Dentry& dentry) { dentry.store.inode.mode = S_IFDIR | 0755; });
  lose_journal(0);
  recover();
  EXPECT_EQ(find_inode("/c/first"), file);
  EXPECT_EQ(find_inode("/c/second"), file);
  EXPECT_EQ(get_inode("/a/file").mode & ALLPERMS, 0600);
  EXPECT_THAT(outcome.get_record(file, Finding::kLocationUncertain).detail,
              HasSubstr("mode 0640 becomes 0600"));
}

}  // namespace
}  // namespace nsrebuild::testing
