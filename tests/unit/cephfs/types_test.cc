#include "cephfs/types.h"

#include <gmock/gmock.h>

#include <random>

#include "cephfs/dirfrag.h"
#include "cephfs/inode_table.h"
#include "cephfs/session_map.h"

namespace nsrebuild::cephfs {
namespace {

using ::testing::ElementsAre;

TEST(NameTest, ParsesOnlyCanonicalObjectNames) {
  EXPECT_EQ(parse_object_name("10000000001.03200000"), (ObjectId{0x10000000001, 0x3200000}));
  EXPECT_EQ(parse_object_name("1.100000000"), (ObjectId{1, 1ULL << 32}));
  for (const char* name : {"", "1", "1.0", "01.00000000", "A.00000000", "1.000000000", "1.00000000.inode",
                           "-1.00000000", "10000000000000000.00000000", ".00000000", "mds0_openfiles.0"}) {
    EXPECT_EQ(parse_object_name(name), std::nullopt) << name;
  }
  EXPECT_EQ(parse_base_inode_object_name("101.00000000.inode"), get_mdsdir_inode(1));
}

TEST(NameTest, DentryKeysSplitAtTheLastUnderscore) {
  EXPECT_EQ(parse_dentry_key("a_head_head"), (DentryKey{"a_head", kHeadSnapId}));
  EXPECT_EQ(parse_dentry_key("a_head_1f"), (DentryKey{"a_head", 0x1f}));
  EXPECT_EQ(format_dentry_key("a", 0x1f), "a_1f");
  for (const char* key : {"head", "a_", "a_01", "a_Head", "a_fffffffffffffffe"}) {
    EXPECT_EQ(parse_dentry_key(key), std::nullopt) << key;
  }
}

TEST(NameTest, ValidatesDentryNames) {
  for (const std::string& name : {std::string("..."), std::string("\xff\n"), std::string(255, 'n')}) {
    EXPECT_TRUE(is_valid_dentry_name(name)) << name;
  }
  for (const std::string& name :
       std::vector<std::string>{"", ".", "..", "a/b", {"a\0b", 3}, std::string(256, 'n')}) {
    EXPECT_FALSE(is_valid_dentry_name(name)) << name;
  }
}

TEST(InodeNumberTest, ClassifiesReservedNumbers) {
  EXPECT_EQ(get_stray_inode(1, 3), 0x60d);
  EXPECT_EQ(format_stray_directory_name(0x60d), "stray3");
  for (const InodeNumber inode : {0x103ULL, 0x503ULL, 0x61eULL, 0x4ffffffffffULL})
    EXPECT_EQ(get_inode_rank(inode), 3);
  EXPECT_TRUE(is_base_inode(0x1ff));
  EXPECT_FALSE(is_base_inode(kLostAndFoundInode));
  EXPECT_FALSE(is_stray_directory(0x1000));
}

TEST(LayoutTest, MapsStripedOffsets) {
  const FileLayout layout{65536, 3, 131072};
  EXPECT_EQ(map_file_offset(layout, 4 * 65536 + 5), (ObjectPosition{1, 65541}));
  EXPECT_EQ(map_file_offset(layout, 6 * 65536), (ObjectPosition{3, 0}));
  EXPECT_EQ(get_object_end_offset(layout, 1, 65542), 4 * 65536 + 6);
  EXPECT_EQ(get_object_end_offset(layout, 7, 0), 0);
  EXPECT_EQ(get_object_end_offset(layout, UINT64_MAX, UINT64_MAX), UINT64_MAX);
  EXPECT_EQ(get_object_count(layout, 0), 0);
  EXPECT_EQ(get_object_count(layout, 6 * 65536 + 1), 4);
}

TEST(LayoutTest, RejectsInvalidStriping) {
  EXPECT_TRUE(is_valid_layout(make_default_layout(1)));
  for (const FileLayout& layout :
       std::vector<FileLayout>{{}, {4096, 1, 4096}, {65536, 0, 65536}, {65536, 1, 0}, {131072, 1, 196608}}) {
    EXPECT_FALSE(is_valid_layout(layout));
  }
}

TEST(FragTest, HashesLikeCeph) {
  EXPECT_EQ(hash_dentry_name(kJenkinsDirHash, "f1"), 0x67b909e9);
  EXPECT_EQ(hash_dentry_name(kJenkinsDirHash, "hello.txt"), 0xd92fd82b);
  EXPECT_EQ(hash_dentry_name(kLinuxDirHash, "a"), (0x610 + 0x6) * 11);
  EXPECT_EQ(hash_dentry_name(0, "name"), hash_dentry_name(kLinuxDirHash, "name"));
}

TEST(FragTest, TreeCoversWhatTheLeavesOmit) {
  EXPECT_THAT(make_frag_tree({Frag{0x03200000}}).get_leaves(),
              ElementsAre(Frag{0x03000000}, Frag{0x03200000}, Frag{0x02400000}, Frag{0x01800000}));
  EXPECT_THAT(make_frag_tree({Frag{}, Frag{0x01800000}, Frag{0x01800000}, Frag{0x01000001}, Frag{0xff000000}})
                  .get_leaves(),
              ElementsAre(Frag{0x01000000}, Frag{0x01800000}));
  EXPECT_EQ(make_frag_tree({}), FragTree{});
}

TEST(FragTest, RandomTreesAreRebuiltFromTheirLeaves) {
  std::mt19937 random(1);
  FragTree tree;
  for (int step = 0; step < 200; ++step) {
    const uint32_t hash = random() >> (8 + step % 3 * 6);  // Skewed, so that the tree gets deep.
    const Frag leaf = tree.find_leaf(hash);
    ASSERT_TRUE(leaf.contains(hash));
    ASSERT_THAT(tree.get_leaves(), ::testing::Contains(leaf));
    if (leaf.get_bits() <= kFragHashBits - 3) tree.splits[leaf] = random() % 3 + 1;
    ASSERT_TRUE(tree.is_valid());
    ASSERT_EQ(make_frag_tree(tree.get_leaves()).get_leaves(), tree.get_leaves());
  }
}

TEST(FragTest, DetectsInvalidTrees) {
  for (const FragTree& tree : std::vector<FragTree>{{{{Frag{}, 0}}},
                                                    {{{Frag{}, -1}}},
                                                    {{{Frag{}, 25}}},
                                                    {{{Frag{}, 24}}},
                                                    {{{Frag{0x01000000}, 1}}}}) {
    EXPECT_FALSE(tree.is_valid());
    EXPECT_THAT(tree.get_leaves(), ElementsAre(Frag{}));
  }
}

TEST(InodeTableTest, MarkUsedAgreesWithASet) {
  std::mt19937 random(1);
  InodeTable table = make_inode_table(0);
  std::vector<bool> is_used(2000);
  for (int step = 0; step < 200; ++step) {
    const uint64_t offset = random() % 1900;
    const uint64_t length = random() % 20;
    table.mark_used({kFirstRegularInode + offset, length});
    std::fill_n(is_used.begin() + offset, length, true);
    ASSERT_EQ(decode_inode_table(encode_inode_table(table)), table);
    for (size_t index = 0; index < is_used.size(); ++index) {
      ASSERT_NE(table.is_free(kFirstRegularInode + index), is_used[index]) << index;
    }
  }
}

TEST(InodeTableTest, RejectsInvalidRanges) {
  for (const auto& ranges :
       std::vector<std::vector<InodeRange>>{{{5, 0}}, {{5, UINT64_MAX}}, {{5, 2}, {6, 1}}}) {
    EXPECT_THROW(decode_inode_table(encode_inode_table({.free_ranges = ranges})), DecodeError);
  }
}

TEST(SessionTest, FormatsIpv6AndLegacyAddresses) {
  std::string ipv6(28, '\0');
  ipv6[0] = 10;  // AF_INET6
  ipv6[3] = 80;
  ipv6[23] = 1;
  EXPECT_EQ(format_entity_address({.nonce = 7, .socket_address = ipv6}), "[::1]:80/7");
  const EntityAddress legacy{0, 9, std::string("\0\2\0\0\x7f\0\0\1", 8), {0, 0}};
  EXPECT_EQ(format_entity_address(decode_session(encode_session({{{}, legacy}})).client.address),
            "127.0.0.1:0/9");
  EXPECT_EQ(format_entity_address({}), std::nullopt);
  EXPECT_EQ(format_entity_address({0, 0, legacy.socket_address + std::string(8, '\0'), {0, 0}}),
            std::nullopt);
}

}  // namespace
}  // namespace nsrebuild::cephfs
