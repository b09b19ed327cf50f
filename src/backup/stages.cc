#include "backup/stages.h"

#include "backup/journal_passes.h"
#include "backup/tasks.h"
#include "evidence/records.h"
#include "scan/pool_walker.h"
#include "scan/system_scan.h"

namespace nsrebuild::backup {
namespace {

constexpr char kScanDirfragsStage[] = "scan_dirfrags";
constexpr char kCheckCoverageStage[] = "check_coverage";
constexpr char kResolveLinksStage[] = "resolve_links";
constexpr char kWriteInodesStage[] = "write_inodes";
constexpr char kWriteChildrenStage[] = "write_children";
constexpr char kWriteJournaledStage[] = "write_journaled";

// A round can find directories that the next one checks, and a busy filesystem never runs out of new ones.
constexpr uint32_t kMaxCoverageRoundCount = 4;

void complete_directories(engine::StageRunner& runner, const evidence::Settings& settings,
                          JournalPasses& journals, Manifest& manifest) {
  for (uint32_t index = 0; index < kMaxCoverageRoundCount; ++index) {
    // An MDS can store the source of a move before its target, so only a later journal has that inode.
    journals.read_journals();
    engine::StageSpec stage = make_repeated_stage(kCheckCoverageStage, index);
    stage.parameters = serialize(settings.metadata_pool);
    stage.inputs = {kCoverageDataset, evidence::kEvidenceDataset};
    stage.side_inputs = {evidence::kEvidenceDataset};
    std::map<std::string, uint64_t> counters = runner.run_stage(stage).counters;
    manifest.corrupt_dentry_count += counters[kCorruptDentriesCounter];
    manifest.damaged_directory_count = counters[kDamagedDirectoriesCounter];
    if (counters[kRereadDirectoriesCounter] == 0) return;
  }
}

}  // namespace

void register_tasks(engine::TaskRegistry& registry, const job::Backend& backend) {
  registry[kListJournalsStage] = list_journal_objects;
  registry[kScanJournalsStage] = scan::run_system_task;
  registry[kScanDirfragsStage] = scan_dirfrags;
  registry[kCheckCoverageStage] = check_coverage;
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
  JournalPasses journals(runner, settings);
  journals.read_journals();
  Manifest manifest;
  manifest.corrupt_dentry_count =
      run_stage("scan", kScanDirfragsStage, {.tasks = scan::make_pool_tasks(cluster, settings)})
          .counters[kCorruptDentriesCounter];
  complete_directories(runner, settings, journals, manifest);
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
