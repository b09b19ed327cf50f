#include "planner/snapshots/stored_snapshot_dentries.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/memory/memory_store.h"

namespace nsrebuild::planner {
namespace {

class CountingStore : public lab::MemoryStore {
 public:
  std::vector<store::ReadResult> read_batch(std::span<const store::ReadRequest> requests) override {
    ++round_count;
    std::vector<store::ReadResult> results = MemoryStore::read_batch(requests);
    for (const store::ReadResult& result : results) key_count += result.omap.size();
    return results;
  }

  size_t round_count = 0;
  size_t key_count = 0;
};

class StoredSnapshotDentriesTest : public ::testing::Test {
 protected:
  // Besides `expected_`, the dirfrag has names that extend the requested ones, and `filler_count` others.
  store::ObjectId request_dirfrag(const std::string& object_name, size_t filler_count) {
    store::WriteRequest request{.object = {1, "", object_name}, .set_omap = expected_};
    for (const char* key : {"a_head", "a_1_head", "a_1_2", "a_b_head", "a_z_5", "b_head", "c_7"})
      request.set_omap[key] = "other";
    for (size_t index = 0; index < filler_count; ++index) request.set_omap[fmt::format("file{}_head", index)];
    store_.write_object(request);
    dentries_.request_names(request.object, {"a", "b", "absent"}, request.set_omap.size());
    return request.object;
  }

  StoredSnapshotDentries::Entries expected_{{"a_2", "1"}, {"a_ff", "2"}, {"b_10", "3"}};
  CountingStore store_;
  StoredSnapshotDentries dentries_;
};

TEST_F(StoredSnapshotDentriesTest, ReadsOnlyTheKeysNearTheNamesInOneRound) {
  const std::vector objects{request_dirfrag("small", 0), request_dirfrag("large", 5000)};
  dentries_.execute(store_, 1 << 20);
  for (const store::ObjectId& object : objects) EXPECT_EQ(dentries_.get_entries(object), expected_);
  EXPECT_EQ(store_.round_count, 1);
  EXPECT_LT(store_.key_count, 100);
}

TEST_F(StoredSnapshotDentriesTest, FollowsPagesAtAnyMemoryLimit) {
  for (int snap_id = 0x100; snap_id < 0x120; ++snap_id) expected_[fmt::format("a_{:x}", snap_id)] = "4";
  for (const uint64_t memory_bytes : {0, 1 << 20}) {
    const std::vector objects{request_dirfrag(fmt::format("small{}", memory_bytes), 0),
                              request_dirfrag(fmt::format("large{}", memory_bytes), 5000)};
    dentries_.execute(store_, memory_bytes);
    for (const store::ObjectId& object : objects) EXPECT_EQ(dentries_.get_entries(object), expected_);
  }
}

}  // namespace
}  // namespace nsrebuild::planner
