#include "engine/state/log_batch.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>

namespace nsrebuild::engine {
namespace {

// A batch of engine format 1 starts with its number of entries, which is never 0.
constexpr char kFormat2Prefix = 0;

namespace format1 {

struct Task {
  std::string parameters;
  KeyRange range;
  std::string preferred_host;
  std::string description;
  NSREBUILD_FIELDS(parameters, range, preferred_host, description)
};

struct StageStarted {
  std::string name;
  std::string progress_label;
  uint64_t time_us = 0;
  std::vector<Task> tasks;
  std::string merged_dataset;
  std::vector<std::vector<RunId>> merged_groups;
  NSREBUILD_FIELDS(name, progress_label, time_us, tasks, merged_dataset, merged_groups)
};

struct Run {
  RunId id = 0;  // Also names the object.
  KeyRange keys;
  uint64_t record_count = 0;
  uint32_t data_bytes = 0;
  uint32_t index_bytes = 0;
  uint64_t index_checksum = 0;
  NSREBUILD_FIELDS(id, keys, record_count, data_bytes, index_bytes, index_checksum)
};

struct CommitAccepted {
  uint64_t stage_index = 0;
  uint64_t time_us = 0;
  std::vector<std::pair<uint32_t, KeyRange>> task_ranges;
  std::map<std::string, std::vector<Run>> runs;
  std::map<std::string, uint64_t, std::less<>> counters;
  std::map<std::string, uint64_t, std::less<>> maxima;
  uint64_t spilled_bytes = 0;
  NSREBUILD_FIELDS(stage_index, time_us, task_ranges, runs, counters, maxima, spilled_bytes)
};

struct DatasetsSealed {
  std::set<uint64_t> stage_indexes;
  std::vector<std::string> datasets;
  NSREBUILD_FIELDS(stage_indexes, datasets)
};

using LogEntry = std::variant<StageStarted, CommitAccepted, DatasetsSealed>;

}  // namespace format1

// The result has no rows, so an unfinished merge is not resumed.
MergedDataset convert_merge(const format1::StageStarted& start, const Catalog& catalog) {
  MergedDataset merged{.name = start.merged_dataset};
  absl::flat_hash_set<RunId> run_ids;
  for (const std::vector<RunId>& group : start.merged_groups) run_ids.insert(group.begin(), group.end());
  for (const RunId id : run_ids) merged.run_digest += compute_run_digest({{.id = id}});
  for (const Stage& stage : catalog.get_stages()) {
    const auto found = stage.runs.find(merged.name);
    if (found != stage.runs.end() &&
        absl::c_any_of(found->second, [&](const RunInfo& run) { return run_ids.contains(run.id); })) {
      merged.source_indexes.push_back(stage.index);
    }
  }
  return merged;
}

LogEntry convert_entry(const format1::StageStarted& start, const Catalog& catalog) {
  StageStarted converted{
      .name = start.name, .progress_label = start.progress_label, .time_us = start.time_us};
  for (const format1::Task& task : start.tasks) {
    converted.tasks.push_back({.parameters = task.parameters,
                               .range = task.range,
                               .preferred_host = task.preferred_host,
                               .description = task.description});
  }
  if (!start.merged_groups.empty()) converted.merged_datasets.push_back(convert_merge(start, catalog));
  return converted;
}

LogEntry convert_entry(const format1::CommitAccepted& accepted, const Catalog& /*catalog*/) {
  Commit commit{
      .counters = accepted.counters, .maxima = accepted.maxima, .spilled_bytes = accepted.spilled_bytes};
  for (const auto& [task_index, range] : accepted.task_ranges)
    commit.task_ranges.push_back({task_index, range});
  for (const auto& [dataset, runs] : accepted.runs) {
    for (const format1::Run& run : runs) {
      commit.runs[dataset].push_back(
          {run.id, run.keys, run.record_count, run.data_bytes, run.index_bytes, run.index_checksum, run.id});
    }
  }
  return CommitAccepted{accepted.stage_index, accepted.time_us, std::move(commit)};
}

LogEntry convert_entry(const format1::DatasetsSealed& seal, const Catalog& /*catalog*/) {
  return DatasetsSealed{seal.stage_indexes, seal.datasets};
}

}  // namespace

std::string encode_log_batch(uint64_t entry_count, std::string_view entries) {
  return wrap_envelope((kFormat2Prefix + serialize(entry_count)).append(entries));
}

bool decode_log_batch(std::string_view stored, const Catalog& catalog,
                      const std::function<void(const LogEntry&)>& apply_entry) {
  const std::optional<std::string> contents = unwrap_envelope(stored);
  if (!contents) return false;
  if (contents->starts_with(kFormat2Prefix)) {
    absl::c_for_each(deserialize<std::vector<LogEntry>>(std::string_view(*contents).substr(1)), apply_entry);
    return true;
  }
  for (const format1::LogEntry& entry : deserialize<std::vector<format1::LogEntry>>(*contents))
    apply_entry(
        std::visit([&](const auto& alternative) { return convert_entry(alternative, catalog); }, entry));
  return true;
}

bool is_single_stage_start(std::string_view stored) {
  const std::string prefix =
      kFormat2Prefix + serialize(uint64_t{1}) + serialize(LogEntry(StageStarted()).index());
  return unwrap_envelope(stored).value_or("").starts_with(prefix);
}

}  // namespace nsrebuild::engine
