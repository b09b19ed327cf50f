// The synthetic store against a store that holds the same filesystem.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "lab/checker/checker.h"
#include "lab/damage/injector.h"
#include "lab/memory/memory_store.h"
#include "lab/synthetic/synthetic_store.h"
#include "store/omap_paging.h"

namespace nsrebuild::lab {
namespace {

constexpr NamespaceParameters kNamespace{
    .seed = 5, .file_count = 12'000, .largest_directory = 8900, .fragment_size = 1200, .rank_count = 2};
constexpr DamageParameters kDamage{.lost_dirfrag_count = 20,
                                   .corrupt_dirfrag_count = 6,
                                   .rename_count = 300,
                                   .cycle_count = 2,
                                   .destroyed_journal_count = 1};

// Lists `pool` in three uneven ranges, and reads every object completely.
std::map<store::ObjectId, MemoryObject> read_pool(store::ObjectReader& reader, store::PoolId pool) {
  std::map<store::ObjectId, MemoryObject> objects;
  for (const store::HashRange range : {store::HashRange{0, 0}, store::HashRange{1, 0x9000'0001},
                                       store::HashRange{0x9000'0002, UINT32_MAX}}) {
    uint64_t next_position = range.first;
    reader.list_objects(pool, range, [&](store::ListPage& page) {
      next_position = page.next_position;
      for (const store::ObjectId& id : page.objects) {
        const store::ReadResult result = store::read_all_pages(reader, {{.object = id,
                                                                         .data = store::ByteRange{},
                                                                         .xattrs = true,
                                                                         .omap_header = true,
                                                                         .omap_range = store::OmapRange{}}})
                                             .front();
        const MemoryObject object{.mtime_ns = result.mtime_ns,
                                  .data = result.data,
                                  .xattrs = result.xattrs,
                                  .omap_header = result.omap_header,
                                  .omap = {result.omap.begin(), result.omap.end()}};
        EXPECT_TRUE(objects.emplace(id, object).second) << id.name << " is listed twice";
      }
      return true;
    });
    EXPECT_EQ(next_position, uint64_t{range.last} + 1);
  }
  return objects;
}

TEST(SyntheticStoreTest, ListsAndReadsWhatTheInjectorWrites) {
  MemoryStore written_store;
  write_filesystem(written_store, kNamespace, kDamage);
  const FilesystemImage image(kNamespace, kDamage);
  MemoryStore state_store;
  SyntheticStore synthetic_store(image, state_store);
  for (const store::PoolId pool : {kNamespace.metadata_pool, kNamespace.data_pool}) {
    EXPECT_TRUE(read_pool(synthetic_store, pool) == read_pool(written_store, pool)) << "pool " << pool;
  }
}

TEST(SyntheticStoreTest, HealthyFilesystemPassesTheChecker) {
  const FilesystemImage image(kNamespace);
  MemoryStore state_store;
  SyntheticStore store(image, state_store);
  const CheckReport report = check_filesystem(store, kNamespace);
  EXPECT_THAT(report.examples, testing::IsEmpty());
  EXPECT_EQ(report.file_count, kNamespace.file_count);
}

TEST(SyntheticStoreTest, OnlyOtherPoolsAreWritable) {
  const FilesystemImage image(kNamespace);
  MemoryStore state_store;
  SyntheticStore store(image, state_store);
  EXPECT_THROW(store.write_object({.object = {kNamespace.data_pool, "", "name"}, .replace_data = ""}),
               store::StoreError);
  store.write_object({.object = {3, "", "name"}, .replace_data = "data"});
  EXPECT_EQ(store.read_object({.object = {3, "", "name"}, .data = store::ByteRange{}}).data, "data");
}

}  // namespace
}  // namespace nsrebuild::lab
