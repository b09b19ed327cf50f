#include "scan/unstored_directories.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace nsrebuild::scan {
namespace {

using ::testing::ElementsAre;

constexpr cephfs::InodeNumber kProject = cephfs::kFirstRegularInode;
constexpr cephfs::InodeNumber kResults = kProject + 1;
constexpr cephfs::InodeNumber kSibling = kProject + 2;

// The journal has the creation of /project, /project/results and /sibling.
class UnstoredDirectoriesTest : public ::testing::Test {
 protected:
  UnstoredDirectoriesTest() {
    link_directory({cephfs::kRootInode}, kProject);
    link_directory({kProject}, kResults);
    link_directory({cephfs::kRootInode}, kSibling);
  }

  void add_event(const cephfs::JournalEvent& event) { directories.add_event(event, summarize_lumps(event)); }

  void link_directory(cephfs::DirfragId parent, cephfs::InodeNumber inode) {
    cephfs::UpdateEvent update;
    update.metablob.add_lump(parent).full_bits.push_back(
        {.name = "name", .store = {cephfs::make_inode(inode, S_IFDIR, {})}});
    update.metablob.add_lump({inode}).state |= cephfs::kDirlumpComplete;
    add_event({update});
  }

  void export_subtree(cephfs::DirfragId base, std::vector<cephfs::DirfragId> bounds = {}) {
    add_event({cephfs::ExportEvent{.base = base, .bounds = std::move(bounds)}});
  }

  UnstoredDirectories directories;
};

TEST_F(UnstoredDirectoriesTest, ExportEndsOnlyTheDirectoriesOfItsSubtree) {
  EXPECT_THAT(directories.get_directories(), ElementsAre(kProject, kResults, kSibling));
  export_subtree({kProject});
  EXPECT_THAT(directories.get_directories(), ElementsAre(kSibling));
}

TEST_F(UnstoredDirectoriesTest, NestedSubtreeStays) {
  export_subtree({kProject}, {{kResults}});
  EXPECT_THAT(directories.get_directories(), ElementsAre(kResults, kSibling));
}

TEST_F(UnstoredDirectoriesTest, ExportFollowsEarlierRenames) {
  link_directory({kSibling}, kResults);
  export_subtree({kProject});
  EXPECT_THAT(directories.get_directories(), ElementsAre(kResults, kSibling));
}

TEST_F(UnstoredDirectoriesTest, ExportOfAFragmentLeavesTheOtherFragments) {
  link_directory({kProject, cephfs::Frag{}.get_child(0, 1)}, kResults);
  link_directory({kProject, cephfs::Frag{}.get_child(1, 1)}, kSibling);
  export_subtree({kProject, cephfs::Frag{}.get_child(1, 1)});
  EXPECT_THAT(directories.get_directories(), ElementsAre(kResults));
}

TEST_F(UnstoredDirectoriesTest, FailedImportLeavesTheDirectoryWithTheExporter) {
  constexpr cephfs::InodeNumber kImported = kProject + 3;
  for (const bool is_successful : {true, false}) {
    cephfs::ImportStartEvent start{.base = {kImported}};
    start.metablob.add_lump({kImported}).state |= cephfs::kDirlumpComplete;
    add_event({start});
    add_event({cephfs::ImportFinishEvent{.base = {kImported}, .success = is_successful}});
    EXPECT_EQ(directories.get_directories().contains(kImported), is_successful);
  }
}

// The dentry of /project/results was journaled before /project was split.
TEST_F(UnstoredDirectoriesTest, ExportOfALaterFragmentEndsOnlyTheNamesThatHashToIt) {
  const cephfs::Frag first_half = cephfs::Frag{}.get_child(0, 1);
  const uint32_t index =
      first_half.contains(cephfs::hash_dentry_name(cephfs::kJenkinsDirHash, "name")) ? 0 : 1;
  export_subtree({kProject, cephfs::Frag{}.get_child(1 - index, 1)});
  EXPECT_THAT(directories.get_directories(), ElementsAre(kResults, kSibling));
  export_subtree({kProject, cephfs::Frag{}.get_child(index, 1)});
  EXPECT_THAT(directories.get_directories(), ElementsAre(kSibling));
}

TEST_F(UnstoredDirectoriesTest, ExportOfAnyLaterFragmentEndsTheNamesOfAParentWithAnUnknownHash) {
  constexpr cephfs::InodeNumber kUnknownParent = kProject + 3;
  for (const uint32_t index : {0, 1}) {
    link_directory({kUnknownParent}, kResults);
    export_subtree({kUnknownParent, cephfs::Frag{}.get_child(index, 1)});
    EXPECT_THAT(directories.get_directories(), ElementsAre(kProject, kSibling));
  }
}

TEST_F(UnstoredDirectoriesTest, WholeCopyAfterTheExportCountsAgain) {
  export_subtree({kProject});
  link_directory({kProject}, kResults);
  EXPECT_THAT(directories.get_directories(), ElementsAre(kResults, kSibling));
}

}  // namespace
}  // namespace nsrebuild::scan
