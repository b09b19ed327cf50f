#include "backup/stages.h"

#include <fmt/format.h>

#include "backup/tasks.h"
#include "scan/diverged_journal.h"
#include "scan/pool_walker.h"
#include "scan/scan.h"
#include "scan/system_scan.h"

namespace nsrebuild::backup {
namespace {

constexpr char kListJournalsStage[] = "list_journals";
constexpr char kScanJournalsStage[] = "scan_journals";
constexpr char kScanDirfragsStage[] = "scan_dirfrags";
constexpr char kResolveLinksStage[] = "resolve_links";
constexpr char kWriteInodesStage[] = "write_inodes";
constexpr char kWriteChildrenStage[] = "write_children";
constexpr char kWriteJournaledStage[] = "write_journaled";

}  // namespace

void register_tasks(engine::TaskRegistry& registry, const job::Backend& backend) {
  registry[kListJournalsStage] = list_journal_objects;
  registry[kScanJournalsStage] = scan::run_system_task;
  registry[kScanDirfragsStage] = scan_dirfrags;
  registry[kResolveLinksStage] = resolve_links;
  registry[kWriteInodesStage] = [backend](engine::TaskContext& context) { write_inodes(context, backend); };
  registry[kWriteChildrenStage] = [backend](engine::TaskContext& context) {
    write_index(context, backend, kChildTable, kChildrenDataset);
  };
  registry[kWriteJournaledStage] = [backend](engine::TaskContext& context) {
    write_index(context, backend, kJournaledTable, kJournaledDataset);
  };
}

Manifest run_stages(engine::StageRunner& runner, store::Cluster& cluster,
                    const BackupParameters& parameters) {
  const evidence::Settings& settings = parameters.settings;
  const std::string journal_evidence(evidence::kEvidenceDataset);
  const auto run_stage = [&](const char* label, const char* name, engine::StageSpec stage) {
    stage.name = stage.function = name;
    stage.progress_label = label;
    return runner.run_stage(stage);
  };
  std::vector<engine::TaskSpec> rank_tasks;
  rank_tasks.reserve(settings.ranks.size());
  for (const uint32_t rank : settings.ranks)
    rank_tasks.push_back({.range = {rank, rank}, .description = fmt::format("journal of rank {}", rank)});
  run_stage("scan", kListJournalsStage,
            {.parameters = serialize(settings.metadata_pool), .tasks = rank_tasks});
  run_stage("scan", kScanJournalsStage,
            {.parameters = serialize(settings),
             .side_inputs = {scan::kSystemObjectsDataset, scan::kDivergedEntriesDataset},
             .tasks = scan::make_system_tasks(settings, {}, {})});
  Manifest manifest;
  manifest.corrupt_dentry_count =
      run_stage("scan", kScanDirfragsStage, {.tasks = scan::make_pool_tasks(cluster, settings)})
          .counters[kCorruptDentriesCounter];
  run_stage("write", kResolveLinksStage, {.inputs = {kStoredLinksDataset, journal_evidence}});
  const auto write_table = [&](const char* name, engine::DatasetNames inputs) {
    return run_stage("write", name, {.parameters = serialize(parameters), .inputs = std::move(inputs)});
  };
  manifest.inode_count =
      write_table(kWriteInodesStage, {kObservationsDataset, journal_evidence}).counters[kInodesCounter];
  write_table(kWriteChildrenStage, {kChildrenDataset});
  write_table(kWriteJournaledStage, {kJournaledDataset});
  for (auto cursor = runner.open_cursor(kSegmentsDataset, {}); cursor->is_valid(); cursor->advance())
    manifest.segments[static_cast<Table>(cursor->get_key())].push_back(cursor->get_record());
  for (auto& [table, segments] : manifest.segments) std::ranges::sort(segments, {}, &SegmentInfo::first_key);
  return manifest;
}

}  // namespace nsrebuild::backup
