// Records that an MDS or a client could not use as they are: alternate names and layouts.
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::Contains;
using ::testing::Not;

constexpr store::PoolId kDeletedPool = 77;

// /c is case-insensitive.
class AlternateNameTest : public FindingTest {
 protected:
  void SetUp() override {
    fs.edit_dentry(kRoot, "c", [](cephfs::Dentry& dentry) {
      dentry.store.inode.envelope.version = 20;
      // The envelope of a list of optional metadata, and its count.
      dentry.store.inode.envelope.tail = std::string("\1\1\4\0\0\0\1\0\0\0", 10);
    });
    FindingTest::SetUp();
  }

  void add_spelled_link() {
    fs.add_link(directory_c, "link", file);
    fs.edit_dentry(directory_c, "link", [](cephfs::Dentry& dentry) { dentry.alternate_name = "Link"; });
  }
};

TEST_F(AlternateNameTest, PromotedLinkKeepsItsSpelling) {
  add_spelled_link();
  fs.write_dentry(kStray, cephfs::format_stray_dentry_name(file),
                  cephfs::make_dentry(make_full_bit(directory_a, "file", "", 200)));
  recover_and_verify();
  ASSERT_TRUE(tree.at("/c/link").is_primary());
  EXPECT_EQ(tree.at("/c/link").alternate_name, "Link");
  EXPECT_THAT(outcome.list_codes(file), Not(Contains("name-encoding-lost")));
}

TEST_F(AlternateNameTest, LinkThatABacktraceMakesPrimaryKeepsItsSpelling) {
  add_spelled_link();
  fs.write_backtrace(kDataPool, file, {{directory_c, "link", 500}, {kRoot, "c", 100}});
  recover_and_verify();
  ASSERT_TRUE(tree.at("/c/link").is_primary());
  EXPECT_EQ(tree.at("/c/link").alternate_name, "Link");
}

TEST_F(AlternateNameTest, RestoredDentryIsListedUnderItsStoredName) {
  const InodeNumber inode = fs.add_file(directory_c, "restored");
  fs.remove_dentry(directory_c, "restored");
  recover_and_verify();
  EXPECT_EQ(tree.at("/c/restored").alternate_name, "restored");
  EXPECT_EQ(outcome.get_record(inode, Finding::kNameEncodingLost).path, "/c/restored");
}

TEST_F(AlternateNameTest, MovedDentryIsListedUnderItsStoredName) {
  fs.edit_dentry(directory_a, "file", [](cephfs::Dentry& dentry) { dentry.has_legacy_marker = true; });
  fs.write_backtrace(kDataPool, file, {{directory_c, "moved", 500}, {kRoot, "c", 100}});
  fs.write_backtrace(kDataPool, nested, {{directory_a, "moved", 500}, {kRoot, "a", 100}});
  recover_and_verify();
  EXPECT_EQ(tree.at("/c/moved").alternate_name, "moved");
  EXPECT_THAT(outcome.list_codes(file), Contains("name-encoding-lost"));
  EXPECT_EQ(tree.at("/a/moved").alternate_name, "");
  EXPECT_THAT(outcome.list_codes(nested), Not(Contains("name-encoding-lost")));
}

TEST_F(AlternateNameTest, SnapshotDentryIsListedUnderItsStoredName) {
  const cephfs::SnapInfo snapshot{.id = 2, .inode = directory_c, .name = "backup"};
  fs.edit_dentry(kRoot, "c", [&](cephfs::Dentry& dentry) {
    dentry.store.snap_blob = cephfs::encode_snap_realm({.sequence = 2, .snapshots = {{2, snapshot}}});
  });
  fs.write_object({.object = {kMetadataPool, "", cephfs::kSnapTableObjectName},
                   .replace_data = cephfs::encode_snap_table(
                       {.last_snap = 2, .snapshots = {{2, snapshot}}, .last_created = 2})});
  const InodeNumber inode = fs.add_file(directory_c, "old");
  fs.write_journal({});
  fs.write_backtrace(kDataPool, inode, {{directory_a, "new", 500}, {kRoot, "a", 100}});
  recover_and_verify();
  const auto omap = fs.read_object(get_dirfrag(directory_c)).omap;
  ASSERT_THAT(omap, ::testing::ElementsAre(::testing::Key(cephfs::format_dentry_key("old", 2))));
  EXPECT_EQ(cephfs::decode_dentry(omap.front().second).alternate_name, "old");
}

TEST_F(AlternateNameTest, EncryptedNameGetsNoAlternateName) {
  fs.edit_dentry(kRoot, "a", [](cephfs::Dentry& dentry) {
    dentry.store.inode.envelope.version = 18;
    dentry.store.inode.fscrypt_auth = "context";
  });
  fs.remove_dentry(directory_a, "file");
  recover_and_verify();
  EXPECT_EQ(tree.at("/a/file").alternate_name, "");
}

using DeletedPoolTest = FindingTest;

TEST_F(DeletedPoolTest, DirectoryLayoutOfADeletedPoolGetsTheFirstDataPool) {
  const store::ObjectId root{kMetadataPool, "", cephfs::format_base_inode_object_name(kRoot)};
  cephfs::InodeStore store = cephfs::decode_base_inode(fs.read_object(root).data);
  store.inode.layout.pool = kDeletedPool;
  fs.write_object({.object = root, .replace_data = cephfs::encode_base_inode(store)});
  for (const auto& [name, pool] : {std::pair{"a", kDeletedPool}, {"c", kSecondDataPool}}) {
    const cephfs::FileLayout layout{65536, 2, 131072, pool, "tenant"};
    fs.edit_dentry(kRoot, name, [&](cephfs::Dentry& dentry) { dentry.store.inode.layout = layout; });
  }
  recover_and_verify();
  EXPECT_EQ(cephfs::decode_base_inode(fs.read_object(root).data).inode.layout,
            cephfs::make_default_layout(kDataPool));
  EXPECT_EQ(get_inode("/a").layout, (cephfs::FileLayout{65536, 2, 131072, kDataPool, "tenant"}));
  EXPECT_EQ(outcome.get_record(directory_a, Finding::kLayoutInferred).path, "/a");
  EXPECT_EQ(get_inode("/c").layout.pool, kSecondDataPool);
  EXPECT_EQ(get_inode("/a/b").layout, cephfs::FileLayout{});
}

}  // namespace
}  // namespace nsrebuild::testing
