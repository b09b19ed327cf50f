#include "scan/manifest_selection.h"

#include <fmt/format.h>

#include <algorithm>

#include "scan/manifest.h"
#include "store/placement.h"

namespace nsrebuild::scan {
namespace {

constexpr char kFunction[] = "select_manifests";

struct SelectionParameters {
  std::vector<engine::KeyRange> ranges;                // Sorted.
  std::map<std::string, std::string> output_datasets;  // By input.
  NSREBUILD_FIELDS(ranges, output_datasets)
};

// Returns the lowest key of an object in the manifest at `cursor`.
uint64_t compute_first_key(const engine::Cursor& cursor) {
  const auto pool = static_cast<store::PoolId>(cursor.get_key() >> 32);
  uint64_t key = cursor.get_key();
  for (const auto& [object, version] : decode_manifest(pool, cursor.get_payload()))
    key = std::min(key, get_manifest_key(pool, store::compute_position(object.rados_namespace, object.name)));
  return key;
}

// A manifest has the key of its last position, which lies beyond the range if its PG has split since.
void run_selection_task(engine::TaskContext& context) {
  const auto parameters = deserialize<SelectionParameters>(context.get_stage_parameters());
  const std::string input(context.get_task_parameters());
  const auto cursor = context.open_cursor(input, {});
  std::optional<engine::KeyRange> next_keys;  // Of the last manifest that was decoded.
  const auto is_selected = [&](uint64_t last_key) {
    if (cursor->get_key() <= last_key) return true;
    if (!next_keys || next_keys->last != cursor->get_key())
      next_keys = {compute_first_key(*cursor), cursor->get_key()};
    return next_keys->first <= last_key;
  };
  for (const engine::KeyRange range : parameters.ranges) {
    for (cursor->seek_forward(range.first); cursor->is_valid() && is_selected(range.last); cursor->advance())
      context.get_output(parameters.output_datasets.at(input))
          .append_payload(cursor->get_key(), cursor->get_payload());
  }
}

}  // namespace

void register_manifest_selection_task(engine::TaskRegistry& registry) {
  registry[kFunction] = run_selection_task;
}

std::map<std::string, std::string> select_manifests(engine::StageRunner& runner, engine::Runtime& runtime,
                                                    const std::vector<std::string>& datasets,
                                                    std::vector<engine::KeyRange> ranges,
                                                    const std::string& progress_label) {
  std::ranges::sort(ranges, {}, &engine::KeyRange::first);
  const std::string name = fmt::format("{}.{:016x}", kFunction, runtime.generate_random());
  SelectionParameters parameters{std::move(ranges)};
  for (const std::string& dataset : datasets)
    parameters.output_datasets[dataset] = fmt::format("{}.{}", name, dataset);
  runner.run_stage({.name = name,
                    .function = kFunction,
                    .progress_label = progress_label,
                    .parameters = serialize(parameters),
                    .inputs = datasets,
                    .divides_inputs_by_host = true});
  return parameters.output_datasets;
}

}  // namespace nsrebuild::scan
