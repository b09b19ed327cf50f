// An inode that moves has exactly one name in the mount, whichever part of the plan is published.
#include <fmt/format.h>

#include "tests/unit/mount/small_mount.h"

namespace nsrebuild::mount::test {
namespace {

using cephfs::kRootInode;
using nsrebuild::testing::kDataPool;
using recovery::RequestKind;

// Files move from /a to /b, from /b to /c/d, and from /x to /y.
class ViewSwitchTest : public SmallMountTest {
 protected:
  ViewSwitchTest() {
    for (const char* name : {"a", "b", "c", "x", "y"})
      directories_[name] = fs_.add_directory(kRootInode, name);
    directories_["d"] = fs_.add_directory(directories_["c"], "d");
    std::map<std::string, InodeNumber> files;
    for (const char* name : {"a", "b", "x"})
      files[name] = fs_.add_file(directories_[name], fmt::format("from-{}", name));
    fs_.recover();
    for (const auto& [source, target] : {std::pair{"a", "b"}, {"b", "d"}, {"x", "y"}})
      move_inode(kDataPool, files[source], directories_[target], fmt::format("from-{}", source));
  }

  // Returns "directory/name" for each file.
  std::set<std::string> list_files(store::ObjectStore& store) {
    const Listings listings = list_tree(*start_mount(store, false));
    std::set<std::string> files;
    for (const auto& [directory_name, inode] : directories_) {
      for (const auto& [name, child] : listings.at(inode).value()) {
        if (name.starts_with("from-")) files.insert(fmt::format("{}/{}", directory_name, name));
      }
    }
    return files;
  }

  std::map<std::string, InodeNumber> directories_;
};

TEST_F(ViewSwitchTest, ASubtreeSwitchesTheOtherEndsOfItsMovesAndNothingElse) {
  const lab::MemoryStore damaged = fs_.get_store();
  for (const char* path : {"/a", "/b", "/c"}) {
    fs_.get_store() = damaged;
    run_request(RequestKind::kPublishSubtree, path);
    EXPECT_THAT(list_files(fs_.get_store()), ::testing::ElementsAre("b/from-a", "d/from-b", "x/from-x"))
        << path;
  }
}

TEST_F(ViewSwitchTest, ASwitchedDirectoryRefusesWritesUntilItIsPublished) {
  run_request(RequestKind::kPublishSubtree, "/a");
  const std::unique_ptr<Filesystem> filesystem = start_mount(true);
  const InodeNumber file = resolve_path(*filesystem, "/b/from-a");
  EXPECT_EQ(get_errno([&] { write_file(*filesystem, directories_["b"], "new", ""); }), EROFS);
  EXPECT_EQ(get_errno([&] { filesystem->open_file(file, true); }), EROFS);
  run_request(RequestKind::kPublishSubtree, "/b");
  EXPECT_EQ(get_errno([&] { filesystem->open_file(file, true); }), 0);
}

TEST_F(ViewSwitchTest, EachFileHasOneNameAfterAnyWriteOfThePublisher) {
  run_request(RequestKind::kPlan);
  HookedStore store(fs_.get_store());
  std::mutex mutex;
  std::vector<lab::MemoryStore> states;
  store.before_write = [&](const store::WriteRequest&) {
    const std::lock_guard lock(mutex);
    states.push_back(fs_.get_store());
  };
  for (const char* path : {"/b", "/"}) {
    recovery::run_request(job::RecoveryJob::open({store, cluster_}, {"cephfs"}),
                          {RequestKind::kPublishSubtree, path}, {});
  }
  std::set<std::set<std::string>> views;
  for (lab::MemoryStore& state : states) views.insert(list_files(state));
  using Files = std::set<std::string>;
  EXPECT_THAT(views, ::testing::UnorderedElementsAre(Files{"a/from-a", "b/from-b", "x/from-x"},
                                                     Files{"b/from-a", "d/from-b", "x/from-x"},
                                                     Files{"b/from-a", "d/from-b", "y/from-x"}));
}

}  // namespace
}  // namespace nsrebuild::mount::test
