// Paths from the directories' own backtraces: the histories in which such a hint is right, stale or absent.
#include <absl/algorithm/container.h>

#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

using cephfs::Backpointer;
using ::testing::ElementsAre;

// Adds /a/b/d/e, and moves /a/file into it by a dentry alone, so that its backtrace must be rewritten.
class AncestorPathTest : public FindingTest {
 protected:
  void SetUp() override {
    fs.recover();
    cephfs::Dentry dentry = fs.read_dentry(directory_a, "file");
    dentry.store.inode.version = 500;
    fs.write_dentry(directory_e, "moved", dentry);
  }

  std::vector<Backpointer> read_ancestors(InodeNumber inode) {
    return cephfs::decode_backtrace(fs.read_object(get_data_object(inode)).xattrs.at(cephfs::kBacktraceXattr))
        .ancestors;
  }

  // As the MDS does, this leaves the backtraces of the descendants unchanged.
  void rename_directory(const Backpointer& source, std::vector<Backpointer> destination) {
    cephfs::Dentry dentry = fs.read_dentry(source.parent, source.name);
    dentry.store.inode.version = destination.front().version;
    fs.remove_dentry(source.parent, source.name);
    fs.write_dentry(destination.front().parent, destination.front().name, dentry);
    fs.write_backtrace(kMetadataPool, dentry.get_inode_number(), std::move(destination));
  }

  // Leaves the backtrace of `file` as the only evidence, and expects it to give `path`.
  void expect_path_from_backtrace(const std::string& path) {
    for (const auto& [object, contents] : fs.get_store().dump_pool(kMetadataPool))
      fs.write_object({.object = object, .remove = true});
    fs.write_object({.object = get_data_object(nested), .remove = true});
    recover_and_verify();
    EXPECT_EQ(find_inode(path), file);
  }

  const InodeNumber directory_d = fs.add_directory(directory_b, "d");
  const InodeNumber directory_e = fs.add_directory(directory_d, "e");
};

TEST_F(AncestorPathTest, UndisputedAncestorsHaveTheVersionsOfTheParentsBacktrace) {
  fs.edit_dentry(directory_a, "b", [](cephfs::Dentry& dentry) { dentry.store.inode.version = 300; });
  recover_and_verify();
  EXPECT_THAT(read_ancestors(file),
              ElementsAre(Backpointer{directory_e, "moved", 501}, Backpointer{directory_d, "e", 100},
                          Backpointer{directory_b, "d", 100}, Backpointer{directory_a, "b", 100},
                          Backpointer{kRoot, "a", 100}));
  expect_path_from_backtrace("/a/b/d/e/moved");
}

TEST_F(AncestorPathTest, MovedAncestorReplacesTheRestOfTheHint) {
  rename_directory({directory_a, "b"}, {{directory_c, "renamed", 300}, {kRoot, "c", 100}});
  recover_and_verify();
  EXPECT_EQ(outcome.get_record(file, Finding::kDuplicatePrimary).path, "/c/renamed/d/e/moved");
  EXPECT_EQ(get_inode("/c").rstat.file_count, 2);
  EXPECT_EQ(get_inode("/a").rstat.file_count, 0);
  expect_path_from_backtrace("/c/renamed/d/e/moved");
}

TEST_F(AncestorPathTest, RenamedAncestorKeepsTheRestOfTheHint) {
  rename_directory({directory_a, "b"}, {{directory_a, "renamed", 300}, {kRoot, "a", 100}});
  recover_and_verify();
  expect_path_from_backtrace("/a/renamed/d/e/moved");
}

// The hint has the right link at version 100, which would lose to the other file's backtrace in a later
// recovery.
TEST_F(AncestorPathTest, AncestorThatWasMovedBackHasItsNewestVersion) {
  fs.write_backtrace(kDataPool, nested,
                     {{directory_b, "nested", 100}, {directory_c, "b", 200}, {kRoot, "c", 100}});
  rename_directory({directory_a, "b"}, {{directory_a, "b", 300}, {kRoot, "a", 100}});
  recover_and_verify();
  EXPECT_EQ(read_ancestors(file).at(3), (Backpointer{directory_a, "b", 300}));
  for (const auto& [object, contents] : fs.get_store().dump_pool(kMetadataPool))
    fs.write_object({.object = object, .remove = true});
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/b/nested"), nested);
}

// Every claim about /a/b agrees, so only its revised row contradicts the hint.
TEST_F(AncestorPathTest, AncestorThatLosesItsNameLeadsToLostFound) {
  fs.write_backtrace(kMetadataPool, directory_c, {{directory_a, "b", 400}, {kRoot, "a", 100}});
  recover_and_verify();
  ASSERT_EQ(find_inode(format_lost_path("name-collision", directory_b, "b") + "/d/e/moved"), file);
  const std::vector<Backpointer> ancestors = read_ancestors(file);
  ASSERT_EQ(ancestors.size(), 7);
  EXPECT_EQ(ancestors.back().name, "lost+found");
}

TEST_F(AncestorPathTest, TruncatedHintContinuesAtItsTop) {
  fs.write_backtrace(kMetadataPool, directory_e, {{directory_d, "e", 100}, {directory_b, "d", 100}});
  recover_and_verify();
  expect_path_from_backtrace("/a/b/d/e/moved");
}

// /a/b/d has neither attributes nor entries with an owner, and /a/b is only a hinted ancestor of /a/b/d/e.
TEST_F(AncestorPathTest, LikelyOwnerIsThatOfTheNearestAncestorThatHasOne) {
  const InodeNumber orphan = fs.add_file(directory_e, "orphan");
  fs.remove_dentry(directory_e, "moved");
  fs.remove_dentry(directory_e, "orphan");
  fs.remove_dentry(directory_d, "e");
  fs.edit_dentry(directory_b, "d", [](cephfs::Dentry& dentry) { dentry.store.inode.uid = 77; });
  recover_and_verify();
  EXPECT_EQ(outcome.get_record(orphan, Finding::kAttributesLost).likely_ownership.value().uid, 77);
}

// The requests after a directory's first 32 are served under the keys of their own inodes.
TEST_F(AncestorPathTest, EachOfManyFilesInADirectoryGetsItsPathAndBacktrace) {
  std::vector<InodeNumber> files;
  for (int index = 0; index < 600; ++index) {
    files.push_back(fs.add_file(directory_e, std::to_string(index)));
    fs.write_object({.object = get_data_object(files.back()), .remove_xattrs = {cephfs::kBacktraceXattr}});
  }
  rename_directory({directory_a, "b"}, {{directory_c, "renamed", 300}, {kRoot, "c", 100}});
  recover_and_verify();
  for (size_t index = 0; index < files.size(); ++index) {
    EXPECT_EQ(outcome.get_record(files[index], Finding::kBacktraceMissing).path,
              fmt::format("/c/renamed/d/e/{}", index));
    EXPECT_EQ(read_ancestors(files[index]).at(3), (Backpointer{directory_c, "renamed", 300}));
  }
}

// The parameter says whether each member's parent has the next higher inode number, or the next lower one.
class CycleWithoutHintsTest : public FindingTest, public ::testing::WithParamInterface<bool> {
 protected:
  // Each directory has only a dentry in its parent and an fnode, so no claim is disputed.
  std::vector<InodeNumber> add_cycle(size_t length) {
    std::vector<InodeNumber> members(length);
    absl::c_generate(members, [&] { return fs.allocate_inode(); });
    if (GetParam()) absl::c_reverse(members);
    cephfs::Dentry dentry = fs.read_dentry(kRoot, "c");
    for (size_t index = 0; index < length; ++index) {
      dentry.store.inode.number = members[index];
      dentry.store.inode.version = index == 0 ? 50 : 100;
      fs.write_object({.object = get_dirfrag(members[index]), .omap_header = cephfs::encode_fnode({})});
      fs.write_dentry(members[(index + length - 1) % length], "d", dentry);
    }
    return members;
  }

  std::vector<InodeNumber> list_cut_directories() const {
    std::vector<InodeNumber> inodes;
    for (const rules::AuditRecord& record : outcome.audit_log) {
      if (record.finding == Finding::kCycle) inodes.push_back(record.inode);
    }
    return inodes;
  }
};

TEST_P(CycleWithoutHintsTest, IsCutAtItsWeakestEdge) {
  for (const size_t length : {1, 2, 5}) {
    const std::vector<InodeNumber> members = add_cycle(length);
    recover_and_verify();
    EXPECT_THAT(list_cut_directories(), ElementsAre(members.front()));
  }
}

// One cut would give 12,000 levels, and paths of 6,000 directories on average.
TEST_P(CycleWithoutHintsTest, LongCycleIsCutIntoPiecesOfBoundedDepth) {
  for (const size_t length : GetParam() ? std::vector<size_t>{900, 9000} : std::vector<size_t>{12000}) {
    const std::vector<InodeNumber> members = add_cycle(length);
    outcome = fs.recover();
    EXPECT_TRUE(fs.verify_tree().is_consistent());
    std::vector<InodeNumber> expected;
    for (size_t index = 0; index < length; index += 2000) expected.push_back(members[index]);
    EXPECT_THAT(list_cut_directories(), ::testing::UnorderedElementsAreArray(expected));
    size_t path_bytes = 0;
    for (const rules::AuditRecord& record : outcome.audit_log) path_bytes += record.path.size();
    EXPECT_LE(path_bytes, 5000 * length);
  }
}

TEST_P(CycleWithoutHintsTest, CycleOfTheMaximumLengthIsCutOnce) {
  const std::vector<InodeNumber> members = add_cycle(2000);
  outcome = fs.recover();
  EXPECT_THAT(list_cut_directories(), ElementsAre(members.front()));
}

INSTANTIATE_TEST_SUITE_P(InodeOrders, CycleWithoutHintsTest, ::testing::Bool());

}  // namespace
}  // namespace nsrebuild::testing
