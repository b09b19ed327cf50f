#include "verify/verify.h"

#include <fmt/format.h>

#include <set>

#include "evidence/inode_key.h"
#include "scan/scan_paths.h"
#include "verify/cycle_check.h"
#include "verify/fact_scan.h"
#include "verify/inode_check.h"

namespace nsrebuild::verify {
namespace {

constexpr char kPhase[] = "verify";
constexpr char kScanFunction[] = "verify_scan";
constexpr char kInodeFunction[] = "verify_inodes";

void add_violation_counts(const engine::StageResult& result, Report& report) {
  const std::string_view prefix = kViolationCounterPrefix;
  for (const auto& [name, count] : result.counters) {
    if (name.starts_with(prefix)) report.violation_counts[name.substr(prefix.size())] += count;
  }
}

void check_base_inodes(engine::DatasetReader& datasets, const evidence::Settings& settings, Report& report) {
  std::vector<InodeNumber> inodes{cephfs::kRootInode};
  for (const cephfs::Rank rank : settings.ranks) inodes.push_back(cephfs::get_mdsdir_inode(rank));
  const auto facts = datasets.open_table(kFactsDataset);
  for (const InodeNumber inode : inodes) {
    const uint64_t key = evidence::get_inode_key(inode);
    bool is_present = false;
    facts->lookup_records({&key, 1}, [&](uint64_t, const Fact& fact) {
      is_present |= std::holds_alternative<PrimaryLink>(fact);
    });
    if (is_present) continue;
    report.violations.push_back({"missing_base_inode", inode,
                                 cephfs::format_base_inode_object_name(inode) + " is absent or corrupt"});
    ++report.violation_counts[report.violations.back().code];
  }
}

// An MDS marks a rank as damaged if one of its tables is absent, also when it restarts a stopped rank.
void check_tables(engine::DatasetReader& datasets, const evidence::Settings& settings, Report& report) {
  std::set<std::string> stored_names;
  for (auto cursor = datasets.open_cursor(kTablesDataset, {}); cursor->is_valid(); cursor->advance())
    stored_names.emplace(cursor->get_payload());
  const auto check_table = [&](cephfs::Rank rank, const std::string& name) {
    if (stored_names.contains(name)) return;
    report.violations.push_back({"missing_table", cephfs::get_mdsdir_inode(rank), name + " is absent"});
    ++report.violation_counts[report.violations.back().code];
  };
  check_table(0, cephfs::kSnapTableObjectName);
  for (const cephfs::Rank rank : settings.ranks) {
    check_table(rank, cephfs::format_inode_table_object_name(rank));
    check_table(rank, cephfs::format_session_map_object_name(rank));
  }
}

}  // namespace

void register_tasks(engine::TaskRegistry& registry, scan::DeviceClient* devices) {
  registry[kScanFunction] = [devices](engine::TaskContext& context) { scan_facts(context, devices); };
  registry[kInodeFunction] = check_inodes;
  register_cycle_tasks(registry);
}

Report run_verify(engine::StageRunner& runner, store::Cluster& cluster, const evidence::Settings& settings,
                  const scan::ScanOptions& scan_options) {
  engine::StageResult scanned =
      runner.run_stage({.name = kScanFunction,
                        .function = kScanFunction,
                        .progress_label = kPhase,
                        .parameters = serialize(scan::make_path_parameters(settings, scan_options)),
                        .tasks = scan::make_pool_tasks(cluster, settings),
                        .get_task_osd = scan::make_osd_getter(scan_options.path)});
  engine::StageResult checked = runner.run_stage({.name = kInodeFunction,
                                                  .function = kInodeFunction,
                                                  .progress_label = kPhase,
                                                  .parameters = serialize(settings),
                                                  .inputs = {kFactsDataset}});
  Report report{.digest = fmt::format("{:016x}{:016x}", scanned.counters[kDigestHighCounter],
                                      scanned.counters[kDigestLowCounter]),
                .object_count = scanned.counters[kObjectsCounter],
                .directory_count = checked.counters[kDirectoriesCounter],
                .file_count = checked.counters[kFilesCounter]};
  check_base_inodes(runner, settings, report);
  check_tables(runner, settings, report);
  add_violation_counts(scanned, report);
  add_violation_counts(checked, report);
  add_violation_counts(check_cycles(runner, checked.record_counts[get_pointer_dataset(0)]), report);
  for (auto cursor = runner.open_cursor(kViolationsDataset, {});
       cursor->is_valid() && report.violations.size() < kMaxListedViolationCount; cursor->advance()) {
    report.violations.push_back(cursor->get_record());
  }
  return report;
}

}  // namespace nsrebuild::verify
