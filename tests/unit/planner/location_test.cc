// The rules for location, existence, names and cycles.
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

using evidence::Rule;

TEST_F(FindingTest, HealthyTreeHasNoFindings) {
  recover_and_verify();
  EXPECT_THAT(outcome.audit_log, ::testing::IsEmpty());
  EXPECT_EQ(outcome.summary.object_change_count, 0);
  EXPECT_EQ(outcome.summary.file_count, 2);
}

TEST_F(FindingTest, LostDirfragIsRebuiltFromBacktraces) {
  fs.write_object({.object = get_dirfrag(directory_a), .remove = true});
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(directory_a), (Codes{"fragment-missing", "backtrace-missing"}));
  EXPECT_EQ(outcome.list_codes(file), (Codes{"dentry-restored", "attributes-lost"}));
  EXPECT_EQ(find_inode("/a/b/nested"), nested);
  EXPECT_EQ(get_inode("/a/file").mode, S_IFREG | 0600);
  EXPECT_EQ(get_inode("/a/file").uid, 0);
  EXPECT_EQ(get_inode("/a/file").size, 7);
  EXPECT_EQ(get_inode("/a").rstat.byte_count, 14);
  EXPECT_EQ(outcome.get_record(file, Finding::kAttributesLost).likely_ownership,
            (evidence::Ownership{1001, 2002, 0600}));
  EXPECT_EQ(outcome.get_record(file, Finding::kAttributesLost).path, "/a/file");
}

TEST_F(FindingTest, NewerBacktraceMovesTheFileWithItsAttributes) {
  fs.write_backtrace(kDataPool, file, {{directory_c, "renamed", 101}, {kRoot, "c", 100}});
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(file), (Codes{"moved", "version-behind"}));
  EXPECT_EQ(outcome.get_record(file, Finding::kMoved).rule, Rule::kHighestVersion);
  EXPECT_EQ(find_inode("/a/file"), 0);
  EXPECT_EQ(get_inode("/c/renamed").uid, 1001);
  EXPECT_EQ(get_inode("/c/renamed").version, 102);
}

TEST_F(FindingTest, BacktraceInTheFirstPoolLeadsToTheFilesOwnPool) {
  const InodeNumber empty_file = fs.add_file(directory_c, "empty", "");
  fs.edit_dentry(directory_c, "empty", [](cephfs::Dentry& dentry) {
    dentry.store.inode.layout.pool = kSecondDataPool;
    ++dentry.store.inode.version;
  });
  recover_and_verify();
  EXPECT_EQ(
      cephfs::decode_backtrace(fs.read_object(get_data_object(empty_file)).xattrs.at(cephfs::kBacktraceXattr))
          .pool,
      kSecondDataPool);
}

TEST_F(FindingTest, GatheredCountsThatTheFnodeHasNotAccountedAreValid) {
  cephfs::Fnode fnode = cephfs::decode_fnode(fs.read_object(get_dirfrag(directory_b)).omap_header);
  --fnode.accounted_rstat.byte_count;
  fs.write_object({.object = get_dirfrag(directory_b), .omap_header = cephfs::encode_fnode(fnode)});
  fs.edit_dentry(directory_a, "b", [](cephfs::Dentry& dentry) { ++dentry.store.inode.rstat.version; });
  EXPECT_EQ(fs.recover().list_codes(directory_b), Codes{});
  fs.edit_dentry(directory_a, "b", [](cephfs::Dentry& dentry) { --dentry.store.inode.rstat.version; });
  EXPECT_EQ(fs.recover().list_codes(directory_b), Codes{"statistics"});
}

TEST_F(FindingTest, DentryBeatsBacktraceOnATie) {
  fs.write_backtrace(kDataPool, file, {{kRoot, "other", 100}});
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(file), Codes{"backtrace-stale"});
  EXPECT_EQ(outcome.get_record(file, Finding::kBacktraceStale).rule, Rule::kStrongestSource);
  EXPECT_EQ(find_inode("/a/file"), file);
}

TEST_F(FindingTest, TiedDuplicatePrimariesKeepTheLowestParent) {
  fs.write_dentry(directory_c, "copy", fs.read_dentry(directory_a, "file"));
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(file), Codes{"duplicate-primary"});
  EXPECT_EQ(outcome.get_record(file, Finding::kDuplicatePrimary).rule, Rule::kLowestParent);
  EXPECT_EQ(find_inode("/c/copy"), 0);
}

class DescendantOverrideTest : public FindingTest {
 protected:
  void SetUp() override {
    FindingTest::SetUp();
    fs.write_backtrace(kDataPool, nested,
                       {{directory_b, "nested", 100}, {directory_c, "b2", 150}, {kRoot, "c", 100}});
  }
};

TEST_F(DescendantOverrideTest, HighestVersionWinsByDefault) {
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(directory_b), ::testing::Contains("descendant-override"));
  EXPECT_EQ(find_inode("/c/b2/nested"), nested);
}

TEST_F(DescendantOverrideTest, PreferDentriesKeepsTheDentry) {
  recover_and_verify({.prefer_dentries = true});
  EXPECT_EQ(outcome.get_record(directory_b, Finding::kDescendantOverride).rule, Rule::kPreferDentries);
  EXPECT_EQ(find_inode("/a/b/nested"), nested);
}

TEST_F(FindingTest, RemovedAncestorsInStaleBacktracesAreDiscarded) {
  const InodeNumber removed = fs.allocate_inode();
  fs.write_backtrace(kDataPool, nested,
                     {{directory_b, "nested", 100}, {removed, "b", 50}, {kRoot, "a", 500}});
  recover_and_verify();
  EXPECT_EQ(outcome.summary.object_change_count, 0);
}

TEST_F(FindingTest, DeepChainIsRebuiltFromOneBacktrace) {
  std::vector<cephfs::Backpointer> ancestors = {{kRoot, "d", 5}};
  std::string path = "/d/d";
  for (int depth = 0; depth < 1000; ++depth, path += "/d")
    ancestors.insert(ancestors.begin(), {fs.allocate_inode(), "d", 5});
  const InodeNumber deep = fs.allocate_inode();
  fs.write_backtrace(kDataPool, deep, ancestors);
  fs.write_journal({});  // With a complete journal, the newer root dirfrag would show that /d was deleted.
  recover_and_verify();
  EXPECT_EQ(find_inode(path.substr(2)), deep);
  EXPECT_EQ(get_inode("/d").rstat.subdirectory_count, 1000);
}

TEST_F(FindingTest, CollisionLoserGoesToLostFoundWithItsSubtree) {
  fs.write_backtrace(kDataPool, file, {{directory_a, "b", 120}, {kRoot, "a", 100}});
  recover_and_verify();
  const rules::AuditRecord& record = outcome.get_record(directory_b, Finding::kNameCollision);
  EXPECT_EQ(record.other_inode, file);
  EXPECT_EQ(record.previous_path, "/a/b");
  EXPECT_EQ(find_inode("/a/b"), file);
  EXPECT_EQ(find_inode(format_lost_path("name-collision", directory_b, "b") + "/nested"), nested);
  EXPECT_EQ(outcome.list_codes(find_inode("/lost+found")), Codes{"lost-found-created"});
  EXPECT_EQ(get_inode("/lost+found").mode, S_IFDIR | 0700);
}

TEST_F(FindingTest, IntactFileCanLoseItsName) {
  fs.write_backtrace(kDataPool, nested, {{directory_a, "file", 120}, {kRoot, "a", 100}});
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(file), Codes{"name-collision"});
  EXPECT_EQ(get_inode(format_lost_path("name-collision", file, "file")).uid, 1001);
}

TEST_F(FindingTest, CycleIsCutAtItsWeakestEdge) {
  fs.write_backtrace(kMetadataPool, directory_a, {{directory_b, "inner", 200}, {kRoot, "b", 1}});
  recover_and_verify();
  EXPECT_EQ(outcome.get_record(directory_a, Finding::kCycle).rule, Rule::kWeakestEdge);
  EXPECT_EQ(outcome.get_record(directory_a, Finding::kCycle).previous_path, "/a");
  EXPECT_EQ(find_inode(format_lost_path("cycle", directory_a, "inner") + "/b/nested"), nested);
}

TEST_F(FindingTest, CycleOfIntactDentriesIsFound) {
  fs.write_dentry(directory_b, "a", fs.read_dentry(kRoot, "a"));
  fs.edit_dentry(directory_b, "a", [](cephfs::Dentry& dentry) { dentry.store.inode.version = 101; });
  fs.remove_dentry(kRoot, "a");
  recover_and_verify();
  EXPECT_EQ(find_inode(format_lost_path("cycle", directory_b, "b") + "/a/file"), file);
}

TEST_F(FindingTest, UnknownParentKeepsItsChildrenTogether) {
  const InodeNumber unknown = fs.allocate_inode();
  fs.write_backtrace(kDataPool, file, {{unknown, "one", 120}});
  fs.write_backtrace(kDataPool, nested, {{unknown, "two", 120}});
  recover_and_verify();
  EXPECT_THAT(outcome.list_codes(unknown), ::testing::Contains("unknown-parent"));
  EXPECT_EQ(find_inode(format_lost_path("unknown-parent", unknown, "") + "/one"), file);
  EXPECT_EQ(find_inode(format_lost_path("unknown-parent", unknown, "") + "/two"), nested);
}

TEST_F(FindingTest, ChildrenOfAFileGoToLostFound) {
  const InodeNumber stored_child = fs.add_file(file, "stored");
  fs.write_backtrace(kDataPool, nested, {{file, "claimed", 120}});
  recover_and_verify();
  EXPECT_EQ(outcome.list_codes(stored_child), Codes{"parent-not-directory"});
  EXPECT_EQ(find_inode(format_lost_path("parent-not-directory", nested, "claimed")), nested);
  EXPECT_EQ(find_inode("/a/file"), file);
  EXPECT_FALSE(fs.read_object(get_dirfrag(file)).exists);
}

TEST_F(FindingTest, InvalidNamesNeverReachTheTree) {
  std::vector<InodeNumber> inodes;
  for (const std::string& name : {std::string(".."), std::string("x/y"), std::string("x\0y", 3)}) {
    inodes.push_back(fs.add_file(directory_c, name));
  }
  recover_and_verify();
  for (const InodeNumber inode : inodes)
    EXPECT_THAT(outcome.list_codes(inode), ::testing::Contains("invalid-name"));
  EXPECT_EQ(find_inode(format_lost_path("invalid-name", inodes[1], "x_y")), inodes[1]);
  EXPECT_EQ(get_inode("/c").dirstat.file_count, 0);
}

TEST_F(FindingTest, LostFoundIsReusedAndItsBucketsAreBounded) {
  for (const size_t count : {1, 10001}) {
    for (size_t index = 0; index < count; ++index)
      fs.write_object({.object = get_data_object(fs.allocate_inode()), .replace_data = "x"});
    recover_and_verify();
  }
  EXPECT_EQ(get_inode("/lost+found").dirstat.subdirectory_count, 1);
  EXPECT_EQ(get_inode("/lost+found/no-backtrace").dirstat.subdirectory_count, 3);
  EXPECT_EQ(get_inode("/lost+found").rstat.file_count, 10002);
}

TEST_F(FindingTest, UserOwnedLostFoundIsNotUsed) {
  fs.add_directory(kRoot, "lost+found");
  fs.write_object({.object = get_data_object(fs.allocate_inode()), .replace_data = "x"});
  recover_and_verify();
  EXPECT_EQ(get_inode("/lost+found").rstat.file_count, 0);
  EXPECT_EQ(get_inode("/lost+found.1").rstat.file_count, 1);
}

}  // namespace
}  // namespace nsrebuild::testing
