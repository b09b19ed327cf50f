#include "publish/commit_stage.h"

#include <fmt/format.h>

#include <algorithm>

#include "publish/commit_table.h"

namespace nsrebuild::publish {
namespace {

constexpr char kCommitFunction[] = "commit_directories";
constexpr char kDirectoriesCounter[] = "directories";
constexpr char kAncestorsCounter[] = "ancestors";
// Consecutive bands with at most this many shards in all are committed in order by one task, without
// barriers.
constexpr uint32_t kMaxShardsPerSerialTask = 64;
// A larger band has a stage of its own.
constexpr uint32_t kShardsPerParallelTask = 4;
constexpr uint64_t kBytesPerShardWrite = kDirectoriesPerShard * 128;

struct CommitStage {
  std::vector<job::CommitBand> bands;  // Deepest first.
  std::optional<Subtree> subtree;
  NSREBUILD_FIELDS(bands, subtree)
};

void keep_subtree_directories(engine::Table& directories, const Subtree& subtree,
                              std::vector<cephfs::InodeNumber>& inodes, engine::TaskContext& context) {
  const auto selected = select_planned_directories(directories, inodes, subtree);
  inodes.assign(selected.begin(), selected.end());
  const Subtree without_ancestors{subtree.path, subtree.path};
  const size_t ancestor_count =
      inodes.size() - select_planned_directories(directories, inodes, without_ancestors).size();
  if (ancestor_count > 0) context.add_counter(kAncestorsCounter, ancestor_count);
}

// Never checkpoints, because a shard's directories must be committed by one write, and the bands in order.
void commit_range(engine::TaskContext& context, const engine::JobLocation& location) {
  const auto stage = deserialize<CommitStage>(context.get_stage_parameters());
  std::vector<ShardDirectories> shards_by_band(stage.bands.size());
  size_t band_index = stage.bands.size() - 1;
  for (auto cursor = context.open_cursor(kCommitOrderDataset, context.get_range()); cursor->is_valid();
       cursor->advance()) {
    while (get_commit_depth(cursor->get_key()) > stage.bands[band_index].max_depth) --band_index;
    shards_by_band[band_index][get_commit_shard(stage.bands[band_index], cursor->get_key())].push_back(
        deserialize<cephfs::InodeNumber>(cursor->get_payload()));
  }
  job::ControlObject(context.get_store(), location)
      .require_phase(job::Phase::kPublishing, job::Phase::kPublishing);
  const CommitTable table(context.get_store(), location);
  const auto directories = stage.subtree ? context.open_table(plan::kPlannedDirectoriesDataset) : nullptr;
  const size_t max_write_count =
      context.get_memory_budget() / context.scale_batch_size(kBytesPerShardWrite) + 1;
  for (band_index = 0; band_index < stage.bands.size(); ++band_index) {
    for (ShardDirectories& shards = shards_by_band[band_index]; !shards.empty();) {
      ShardDirectories batch;
      while (!shards.empty() && batch.size() < max_write_count) batch.insert(shards.extract(shards.begin()));
      for (auto& [shard, inodes] : batch) {
        if (stage.subtree) keep_subtree_directories(*directories, *stage.subtree, inodes, context);
        context.add_counter(kDirectoriesCounter, inodes.size());
      }
      table.commit_directories(stage.bands[band_index], batch);
    }
  }
}

std::vector<engine::TaskSpec> make_commit_tasks(const std::vector<job::CommitBand>& bands) {
  const job::CommitBand& deepest = bands.front();
  if (bands.size() > 1) {
    return {
        {.range = get_commit_key_range({bands.back().min_depth, deepest.max_depth}, 0, 1),
         .description = fmt::format("commit depths {} to {}", deepest.max_depth, bands.back().min_depth)}};
  }
  std::vector<engine::TaskSpec> tasks;
  for (uint32_t shard = 0; shard < deepest.shard_count; shard += kShardsPerParallelTask) {
    const uint32_t end_shard = std::min(shard + kShardsPerParallelTask, deepest.shard_count);
    tasks.push_back({.range = get_commit_key_range(deepest, shard, end_shard),
                     .description = fmt::format("commit shard {}", shard)});
  }
  return tasks;
}

}  // namespace

void register_commit_task(engine::TaskRegistry& registry, const engine::JobLocation& location) {
  registry[kCommitFunction] = [location](engine::TaskContext& context) { commit_range(context, location); };
}

Publication commit_directories(engine::StageRunner& runner, const std::vector<job::CommitBand>& bands,
                               const std::optional<Subtree>& subtree, const std::string& stage_suffix) {
  Publication publication;
  for (auto band = bands.begin(); band != bands.end();) {
    CommitStage stage{{*band++}, subtree};
    for (uint64_t shard_count = stage.bands.front().shard_count;
         band != bands.end() && shard_count + band->shard_count <= kMaxShardsPerSerialTask; ++band) {
      shard_count += band->shard_count;
      stage.bands.push_back(*band);
    }
    engine::StageSpec spec{
        .name = fmt::format("{}.{}{}", kCommitFunction, stage.bands.front().max_depth, stage_suffix),
        .function = kCommitFunction,
        .progress_label = "publish",
        .parameters = serialize(stage),
        .joined_inputs = {kCommitOrderDataset},
        .tasks = make_commit_tasks(stage.bands)};
    if (subtree) spec.side_inputs.emplace_back(plan::kPlannedDirectoriesDataset);
    engine::StageResult result = runner.run_stage(spec);
    publication.ancestor_count += result.counters[kAncestorsCounter];
    publication.directory_count += result.counters[kDirectoriesCounter] - result.counters[kAncestorsCounter];
  }
  return publication;
}

}  // namespace nsrebuild::publish
