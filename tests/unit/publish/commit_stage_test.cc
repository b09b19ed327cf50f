// Bands that share a stage are still committed deepest first, with a key for each directory.
#include "publish/commit_stage.h"

#include <gmock/gmock.h>

#include <mutex>

#include "publish/commit_table.h"
#include "tests/unit/publish/empty_job.h"
#include "tests/unit/publish/hooked_store.h"

namespace nsrebuild::publish {
namespace {

TEST(CommitStageTest, CommitsEachDirectoryOnceAndAfterAllDeeperBands) {
  // With 10 directories per shard, depth 3 is too large to share a stage.
  const std::map<uint32_t, uint64_t> counts{{0, 1},   {1, 8},  {2, 90}, {3, 900},
                                            {4, 200}, {5, 30}, {6, 3},  {9, 2}};
  const std::vector<job::CommitBand> bands = make_commit_bands(counts, 10);
  std::vector<uint32_t> depths;  // By inode.
  for (const auto& [depth, count] : counts) depths.insert(depths.end(), count, depth);

  lab::MemoryStore store;
  testing::HookedStore hooked(store);
  lab::MemoryCluster cluster;
  const job::RecoveryJob job = job::create_empty_job(hooked, cluster);
  job.get_control_object().advance_phase(job::Phase::kPlanning, job::Phase::kPublishing);
  std::mutex mutex;
  std::map<uint32_t, uint64_t> remaining_counts = counts;
  hooked.before_write = [&](const store::WriteRequest& request) {
    if (!request.object.name.starts_with("published.")) return;
    const std::lock_guard lock(mutex);
    uint32_t min_depth = UINT32_MAX;
    for (const auto& [key, value] : request.set_omap) {
      const uint32_t depth = depths.at(std::stoul(key, nullptr, 16));
      min_depth = std::min(min_depth, depth);
      if (--remaining_counts.at(depth) == 0) remaining_counts.erase(depth);
    }
    EXPECT_EQ(remaining_counts.upper_bound(min_depth), remaining_counts.end()) << request.object.name;
  };

  engine::Program program;
  register_commit_task(program.functions, job.get_location());
  program.functions["emit"] = [&](engine::TaskContext& context) {
    for (cephfs::InodeNumber inode = 0; inode < depths.size(); ++inode)
      context.get_output(kCommitOrderDataset).append_record(get_commit_key(depths[inode], inode << 8), inode);
  };
  program.driver = [&](engine::Coordinator& coordinator, std::string_view /*request*/) {
    coordinator.run_stage({.name = "emit", .outputs = {kCommitOrderDataset}, .tasks = {{}}});
    return std::to_string(commit_directories(coordinator, bands, std::nullopt, "").directory_count);
  };
  EXPECT_EQ(job.get_engine_job().run_request(program, "commit", {.thread_count = 4}),
            std::to_string(depths.size()));
  EXPECT_THAT(remaining_counts, ::testing::IsEmpty());
  EXPECT_EQ(
      std::ranges::count_if(job.get_engine_job().get_status().progress.stages,
                            [](const auto& stage) { return stage.name.starts_with("commit_directories"); }),
      3);
}

}  // namespace
}  // namespace nsrebuild::publish
