// Which data objects may change a file's size, truncate_seq and layout, and which may not.
#include "finding_fixture.h"
#include "rules/files/absent_objects.h"
#include "rules/resolve.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

constexpr uint64_t kObjectSize = 4 << 20;
constexpr store::PoolId kDeletedPool = 77;

// The fixture's inodes have the ctime 1000.
class FileExtentTest : public FindingTest {
 protected:
  void write_data(const store::ObjectId& object, const std::string& data, uint64_t mtime_seconds = 5000) {
    fs.write_object({.object = object, .replace_data = data, .mtime_ns = mtime_seconds * std::nano::den});
  }
  void edit_file(const std::function<void(cephfs::Inode&)>& edit) {
    fs.edit_dentry(directory_a, "file", [&](cephfs::Dentry& dentry) { edit(dentry.store.inode); });
  }
  void write_layout_xattr(store::PoolId pool, const cephfs::FileLayout& layout, store::PoolId inode_pool) {
    const cephfs::Backtrace backtrace{file, {{directory_a, "file", 50}, {kRoot, "a", 50}}, inode_pool};
    fs.write_object({.object = get_data_object(file, 0, pool),
                     .set_xattrs = {{cephfs::kBacktraceXattr, cephfs::encode_backtrace(backtrace)},
                                    {cephfs::kLayoutXattr, cephfs::encode_layout(layout)}}});
  }
};

TEST_F(FileExtentTest, WriteAfterAStoredTruncationGrowsTheFileAndKeepsTheTruncation) {
  write_data(get_data_object(file), "rewritten");
  fs.get_store().set_truncate_sequence(get_data_object(file), 2);
  write_data(get_data_object(file, 1), "not trimmed yet");
  edit_file([](cephfs::Inode& inode) {
    inode.truncate_from = 2 * kObjectSize;
    inode.size = inode.truncate_size = 0;
    inode.truncate_seq = 2;
    inode.truncate_pending = 1;
  });
  fs.write_journal({});
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(file), Contains("truncate-interrupted"));
  const cephfs::Inode& inode = get_inode("/a/file");
  EXPECT_EQ(inode.size, 9);
  EXPECT_EQ(inode.truncate_seq, 2);
  EXPECT_EQ(inode.truncate_size, 0);
  EXPECT_EQ(inode.truncate_from, 2 * kObjectSize);
}

TEST_F(FileExtentTest, LostTruncationThatOnlyAMiddleObjectRecordsRaisesTheSequence) {
  for (const uint64_t index : {2, 5}) write_data(get_data_object(file, index), "data");
  fs.get_store().set_truncate_sequence(get_data_object(file, 2), 2);
  edit_file([](cephfs::Inode& inode) { inode.size = 25 * kObjectSize; });
  fs.write_journal({});
  recover_and_verify();
  EXPECT_EQ(get_inode("/a/file").truncate_seq, 2);
}

TEST_F(FileExtentTest, ClosedFileGrowsOnlyOverBytesThatAreNewerThanItsRecord) {
  write_data(get_data_object(file), "content of an earlier file", 1000);
  write_data(get_data_object(file, 1), "earlier", 900);
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(file), Codes{"data-unreferenced"});
  EXPECT_EQ(get_inode("/a/file").size, 7);

  write_data(get_data_object(file, 1), "later", 1002);
  recover_and_verify();
  EXPECT_EQ(get_inode("/a/file").size, kObjectSize + 5);
}

// The kernel client gives objects the mtime that `cp -p` has set.
TEST_F(FileExtentTest, OldObjectGrowsTheFileIfAJournalIsLost) {
  write_data(get_data_object(file, 1), "data", 900);
  fs.write_journal({});
  recover_and_verify();
  EXPECT_EQ(get_inode("/a/file").size, kObjectSize + 4);
}

TEST_F(FileExtentTest, OldObjectGrowsAFileThatIsOpenForWriting) {
  write_data(get_data_object(file, 1), "data", 900);
  edit_file([](cephfs::Inode& inode) { inode.client_ranges[1] = {0, 2 * kObjectSize}; });
  recover_and_verify();
  EXPECT_EQ(get_inode("/a/file").size, kObjectSize + 4);
}

TEST_F(FileExtentTest, ScrubbedObjectGrowsAClosedFileOnlyIfItHasNoBacktrace) {
  fs.write_object({.object = get_data_object(file), .remove = true});
  for (const InodeNumber inode : {file, nested}) {
    write_data(get_data_object(inode), "content and more", 2000);
    fs.get_store().mark_deep_scrubbed(get_data_object(inode));
  }
  recover_and_verify();
  EXPECT_EQ(get_inode("/a/file").size, 16);
  EXPECT_EQ(get_inode("/a/b/nested").size, 7);
}

TEST(FileExtentRuleTest, BacktraceWriteShowsGrowthOnlyIfItsVersionIsNewer) {
  cephfs::Inode inode = cephfs::make_inode(cephfs::kFirstRegularInode, S_IFREG | 0600, {1000, 0},
                                           cephfs::make_default_layout(kDataPool));
  inode.size = 12;
  inode.version = 100;
  for (const auto& [version, expected_size] : {std::pair{100U, 12U}, {101U, 5000U}}) {
    evidence::InodeEvidence evidence{inode.number};
    evidence.add_record(evidence::StoredPrimary{
        {cephfs::kRootInode, {}, "file"}, evidence::summarize_inode(cephfs::make_primary_dentry({inode}))});
    evidence.add_record(evidence::OwnBacktrace{.object_pool = kDataPool,
                                               .parent = cephfs::kRootInode,
                                               .name = "file",
                                               .version = version,
                                               .depth = 1});
    evidence.add_record(evidence::DataObject{
        .pool = kDataPool,
        .stat = evidence::ObjectStat{.size = 5000, .mtime_ns = 2000 * std::nano::den, .writer_id = 0}});
    EXPECT_EQ(rules::resolve_inode(evidence, {.data_pools = {kDataPool}}).file.size, expected_size);
  }
}

TEST_F(FileExtentTest, ObjectBeyondTheMaximumFileSizeIsUnreferenced) {
  write_data(get_data_object(file, UINT32_MAX), "x");
  write_data(get_data_object(file, 1), "x");
  fs.write_journal({});
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(file), Contains("data-unreferenced"));
  EXPECT_EQ(get_inode("/a/file").size, kObjectSize + 1);
}

TEST_F(FileExtentTest, LayoutXattrInAFormerPoolIsIgnored) {
  const cephfs::FileLayout striped{65536, 4, kObjectSize, kSecondDataPool};
  write_data(get_data_object(file), "");
  write_data(get_data_object(file, 0, kSecondDataPool), "content");
  write_layout_xattr(kDataPool, cephfs::make_default_layout(kDataPool), kSecondDataPool);
  write_layout_xattr(kSecondDataPool, striped, kSecondDataPool);
  fs.remove_dentry(directory_a, "file");
  recover_and_verify();
  EXPECT_EQ(get_inode("/a/file").layout, striped);
}

TEST_F(FileExtentTest, LayoutXattrOfANonemptyFileWinsOnlyIfTheObjectsFitNoOther) {
  const cephfs::FileLayout small{65536, 1, 65536, kDataPool};
  write_data(get_data_object(file), std::string(65536, 'x'));
  write_data(get_data_object(file, 1), "tail");
  for (const bool is_dentry_corrupt : {true, false}) {
    edit_file([&](cephfs::Inode& inode) {
      inode.size = 65540;
      inode.layout = is_dentry_corrupt ? cephfs::make_default_layout(kDataPool) : small;
    });
    write_layout_xattr(kDataPool, is_dentry_corrupt ? small : cephfs::make_default_layout(kDataPool),
                       kDataPool);
    recover_and_verify();
    EXPECT_EQ(get_inode("/a/file").layout, small);
    EXPECT_EQ(get_inode("/a/file").size, 65540);
    EXPECT_EQ(fs.read_object(get_data_object(file)).xattrs.at(cephfs::kLayoutXattr),
              cephfs::encode_layout(small));
  }
}

TEST_F(FileExtentTest, InlineFileTakesTheDataOfItsObjectOnlyIfAJournalIsLost) {
  for (const bool is_journal_lost : {false, true}) {
    edit_file([](cephfs::Inode& inode) {
      inode.inline_version = 2;
      inode.inline_data = "earlier";
    });
    if (is_journal_lost) fs.write_journal({});
    recover_and_verify();
    EXPECT_EQ(get_inode("/a/file").inline_data, is_journal_lost ? "" : "earlier");
    EXPECT_EQ(get_inode("/a/file").size, 7);
  }
}

TEST_F(FileExtentTest, TrailingHoleDoesNotContradictTheLayoutOfTheAttributes) {
  const cephfs::FileLayout small{65536, 1, 65536, kDataPool};
  write_data(get_data_object(file, 1), "tail");
  edit_file([&](cephfs::Inode& inode) {
    inode.size = kObjectSize + 4;
    inode.layout = small;
  });
  write_layout_xattr(kDataPool, cephfs::make_default_layout(kDataPool), kDataPool);
  recover_and_verify();
  EXPECT_EQ(get_inode("/a/file").layout, small);
}

TEST_F(FileExtentTest, InlineFileKeepsItsDataAndGetsTheSequenceOfALostTruncation) {
  write_data(get_data_object(file), "");
  fs.get_store().set_truncate_sequence(get_data_object(file), 2);
  edit_file([](cephfs::Inode& inode) {
    inode.inline_version = 2;
    inode.inline_data = "earlier";
  });
  fs.write_journal({});
  recover_and_verify();
  EXPECT_EQ(get_inode("/a/file").inline_data, "earlier");
  EXPECT_GT(get_inode("/a/file").truncate_seq, 2);
}

TEST_F(FileExtentTest, FileOfACopiedPoolKeepsItsStriping) {
  edit_file([](cephfs::Inode& inode) { inode.layout = {65536, 4, kObjectSize, kDeletedPool}; });
  write_layout_xattr(kDataPool, {65536, 4, kObjectSize, kDeletedPool}, kDeletedPool);
  recover_and_verify();
  EXPECT_EQ(get_inode("/a/file").layout, (cephfs::FileLayout{65536, 4, kObjectSize, kDataPool}));
}

TEST_F(FileExtentTest, EmptyFileFollowsForeignDataOnlyAfterALostJournalAndIsRootsIfItLeavesItsNamespace) {
  for (const auto& [is_journal_lost, own_namespace, expected_namespace, expected_uid] :
       {std::tuple{false, "", "", 1001},
        {false, "owner", "owner", 1001},
        {true, "owner", "other", 0},
        {true, "", "other", 1001}}) {
    const std::string name = fmt::format("empty-{}-{}", is_journal_lost, own_namespace);
    const InodeNumber inode = fs.add_file(directory_c, name, "");
    cephfs::Dentry dentry = fs.read_dentry(directory_c, name);
    dentry.store.inode.layout.pool_namespace = own_namespace;
    fs.write_dentry(directory_c, name, dentry);
    const store::ObjectId foreign{kDataPool, "other", cephfs::format_object_name(inode, 0)};
    write_data(foreign, "foreign");
    if (is_journal_lost) fs.write_journal({});
    recover_and_verify();
    EXPECT_EQ(get_inode("/c/" + name).layout.pool_namespace, expected_namespace) << name;
    EXPECT_EQ(get_inode("/c/" + name).uid, expected_uid) << name;
    EXPECT_EQ(outcome.list_codes(inode).contains("data-unreferenced"), get_inode("/c/" + name).size == 0);
    fs.write_object({.object = foreign, .remove = true});
    fs.write_object({.object = get_data_object(inode), .remove = true});
    fs.remove_dentry(directory_c, name);
  }
}

TEST(SparseFileTest, AbsentObjectsAreSampledOnceThereIsAFinding) {
  const rules::IncompleteFile file{
      .layout = {kDataPool}, .size = (uint64_t{1} << 24) * kObjectSize, .object_indexes = {{0, 1}}};
  size_t lookup_count = 0;
  const auto note = rules::classify_absent_objects(file, [&](uint64_t index) {
    ++lookup_count;
    return index % 64 == 0;
  });
  EXPECT_LT(lookup_count, 10000);
  EXPECT_EQ(note.value().finding, Finding::kDataUncertain);
  EXPECT_THAT(note.value().detail, HasSubstr("about"));
  EXPECT_THAT(note.value().loss_marker, ::testing::EndsWith("+"));
}

TEST(SparseFileTest, LostObjectNearTheEndOfAFileOf100TerabytesIsReported) {
  constexpr uint64_t kObjectCount = 24'000'000;
  constexpr uint64_t kLostIndex = kObjectCount - 2;
  const rules::IncompleteFile file{.layout = {kDataPool},
                                   .size = kObjectCount * kObjectSize,
                                   .object_indexes = {{0, kLostIndex}, {kLostIndex + 1, 1}}};
  const auto note = rules::classify_absent_objects(file, [](uint64_t) { return true; });
  ASSERT_TRUE(note);
  EXPECT_EQ(note->detail, fmt::format("{} bytes in object {}", kObjectSize, kLostIndex));
}

// /a/b has lost its attributes. Its `layout` xattr names the RADOS namespace "xattr".
class DirectoryLayoutTest : public FindingTest {
 protected:
  static cephfs::FileLayout make_layout(const std::string& rados_namespace) {
    return {kObjectSize, 1, kObjectSize, kDataPool, rados_namespace};
  }

  // Returns the RADOS namespace of /a/b after a recovery. Its only file is in the RADOS namespace "file".
  std::string recover_namespace(bool is_file_moved, uint64_t descendant_version) {
    fs.write_object({.object = get_dirfrag(directory_b),
                     .set_xattrs = {{cephfs::kLayoutXattr, cephfs::encode_layout(make_layout("xattr"))}}});
    fs.write_backtrace(kMetadataPool, directory_b, {{directory_a, "b", 500}, {kRoot, "a", 1}});
    fs.write_backtrace(kDataPool, nested,
                       {{directory_b, "nested", 1}, {directory_a, "b", descendant_version}, {kRoot, "a", 1}});
    fs.write_object({.object = get_data_object(nested), .replace_data = ""});
    fs.edit_dentry(directory_b, "nested", [&](cephfs::Dentry& dentry) {
      dentry.store.inode.layout = make_layout("file");
      dentry.store.inode.size = 0;
      if (is_file_moved) ++dentry.store.inode.ctime.seconds;
    });
    fs.remove_dentry(directory_a, "b");
    recover_and_verify();
    EXPECT_THAT(outcome.list_codes(directory_b), Contains("layout-inferred"));
    return get_inode("/a/b").layout.pool_namespace;
  }
};

TEST_F(DirectoryLayoutTest, LaterFileOverrulesTheXattr) { EXPECT_EQ(recover_namespace(false, 501), "file"); }
TEST_F(DirectoryLayoutTest, EarlierFileIsOnlyReported) { EXPECT_EQ(recover_namespace(false, 500), "xattr"); }
TEST_F(DirectoryLayoutTest, MovedFileIsOnlyReported) { EXPECT_EQ(recover_namespace(true, 501), "xattr"); }

}  // namespace
}  // namespace nsrebuild::testing
