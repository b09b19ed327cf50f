// The stage scan_pools lists and reads every pool, while a branch reads the journals, purge queues and
// tables. Then scan_ancestors turns the ancestor chains into claims, while the other evidence is shuffled.
#include "scan/scan.h"

#include <fmt/format.h>

#include "scan/ancestor_cache.h"
#include "scan/client_scan.h"
#include "scan/evidence_extractor.h"
#include "scan/log_scan.h"
#include "scan/manifest.h"
#include "scan/pool_comparison.h"
#include "scan/pool_occupancy.h"
#include "scan/scan_paths.h"

namespace nsrebuild::scan {
namespace {

constexpr char kProgressLabel[] = "scan";
constexpr char kChainStageName[] = "scan_ancestors";
constexpr char kDentriesCounter[] = "dentries";

// The tasks of an attempt omit the ancestors that the earlier ones have written.
struct AncestorWriters {
  explicit AncestorWriters(engine::TaskContext& context)
      : chains(context.get_output(kAncestorChainsDataset), context.get_memory_budget() / 2),
        clones(context.get_output(evidence::kEvidenceDataset), context.get_memory_budget() / 8) {}

  ChainWriter chains;
  CloneExtractor clones;
};

void write_totals(engine::TaskContext& context, const EvidenceExtractor::Totals& totals) {
  for (size_t index = 0; index < kCategoryNames.size(); ++index) {
    const uint64_t count = totals.counts.by_category[index];
    if (count > 0) context.add_counter(kCategoryNames[index], count);
  }
  context.add_counter(kDentriesCounter, totals.counts.dentry_count);
  for (const int64_t id : totals.writer_ids) context.get_output(kWritersDataset).append_payload(id, "");
  for (const std::string& name : totals.system_object_names) {
    const cephfs::InodeNumber inode = cephfs::parse_object_name(name).value_or(cephfs::ObjectId{}).inode;
    context.get_output(kSystemObjectsDataset).append_payload(evidence::get_inode_key(inode), name);
  }
}

template <class Extractor>
void forward_records(std::string_view records, Extractor& extractor) {
  for (BatchRecord record; !records.empty();) {
    consume_serialized(records, record);
    extractor.forward_record(record.inode, record.payload);
  }
}

void forward_batch(engine::TaskContext& context, const Batch& batch, EvidenceExtractor& extractor) {
  forward_records(batch.records, extractor);
  extractor.forward_manifest(batch.manifest);
  write_totals(context, {.counts = batch.counts, .writer_ids = batch.writer_ids});
}

void scan_pools(engine::TaskContext& context, DeviceClient* devices) {
  const auto task = deserialize<PoolTask>(context.get_task_parameters());
  std::shared_ptr<void>& attempt_state = context.get_attempt_state();
  if (!attempt_state) attempt_state = std::make_shared<AncestorWriters>(context);
  AncestorWriters& writers = *static_cast<AncestorWriters*>(attempt_state.get());
  EvidenceExtractor extractor(task.pool, context.get_output(evidence::kEvidenceDataset), writers.chains);
  const auto parameters = deserialize<PathParameters>(context.get_stage_parameters());
  if (!parameters.is_metadata_lost) extractor.omit_full_object_stats();
  CloneReader clone_reader(context, writers.clones, parameters.clone_filter.may_have_clones);
  uint64_t next_position = context.get_range().first;
  PoolWalker walker(
      context, extractor,
      [&](uint64_t listed_count) {
        context.add_counter(kListedObjectsCounter, listed_count);
        const uint64_t last_position = walker.get_last_position();
        count_occupancy(context, task.pool, {std::exchange(next_position, last_position + 1), last_position},
                        listed_count);
        const EvidenceExtractor::Totals totals = extractor.take_totals();
        write_totals(context, totals);
        if (totals.manifest.empty()) return;
        context.get_output(kManifestDataset)
            .append_payload(get_manifest_key(task.pool, walker.get_last_position()), totals.manifest);
      },
      &clone_reader);
  walk_pool_task(context, devices, parameters, walker, BatchFormat::kEvidence, [&](const Batch& batch) {
    forward_batch(context, batch, extractor);
    forward_records(batch.clone_records, writers.clones);
    for (const cephfs::SnapId id : batch.cloned_snap_ids) clone_reader.write_snap_id(id);
  });
}

void scan_ancestors(engine::TaskContext& context) {
  // Chains arrive in key order, so a cache that fits into the CPU's merges nearly all of their claims.
  constexpr uint64_t kCacheBytes = 512 << 10;
  constexpr uint64_t kChainsPerCheckpoint = 16384;
  EvidenceWriter writer(context.get_output(evidence::kEvidenceDataset));
  AncestorCache cache(writer, kCacheBytes);
  std::vector<cephfs::BackpointerView> links;
  uint64_t chain_count = 0;
  for (const auto cursor = context.open_bulk_cursor(kAncestorChainsDataset); cursor->is_valid();) {
    const uint64_t key = cursor->get_key();
    if (chain_count >= context.scale_batch_size(kChainsPerCheckpoint)) {
      chain_count = 0;
      cache.flush_claims();
      if (!context.checkpoint(key)) return;
    }
    for (; cursor->is_valid() && cursor->get_key() == key; cursor->advance(), ++chain_count) {
      const AncestorChain chain = decode_chain(evidence::get_key_inode(key), cursor->get_payload(), links);
      for (size_t index = 0; index < links.size(); ++index) {
        cache.add_claim(chain.get_ancestor(index), links[index], chain.descendant);
      }
    }
  }
  cache.flush_claims();
}

}  // namespace

std::map<std::string, uint64_t> get_device_fallback_counts(const engine::Progress& progress) {
  std::map<std::string, uint64_t> counts;
  for (const engine::StageStatus& stage : progress.stages) {
    for (const auto& [name, count] : stage.counters) {
      if (name.starts_with(kDeviceFallbackCounterPrefix))
        counts[name.substr(kDeviceFallbackCounterPrefix.size())] += count;
    }
  }
  return counts;
}

void register_tasks(engine::TaskRegistry& registry, DeviceClient* devices) {
  registry[kScanStageName] = [devices](engine::TaskContext& context) { scan_pools(context, devices); };
  registry[kChainStageName] = scan_ancestors;
  register_log_scan_tasks(registry);
  register_client_scan_tasks(registry);
  register_comparison_tasks(registry, devices);
}

ScanOutcome run_scan(engine::Coordinator& runner, store::Cluster& cluster, const evidence::Settings& settings,
                     const ScanOptions& options) {
  LogScan log_scan(runner, cluster, settings);
  const std::vector<engine::TaskSpec> pool_tasks = make_pool_tasks(cluster, settings);
  engine::StageResult pools = runner.run_stage(
      {.name = kScanStageName,
       .progress_label = kProgressLabel,
       .parameters = serialize(make_path_parameters(settings, options)),
       .outputs = {evidence::kEvidenceDataset, kAncestorChainsDataset, evidence::kClonedSnapIdsDataset,
                   kSystemObjectsDataset, kWritersDataset, kManifestDataset},
       .tasks = pool_tasks,
       .get_task_osd = make_osd_getter(options.path)});
  ScanTotals totals{.listed_object_count = pools.counters[kListedObjectsCounter],
                    .dentry_count = pools.counters[kDentriesCounter],
                    .osd_decoded_object_count = pools.counters[kOsdReadCounter],
                    .device_decoded_object_count = pools.counters[kDeviceReadCounter]};
  uint64_t categorized_count = 0;
  for (const std::string_view category : kCategoryNames) {
    const uint64_t count = pools.counters[std::string(category)];
    if (count > 0) totals.object_counts.emplace(category, count);
    categorized_count += count;
  }
  if (categorized_count != totals.listed_object_count) {
    throw Error(fmt::format("the scan listed {} objects but accounted for {}", totals.listed_object_count,
                            categorized_count));
  }

  const auto ancestors = runner.start_branch([](engine::Coordinator& branch) {
    branch.run_stage({.name = kChainStageName,
                      .progress_label = kProgressLabel,
                      .inputs = {kAncestorChainsDataset},
                      .outputs = {evidence::kEvidenceDataset},
                      .has_bulk_input = true});
  });
  const auto shuffle = runner.start_branch([](engine::Coordinator& branch) {
    branch.merge_inputs(
        {.progress_label = kProgressLabel, .inputs = {evidence::kEvidenceDataset}, .has_bulk_input = true});
  });
  totals.journal_entry_count = log_scan.finish_scan();
  ancestors->join();
  shuffle->join();
  return {totals, summarize_occupancy(pool_tasks, pools)};
}

}  // namespace nsrebuild::scan
