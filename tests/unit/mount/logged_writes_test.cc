// What other mounts show of an operation that writes several dirfrags, if its mount is killed in between.
#include <spdlog/spdlog.h>

#include "tests/unit/mount/fixture.h"

namespace nsrebuild::mount::test {
namespace {

class LoggedWritesTest : public MountTest {
 protected:
  ~LoggedWritesTest() override { spdlog::set_level(spdlog::level::info); }

  LoggedWritesTest() {
    spdlog::set_level(spdlog::level::err);
    parameters_.fragment_size = 80;  // A page has 16 entries.
    generate_filesystem();
    run_request(store_, recovery::RequestKind::kPlan);
    writer_ = start_mount(hooked_, true);
    for (auto& [directory, names] : list_tree(*writer_)) {
      if (names->size() <= names_.size()) continue;
      directory_ = directory;
      names_ = std::move(*names);
    }
    const cephfs::InodeStore stored = writer_->get_entry(directory_).store;
    view_ = {.frag_tree = stored.frag_tree, .dir_hash = stored.inode.dir_hash};
    for (const auto& [name, inode] : names_) {
      if (!writer_->get_entry(inode).store.inode.is_directory())
        files_[view_.find_frag(name)].push_back(name);
    }
  }

  // Lists and looks up the entries of directory_ through a new read-only mount.
  Names read_names(const std::vector<std::string>& changed_names) {
    const std::unique_ptr<Filesystem> lister = start_mount(store_);
    Names names = list_tree(*lister).at(directory_).value();
    for (const std::string& name : changed_names) {
      // A listing would fill its cache.
      const std::unique_ptr<Filesystem> reader = start_mount(store_);
      look_up_directory(*reader, *lister->get_entry(directory_).node);
      EXPECT_EQ(get_errno([&] { reader->lookup_entry(directory_, name); }), names.contains(name) ? 0 : ENOENT)
          << name;
    }
    return names;
  }

  static void look_up_directory(Filesystem& filesystem, const Node& directory) {
    if (!directory.parent) return;
    look_up_directory(filesystem, *directory.parent);
    filesystem.lookup_entry(directory.parent->inode, directory.name);
  }

  // The state before each write is the one that a kill leaves.
  void expect_atomic_rename(const std::string& source, const std::string& target) {
    ASSERT_NE(view_.find_frag(source), view_.find_frag(target));
    std::vector<Names> listings;
    hooked_.before_write = [&](const store::WriteRequest& /*request*/) {
      Names names = read_names({source, target});
      if (listings.empty() || names != listings.back()) listings.push_back(std::move(names));
    };
    writer_->rename_entry(directory_, source, target, true);
    hooked_.before_write = nullptr;
    const Names prior_names = names_;
    names_[target] = names_.extract(source).mapped();
    ASSERT_EQ(listings.size(), 2) << source << " to " << target;
    EXPECT_EQ(listings[0], prior_names);
    EXPECT_EQ(listings[1], names_);
  }

  HookedStore hooked_{store_};
  std::unique_ptr<Filesystem> writer_;
  InodeNumber directory_ = 0;  // The largest.
  Names names_;
  View view_;
  std::map<cephfs::Frag, std::vector<std::string>> files_;
};

TEST_F(LoggedWritesTest, RenameBetweenFragmentsNeverShowsBothNames) {
  const std::vector<std::string>& sources = files_.begin()->second;
  for (auto [source, target] :
       {std::pair(sources.front(), std::string("~last")), std::pair(sources.back(), std::string("+first"))}) {
    while (view_.find_frag(target) == view_.find_frag(source)) target += "x";
    expect_atomic_rename(source, target);
  }
}

TEST_F(LoggedWritesTest, RenameOverAFileOfAnotherFragmentNeverShowsBothNames) {
  const std::vector<std::string>& sources = files_.begin()->second;
  const std::vector<std::string>& targets = files_.rbegin()->second;
  expect_atomic_rename(sources.front(), targets.back());
  expect_atomic_rename(sources.back(), targets.front());
}

}  // namespace
}  // namespace nsrebuild::mount::test
