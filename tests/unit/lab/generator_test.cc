// The generator and the injector: shape, sharding and restoration.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "lab/checker/checker.h"
#include "lab/damage/filesystem_image.h"
#include "lab/damage/injector.h"
#include "lab/memory/memory_store.h"

namespace nsrebuild::lab {
namespace {

constexpr NamespaceParameters kNamespace{
    .seed = 7, .file_count = 6000, .largest_directory = 1500, .fragment_size = 40, .rank_count = 4};
constexpr DamageParameters kDamage{.lost_dirfrag_count = 30,
                                   .corrupt_dirfrag_count = 10,
                                   .rename_count = 600,
                                   .tied_rename_count = 60,
                                   .collision_count = 40,
                                   .directory_rename_count = 20,
                                   .cycle_count = 4,
                                   .destroyed_journal_count = 2};

// Both pools, without object versions.
std::map<store::ObjectId, MemoryObject> dump_filesystem(const MemoryStore& store) {
  std::map<store::ObjectId, MemoryObject> objects = store.dump_pool(kNamespace.metadata_pool);
  objects.merge(store.dump_pool(kNamespace.data_pool));
  for (auto& entry : objects) entry.second.version = 0;
  return objects;
}

TEST(NamespaceTreeTest, IndicesOrdinalsAndInodeNumbersIdentifyTheSameNodes) {
  const NamespaceTree tree(kNamespace);
  uint64_t file_count = 0;
  uint64_t directory_count = 0;
  std::set<std::pair<uint64_t, std::string>> names;
  for (uint64_t index = 0; index < tree.count_nodes(); ++index) {
    const Node node = tree.locate_node(index);
    ASSERT_EQ(node.get_index(), index);
    const Node by_ordinal =
        node.file ? tree.locate_file(file_count++) : tree.locate_directory(directory_count++);
    ASSERT_EQ(by_ordinal.get_index(), index);
    ASSERT_EQ(tree.locate_inode(get_inode_number(node)).value_or(Node{}).get_index(), index);
    if (!node.is_root()) {
      ASSERT_TRUE(names.emplace(node.get_parent().get_index(), tree.get_name(node)).second);
    }
  }
  EXPECT_EQ(file_count, kNamespace.file_count);
  EXPECT_EQ(directory_count, tree.count_directories());
}

TEST(NamespaceTreeTest, ProductionSizeNeedsNoPerNodeState) {
  const NamespaceTree tree({.file_count = 3'200'000'000,
                            .objects_per_100_files = 1900,
                            .directory_percent = 25,
                            .largest_directory = 5'000'000});
  EXPECT_NEAR(static_cast<double>(tree.count_data_objects()) / 3.2e9, 19, 0.01);
  EXPECT_NEAR(static_cast<double>(tree.count_directories()) / static_cast<double>(tree.count_nodes()), 0.25,
              0.001);
  EXPECT_EQ(tree.locate_file(0).get_directory().file_count, 5'000'000U);
  for (uint64_t file = 0; file < tree.count_files(); file += 1'000'003) {
    const Node node = tree.locate_file(file);
    ASSERT_EQ(tree.locate_node(node.get_index()).file, file);
    const uint64_t first_object = tree.get_shapes().count_objects_before(file);
    ASSERT_EQ(tree.get_shapes().locate_object(first_object), std::pair(file, 0U));
  }
}

TEST(NamespaceTreeTest, DirectorySizesAndDepthsAreSkewed) {
  const NamespaceTree tree({.file_count = 1'000'000, .largest_directory = 100'000});
  std::vector<uint32_t> sizes;
  size_t max_depth = 0;
  for (uint64_t ordinal = 0; ordinal < tree.count_directories(); ++ordinal) {
    const Node node = tree.locate_directory(ordinal);
    sizes.push_back(node.get_directory().file_count);
    max_depth = std::max(max_depth, node.path.size() - 1);
  }
  std::sort(sizes.begin(), sizes.end());
  EXPECT_EQ(sizes.front(), 0U);
  EXPECT_LT(sizes[sizes.size() / 2], tree.count_files() / tree.count_directories() / 2);
  EXPECT_EQ(sizes.back(), 100'000U);
  EXPECT_EQ(max_depth, 100U);
}

TEST(GeneratorTest, HealthyFilesystemPassesTheCheckerInAnyNumberOfShards) {
  MemoryStore store({.max_omap_entries = 16});
  write_filesystem(store, kNamespace);
  const NamespaceTree tree(kNamespace);
  for (const uint32_t shard_count : {1, 7}) {
    CheckReport report;
    for (uint32_t index = 0; index < shard_count; ++index) {
      report.add_report(check_filesystem(store, kNamespace, {}, {index, shard_count, 2}));
    }
    EXPECT_THAT(report.examples, testing::IsEmpty());
    EXPECT_EQ(report.file_count, tree.count_files());
    EXPECT_EQ(report.directory_count, tree.count_directories() - 1);
    EXPECT_EQ(report.data_object_count, store.dump_pool(kNamespace.data_pool).size());
  }
}

TEST(InjectorTest, ShardedGenerationAndInjectionEqualOneWrite) {
  MemoryStore expected_store;
  write_filesystem(expected_store, kNamespace, kDamage);
  MemoryStore store;
  write_filesystem(store, {.seed = 8});  // Generation replaces earlier contents.
  for (uint32_t index = 0; index < 5; ++index) write_filesystem(store, kNamespace, {}, {index, 5, 2});
  for (uint32_t index = 0; index < 3; ++index) inject_damage(store, kNamespace, kDamage, {index, 3, 2});
  EXPECT_TRUE(dump_filesystem(store) == dump_filesystem(expected_store));
}

TEST(InjectorTest, RestorationUndoesForeignChanges) {
  MemoryStore store({.max_omap_entries = 16});
  write_filesystem(store, kNamespace, kDamage);
  const auto damaged_objects = dump_filesystem(store);
  EXPECT_EQ(restore_damage(store, kNamespace, kDamage).written_count, 0U);

  const FilesystemImage image(kNamespace);
  write_filesystem(store, kNamespace);
  store.write_object({.object = {kNamespace.metadata_pool, "", "4.00000000"}, .omap_header = "header"});
  store.write_object({.object = image.get_data_object_id(image.get_tree().locate_file(1), 0),
                      .set_xattrs = {{"scan_ceiling", "1"}}});
  for (uint32_t index = 0; index < 3; ++index) restore_damage(store, kNamespace, kDamage, {index, 3, 1});
  EXPECT_TRUE(dump_filesystem(store) == damaged_objects);
}

TEST(InjectorTest, LossOfTheMetadataPoolLeavesItEmpty) {
  MemoryStore store;
  write_filesystem(store, kNamespace);
  inject_damage(store, kNamespace, {.rename_count = 100, .cycle_count = 2, .loses_metadata_pool = true});
  EXPECT_THAT(store.dump_pool(kNamespace.metadata_pool), testing::IsEmpty());
}

TEST(HistoryTest, RenamesHaveTheRequestedCountsAndAreFoundFromBothEnds) {
  const History history(kNamespace, kDamage);
  const NamespaceTree& tree = history.get_tree();
  std::multiset<std::pair<uint64_t, uint64_t>> outgoing;
  std::multiset<std::pair<uint64_t, uint64_t>> incoming;
  uint64_t collision_count = 0;
  for (uint64_t index = 0; index < tree.count_nodes(); ++index) {
    const Node node = tree.locate_node(index);
    if (const auto rename = history.find_rename(node)) outgoing.emplace(index, rename->destination);
    collision_count += history.find_collision(node) ? 1 : 0;
    for (uint32_t slot = 0; !node.file && slot < history.count_incoming_slots(node.get_directory()); ++slot) {
      if (const auto rename = history.get_incoming_rename(node.get_directory(), slot)) {
        incoming.emplace(rename->subject, index);
      }
    }
  }
  EXPECT_EQ(outgoing.size(), kDamage.rename_count + kDamage.directory_rename_count + kDamage.cycle_count);
  EXPECT_EQ(incoming, outgoing);
  EXPECT_EQ(collision_count, kDamage.collision_count);
}

TEST(HistoryTest, RefusesMoreDamageThanTheNamespaceHasRoomFor) {
  EXPECT_THROW(History(kNamespace, {.rename_count = 2001}), Error);
  EXPECT_THROW(History(kNamespace, {.cycle_count = 1000}), Error);
  EXPECT_THROW(History(kNamespace, {.lost_dirfrag_count = 100'000}), Error);
}

}  // namespace
}  // namespace nsrebuild::lab
