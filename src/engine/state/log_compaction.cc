#include "engine/state/log_compaction.h"

#include <absl/algorithm/container.h>

#include <bit>

#include "engine/driver/partition.h"
#include "engine/state/log_batch.h"

namespace nsrebuild::engine {
namespace {

// A commit of this size is not merged again, and a group ends once it has reached it.
constexpr uint64_t kFullCommitBytes = 64 << 20;

void add_commit(const CommitAccepted& source, CommitAccepted& total) {
  total.stage_index = source.stage_index;
  total.time_us = std::max(total.time_us, source.time_us);
  absl::c_copy(source.commit.task_ranges, std::back_inserter(total.commit.task_ranges));
  for (const auto& [name, amount] : source.commit.counters) total.commit.counters[name] += amount;
  for (const auto& [name, value] : source.commit.maxima)
    total.commit.maxima[name] = std::max(total.commit.maxima[name], value);
  total.commit.spilled_bytes += source.commit.spilled_bytes;
}

void join_adjacent_ranges(std::vector<TaskRange>& task_ranges) {
  std::ranges::sort(task_ranges, {},
                    [](const TaskRange& part) { return std::pair(part.task_index, part.range.first); });
  size_t count = 0;
  for (const TaskRange part : task_ranges) {
    if (count > 0 && task_ranges[count - 1].task_index == part.task_index &&
        task_ranges[count - 1].range.last + 1 == part.range.first) {
      task_ranges[count - 1].range.last = part.range.last;
    } else {
      task_ranges[count++] = part;
    }
  }
  task_ranges.resize(count);
  task_ranges.shrink_to_fit();
}

// Only commits of one tier are merged, or each compaction would rewrite all records of the earlier ones.
int compute_size_tier(uint64_t bytes) {
  constexpr uint64_t kSmallestTierBytes = 64 << 10;
  return (static_cast<int>(std::bit_width(bytes / kSmallestTierBytes)) + 2) / 3;
}

}  // namespace

LogCompaction::LogCompaction(StoredLog&& log, const Catalog& catalog, uint64_t stage_index,
                             uint64_t max_fan_in, uint64_t data_scale)
    : log_length_(log.log_length), replacement_{.stage_index = stage_index} {
  const uint64_t full_bytes = kFullCommitBytes / data_scale;
  // By tier and first task, so that the consecutive commits of an attempt are in one group.
  std::multimap<std::pair<int, uint32_t>, Candidate> candidates;
  const auto sort_entry = [&](const LogEntry& entry) {
    if (catalog.is_revoked(entry)) return;
    const auto* accepted = std::get_if<CommitAccepted>(&entry);
    if (accepted == nullptr || accepted->stage_index != stage_index) return append_entry(serialize(entry));
    Candidate candidate{.fan_in = 1};
    for (const auto& [dataset, runs] : accepted->commit.runs) {
      candidate.bytes += count_data_bytes(runs);
      candidate.fan_in = std::max(candidate.fan_in, measure_fan_in(runs));
    }
    if (candidate.bytes >= full_bytes) return append_entry(serialize(entry));
    candidate.commit = serialize(*accepted);
    const int tier = compute_size_tier(candidate.bytes * data_scale);
    candidates.emplace(std::pair(tier, accepted->commit.task_ranges.front().task_index),
                       std::move(candidate));
  };
  auto batches = std::move(log.batches);  // Each is freed once it is decoded.
  for (auto& [key, value] : batches) {
    // The decoded tasks of a long stage would take more memory than all of its commits.
    if (is_single_stage_start(value)) {
      finish_batch();
      batches_.push_back(std::move(value));
    } else if (!decode_log_batch(std::exchange(value, {}), catalog, sort_entry)) {
      throw_corrupt_job_key(key);
    }
    replaced_keys_.push_back(key);
  }

  std::vector<Candidate> group;
  Candidate total;
  for (int tier = 0; auto& [key, candidate] : candidates) {
    if (std::exchange(tier, key.first) != key.first || total.bytes >= full_bytes ||
        total.fan_in + candidate.fan_in > max_fan_in) {
      add_group(group);
      group.clear();
      total = {};
    }
    total.bytes += candidate.bytes;
    total.fan_in += candidate.fan_in;
    group.push_back(std::move(candidate));
  }
  add_group(group);
  task_catalog_.apply_entry(
      StageStarted{.name = "compact_log", .tasks = std::vector<TaskSpec>(groups_.size())});
}

void LogCompaction::add_group(std::span<Candidate> candidates) {
  if (candidates.empty()) return;
  if (candidates.size() == 1)
    return append_entry(serialize(LogEntry(deserialize<CommitAccepted>(candidates.front().commit))));
  Group& group = groups_.emplace_back();
  TaskInput input;
  std::set<RunObjectId> object_ids;
  for (const Candidate& candidate : candidates) {
    auto accepted = deserialize<CommitAccepted>(candidate.commit);
    add_commit(accepted, group.merged);
    for (auto& [dataset, runs] : accepted.commit.runs) {
      for (RunInfo& run : runs) {
        replacement_.removed_run_ids.push_back(run.id);
        absl::c_copy(list_object_ids(run), std::inserter(object_ids, object_ids.end()));
        input.range_runs[dataset].push_back(std::move(run));
      }
    }
  }
  replacement_.removed_commit_count += candidates.size();
  absl::c_copy(object_ids, std::back_inserter(replaced_object_ids_));
  join_adjacent_ranges(group.merged.commit.task_ranges);
  std::vector<std::string> datasets;
  for (const auto& [dataset, runs] : input.range_runs) datasets.push_back(dataset);
  input.parameters = serialize(datasets);
  group.input = serialize(input);
}

// The tasks have no checkpoints, so `commit` has whole groups.
void LogCompaction::accept_commit(Commit commit) {
  task_catalog_.apply_entry(CommitAccepted{.commit = {.task_ranges = commit.task_ranges}});
  CommitAccepted merged;
  for (const TaskRange& task_range : commit.task_ranges)
    add_commit(groups_[task_range.task_index].merged, merged);
  merged.commit.runs = std::move(commit.runs);
  for (const auto& [dataset, runs] : merged.commit.runs)
    absl::c_copy(runs, std::back_inserter(replacement_.added_runs[dataset]));
  ++replacement_.added_commit_count;
  append_entry(serialize(LogEntry(std::move(merged))));
}

void LogCompaction::append_entry(std::string_view serialized) {
  if (entries_.size() + serialized.size() > kMaxLogBatchBytes) finish_batch();
  entries_ += serialized;
  ++entry_count_;
}

void LogCompaction::finish_batch() {
  if (entry_count_ > 0)
    batches_.push_back(encode_log_batch(std::exchange(entry_count_, 0), std::exchange(entries_, {})));
}

std::vector<OmapValues> LogCompaction::take_snapshot_writes() {
  finish_batch();
  const SnapshotInfo snapshot{log_length_, batches_.size()};
  std::vector<OmapValues> writes(batches_.size());
  for (size_t index = 0; index < batches_.size(); ++index)
    writes[index][get_snapshot_batch_key(snapshot, index)] = std::move(batches_[index]);
  writes.back()[kSnapshotKey] = encode_record(snapshot);
  return writes;
}

}  // namespace nsrebuild::engine
