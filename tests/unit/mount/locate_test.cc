// Finds inodes by number, at any depth and despite stale backtraces.
#include "tests/unit/mount/fixture.h"

namespace nsrebuild::mount::test {
namespace {

using cephfs::kRootInode;
using recovery::RequestKind;

class LocateTest : public MountTest {
 protected:
  LocateTest() {
    generate_filesystem();
    run_request(store_, RequestKind::kPlan);
  }

  // Creates /d/d/.../d with `depth` directories and a file in it. Returns the inodes, starting with the root.
  std::vector<InodeNumber> create_chain(size_t depth) {
    const std::unique_ptr<Filesystem> filesystem = start_mount(store_, true);
    std::vector<InodeNumber> inodes{kRootInode};
    while (inodes.size() <= depth) {
      inodes.push_back(filesystem->create_inode(inodes.back(), "d", S_IFDIR | 0755, {}).node->inode);
    }
    inodes.push_back(write_file(*filesystem, inodes.back(), "file", "text"));
    return inodes;
  }

  void write_backtrace(const cephfs::Backtrace& backtrace) {
    store_.write_object({.object = {backtrace.pool, "", cephfs::format_object_name(backtrace.inode, 0)},
                         .set_xattrs = {{cephfs::kBacktraceXattr, cephfs::encode_backtrace(backtrace)}}});
  }

  // Returns the file's parent, or 0.
  InodeNumber locate_parent(InodeNumber file, const std::optional<cephfs::Backpointer>& known_link = {}) {
    ViewResolver views(nullptr, parameters_.metadata_pool);
    const auto entry =
        Tree(store_, views, cluster_.get_filesystem("cephfs")).locate_inode(file, false, known_link);
    return entry ? entry->node->parent->inode : 0;
  }
};

TEST_F(LocateTest, ReopeningAccountsForAWriteBelowThousandsOfDirectories) {
  const auto read_byte_count = [&] {
    return start_mount(store_)->get_entry(kRootInode).store.inode.rstat.byte_count;
  };
  const int64_t initial_byte_count = read_byte_count();
  create_chain(2600);
  run_request(store_, RequestKind::kRepair);
  EXPECT_EQ(read_byte_count(), initial_byte_count + 4);
}

TEST_F(LocateTest, StaleAncestorsInReverseOrderDoNotHideAFile) {
  const std::vector<InodeNumber> inodes = create_chain(3);
  write_backtrace({inodes[4],
                   {{inodes[3], "file"}, {inodes[1], "d"}, {inodes[2], "d"}, {inodes[3], "d"}},
                   parameters_.data_pool});
  EXPECT_EQ(locate_parent(inodes[4]), inodes[3]);
}

TEST_F(LocateTest, ACycleOfBacktracesEndsTheSearch) {
  const std::vector<InodeNumber> inodes = create_chain(2);
  write_backtrace({inodes[3], {{inodes[2], "file"}}, parameters_.data_pool});
  write_backtrace({inodes[2], {{inodes[1], "d"}}, parameters_.metadata_pool});
  write_backtrace({inodes[1], {{inodes[2], "d"}}, parameters_.metadata_pool});
  EXPECT_EQ(locate_parent(inodes[3]), 0);
}

TEST_F(LocateTest, AKnownLinkLocatesAFileWithoutABacktrace) {
  const std::vector<InodeNumber> inodes = create_chain(2);
  store_.write_object(
      {.object = {parameters_.data_pool, "", cephfs::format_object_name(inodes[3], 0)}, .remove = true});
  EXPECT_EQ(locate_parent(inodes[3]), 0);
  EXPECT_EQ(locate_parent(inodes[3], cephfs::Backpointer{inodes[2], "file"}), inodes[2]);
}

}  // namespace
}  // namespace nsrebuild::mount::test
