// An MDS keeps a file whose layout is all zeros.
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

using ZeroLayoutTest = FindingTest;

TEST_F(ZeroLayoutTest, DentryWithAZeroLayoutKeepsItsAttributes) {
  const cephfs::FileLayout recorded{65536, 1, 65536, kDataPool};
  fs.write_object({.object = get_data_object(file),
                   .set_xattrs = {{cephfs::kLayoutXattr, cephfs::encode_layout(recorded)}}});
  fs.edit_dentry(directory_a, "file",
                 [](cephfs::Dentry& dentry) { dentry.store.inode.layout = {.pool = kDataPool}; });
  fs.edit_dentry(directory_b, "nested", [](cephfs::Dentry& dentry) { dentry.store.inode.layout = {}; });
  recover_and_verify();
  for (const char* path : {"/a/file", "/a/b/nested"}) {
    EXPECT_EQ(get_inode(path).uid, 1001);
    EXPECT_EQ(get_inode(path).size, 7);
  }
  EXPECT_EQ(get_inode("/a/file").layout, recorded);
  EXPECT_EQ(get_inode("/a/b/nested").layout, cephfs::make_default_layout(kDataPool));
}

TEST_F(ZeroLayoutTest, JournalEventWithAZeroLayoutIsApplied) {
  cephfs::MetaBlob metablob;
  cephfs::FullBit bit = make_full_bit(directory_a, "file", "renamed", 500);
  bit.store.inode.layout = {};
  metablob.add_lump({directory_c}).full_bits = {bit, make_full_bit(directory_a, "b", "b", 501)};
  fs.write_journal(metablob);
  recover_and_verify();
  EXPECT_EQ(find_inode("/c/b"), directory_b);
  ASSERT_EQ(find_inode("/c/renamed"), file);
  EXPECT_EQ(get_inode("/c/renamed").layout, cephfs::make_default_layout(kDataPool));
}

}  // namespace
}  // namespace nsrebuild::testing
