#include "engine/driver/merge_plan.h"

#include <gtest/gtest.h>

namespace nsrebuild::engine {
namespace {

constexpr uint64_t kHostCount = 400;

// Whether 15 readers on each host get another merge of a merge's 11 sequences.
bool is_merged_again(uint32_t sequence_bytes) {
  std::vector<WorkerInfo> workers;
  for (uint64_t index = 0; index < kHostCount; ++index) {
    workers.push_back({.id = index + 1,
                       .host = fmt::format("host{}", index),
                       .thread_count = 2,
                       .thread_memory_bytes = 512 << 20,
                       .is_agent = true});
  }
  Stage merge{.definition = {.merged_datasets = {{.name = "edits"}}}};
  for (RunId id = 1; id <= 11; ++id)
    merge.runs["edits"].push_back({.id = id, .record_count = 1000, .data_bytes = sequence_bytes});
  const Capacity capacity = measure_capacity(workers);
  const Stage* sources[] = {&merge};
  return !select_merged_sources({"edits", capacity.max_fan_in, 15 * kHostCount}, sources, capacity).empty();
}

TEST(MergePlanTest, OnlyASmallDatasetGetsASecondOptionalMerge) {
  EXPECT_TRUE(is_merged_again(1 << 20));
  EXPECT_FALSE(is_merged_again(50 << 20));
}

}  // namespace
}  // namespace nsrebuild::engine
