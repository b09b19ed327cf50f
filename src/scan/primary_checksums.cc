#include "scan/primary_checksums.h"

#include "scan/evidence_extractor.h"
#include "scan/manifest.h"

namespace nsrebuild::scan {
namespace {

constexpr char kFunction[] = "checksum_primaries";

struct ChecksumParameters {
  PathParameters paths;
  std::string dataset;
  NSREBUILD_FIELDS(paths, dataset)
};

class DiscardingOutput : public engine::Output {
 public:
  void append_payload(uint64_t /*key*/, std::string_view /*payload*/) override {}
};

void run_checksum_task(engine::TaskContext& context, DeviceClient* devices) {
  const auto task = deserialize<PoolTask>(context.get_task_parameters());
  const auto parameters = deserialize<ChecksumParameters>(context.get_stage_parameters());
  DiscardingOutput output;
  ChainWriter chains(output, context.get_memory_budget() / 8);
  EvidenceExtractor extractor(task.pool, output, chains, task.is_secondary_pool);
  uint64_t next_position = context.get_range().first;
  PoolWalker walker(context, extractor, [&](uint64_t listed_count) {
    const uint64_t last_position = walker.get_last_position();
    context.get_output(parameters.dataset)
        .append_record(get_manifest_key(task.pool, last_position),
                       make_range_checksum(std::exchange(next_position, last_position + 1), listed_count,
                                           extractor.take_totals().counts));
  });
  walker.enable_later_object_reads();
  const auto visit_batch = [&](Batch& batch) {
    extractor.forward_counts(batch.counts);
    return walker.visit_batch(batch);
  };
  if (const auto range =
          read_task_batches(context, devices, parameters.paths, BatchFormat::kEvidence, visit_batch))
    walker.walk_range(*range);
}

}  // namespace

RangeChecksum make_range_checksum(uint32_t first_position, uint64_t listed_count,
                                  const ObjectCounts& counts) {
  return {first_position, counts.checksum,
          listed_count - counts.by_category[static_cast<size_t>(Category::kUnrecognized)]};
}

void register_checksum_task(engine::TaskRegistry& registry, DeviceClient* devices) {
  registry[kFunction] = [devices](engine::TaskContext& context) { run_checksum_task(context, devices); };
}

void checksum_primaries(engine::StageRunner& runner, store::Cluster& cluster,
                        const evidence::Settings& settings, const ScanOptions& options,
                        const std::string& stage_name, const engine::RangeSet& keys) {
  engine::StageSpec stage{
      .name = stage_name,
      .function = kFunction,
      .parameters = serialize(ChecksumParameters{make_path_parameters(settings, options), stage_name}),
      .get_task_osd = make_osd_getter(options.path)};
  const std::span<const engine::KeyRange> ranges = keys.get_ranges();
  std::set<std::string> hosts;
  for (engine::TaskSpec& task : make_pool_tasks(cluster, settings)) {
    hosts.insert(task.preferred_host);
    auto parameters = deserialize<PoolTask>(task.parameters);
    parameters.replica_osds.clear();
    task.parameters = serialize(parameters);
    const engine::KeyRange pg_keys{get_manifest_key(parameters.pool, task.range.first),
                                   get_manifest_key(parameters.pool, task.range.last)};
    for (auto range = std::ranges::lower_bound(ranges, pg_keys.first, {}, &engine::KeyRange::last);
         range != ranges.end() && range->first <= pg_keys.last; ++range) {
      task.range = {static_cast<uint32_t>(std::max(range->first, pg_keys.first)),
                    static_cast<uint32_t>(std::min(range->last, pg_keys.last))};
      stage.tasks.push_back(task);
    }
  }
  // The OSD of a dead agent also serves the planner, so only a host's share of the threads may read from it.
  stage.loaded_host_count = hosts.size();
  runner.run_stage(std::move(stage));
}

}  // namespace nsrebuild::scan
