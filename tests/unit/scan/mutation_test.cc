// Damaged bytes anywhere in a filesystem must leave the scan running and every object accounted for.
#include <random>

#include "lab/damage/injector.h"
#include "scan_fixture.h"

namespace nsrebuild::scan {
namespace {

void mutate_bytes(std::string& bytes, std::mt19937_64& random) {
  if (bytes.empty() || random() % 2 == 0) return;
  const size_t offset = random() % bytes.size();
  switch (random() % 3) {
    case 0:
      bytes[offset] = static_cast<char>(bytes[offset] ^ (1 << random() % 8));
      break;
    case 1:
      bytes.resize(offset);
      break;
    default:
      for (size_t index = offset; index < std::min(bytes.size(), offset + 16); ++index) {
        bytes[index] = static_cast<char>(random());
      }
  }
}

void mutate_pool(lab::MemoryStore& store, store::PoolId pool, std::mt19937_64& random) {
  for (auto& [id, object] : store.dump_pool(pool)) {
    mutate_bytes(object.data, random);
    mutate_bytes(object.omap_header, random);
    for (auto& [name, value] : object.xattrs) mutate_bytes(value, random);
    for (auto& [key, value] : object.omap) mutate_bytes(value, random);
    store.write_object({.object = id,
                        .replace_data = object.data,
                        .set_xattrs = object.xattrs,
                        .omap_header = object.omap_header,
                        .set_omap = object.omap});
  }
}

TEST(ScanMutationTest, DamageNeverStopsTheScan) {
  lab::MemoryStore original;
  lab::write_filesystem(original, {.file_count = 2000, .rank_count = 2}, {.rename_count = 200});
  const ScanTotals expected = scan_store(original).totals;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    lab::MemoryStore store = original;
    mutate_pool(store, kMetadataPool, random);
    mutate_pool(store, kDataPool, random);
    ScanTotals actual = scan_store(store).totals;
    EXPECT_EQ(actual.listed_object_count, expected.listed_object_count);
    EXPECT_EQ(actual.dentry_count, expected.dentry_count);
    EXPECT_GT(actual.object_counts["data_with_corrupt_backtrace"], 0);
  }
}

}  // namespace
}  // namespace nsrebuild::scan
