// What Ceph 20.2.5, 21 and their development builds write or expect.
#include <gmock/gmock.h>

#include "cephfs/dirfrag.h"
#include "cephfs/known_releases.h"
#include "cephfs/snapshot.h"

namespace nsrebuild::cephfs {
namespace {

constexpr uint64_t kCharacterMapKind = 1;
constexpr uint64_t kQuarantineKind = 2;

template <class T>
std::string encode_integer(T value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

std::string wrap_in_envelope(const std::string& payload) {
  return "\1\1" + encode_integer<uint32_t>(payload.size()) + payload;
}

// Each payload has the length of a quarantine: a flag and a time.
Inode make_directory_with_metadata(const std::vector<uint64_t>& kinds) {
  std::string list = encode_integer<uint32_t>(kinds.size());
  for (const uint64_t kind : kinds) list += encode_integer(kind) + wrap_in_envelope(std::string(13, '\1'));
  Inode inode = make_inode(kFirstRegularInode, S_IFDIR | 0755, {});
  inode.envelope = {20, 6, wrap_in_envelope(list)};
  return inode;
}

TEST(NewerReleaseTest, OnlyACharacterMapEncodesNames) {
  EXPECT_FALSE(has_name_encoding(make_directory_with_metadata({})));
  EXPECT_FALSE(has_name_encoding(make_directory_with_metadata({kQuarantineKind})));
  EXPECT_FALSE(has_name_encoding(make_directory_with_metadata({kQuarantineKind, 257})));
  EXPECT_TRUE(has_name_encoding(make_directory_with_metadata({kCharacterMapKind})));
  EXPECT_TRUE(has_name_encoding(make_directory_with_metadata({0, kCharacterMapKind, kQuarantineKind})));
}

TEST(NewerReleaseTest, TruncatedOptionalMetadataCountsAsACharacterMap) {
  Inode inode = make_directory_with_metadata({kQuarantineKind});
  for (inode.envelope.tail.pop_back(); !inode.envelope.tail.empty(); inode.envelope.tail.pop_back())
    EXPECT_TRUE(has_name_encoding(inode)) << inode.envelope.tail.size();
}

TEST(NewerReleaseTest, InodeThatRequiresVersion21IsIncompatible) {
  Dentry dentry = make_primary_dentry({make_directory_with_metadata({})});
  dentry.store.inode.envelope.version = 21;
  EXPECT_EQ(decode_dentry(encode_dentry(dentry)).store.inode, dentry.store.inode);
  dentry.store.inode.envelope.compat_version = 21;
  EXPECT_THROW(decode_dentry(encode_dentry(dentry)), IncompatibleEncodingError);
}

TEST(NewerReleaseTest, StableSeriesUpTo21AreKnown) {
  using Release = std::array<int, 3>;
  for (const Release& release :
       {Release{16, 2, 15}, {19, 2, 6}, {20, 2, 5}, {21, 1, 0}, {21, 2, 0}, {21, 2, 9}})
    EXPECT_TRUE(is_known_release(release)) << ::testing::PrintToString(release);
  for (const Release& release : {Release{20, 3, 0}, {21, 0, 0}, {21, 3, 0}, {22, 2, 0}})
    EXPECT_FALSE(is_known_release(release)) << ::testing::PrintToString(release);
}

TEST(NewerReleaseTest, RecreatedRootHasAVisibleSnapdir) {
  EXPECT_EQ(decode_snap_realm(make_root_inode(2, {}).snap_blob).flags, 4);
}

}  // namespace
}  // namespace nsrebuild::cephfs
