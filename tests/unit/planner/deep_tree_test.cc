// The planner has no limit on a directory's depth.
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

using DeepTreeTest = FindingTest;

TEST_F(DeepTreeTest, FileBelowMoreThanTenThousandDirectoriesKeepsItsPath) {
  constexpr size_t kDepth = 10'010;
  InodeNumber parent = directory_c;
  std::string path = "/c";
  for (size_t depth = 0; depth < kDepth; ++depth) {
    const InodeNumber inode = fs.allocate_inode();
    cephfs::Inode attributes = cephfs::make_inode(inode, S_IFDIR | 0755, {1000, 0}, {});
    attributes.version = kInitialVersion;
    fs.write_dentry(parent, "d", cephfs::make_primary_dentry({attributes}));
    fs.write_object({.object = get_dirfrag(inode), .omap_header = cephfs::encode_fnode({.version = 1})});
    fs.write_backtrace(kMetadataPool, inode, {{parent, "d", kInitialVersion}});
    parent = inode;
    path += "/d";
  }
  const InodeNumber deep_file = fs.add_file(parent, "file");
  fs.remove_dentry(parent, "file");
  outcome = fs.recover();
  EXPECT_EQ(outcome.get_record(deep_file, Finding::kDentryRestored).path, path + "/file");
  EXPECT_EQ(fs.read_dentry(parent, "file").get_inode_number(), deep_file);
}

}  // namespace
}  // namespace nsrebuild::testing
