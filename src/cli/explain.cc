#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/effective_findings.h"
#include "cli/plan_access.h"
#include "report/audit_json.h"
#include "report/audit_log.h"
#include "report/path_lookup.h"

namespace nsrebuild::cli {
namespace {

using report::format_inode;
using rules::AuditRecord;

// A path names the inode that has it after the repair, and the one that had it before.
std::vector<cephfs::InodeNumber> find_head_inodes(const CommittedPlan& plan, const std::string& path) {
  std::vector<cephfs::InodeNumber> inodes;
  for (const report::TreeVersion version : {report::TreeVersion::kRepaired, report::TreeVersion::kDamaged}) {
    const auto inode =
        report::find_path_inode(*plan.datasets, plan.job.get_backend().store,
                                plan.job.get_parameters().settings.metadata_pool, path, version);
    if (inode && (inodes.empty() || inodes.front() != *inode)) inodes.push_back(*inode);
  }
  return inodes;
}

// For DIR/.snap/NAME/ENTRY, returns the inodes that have a finding at the snapshot or at DIR/ENTRY, and those
// that DIR/ENTRY names outside snapshots. Returns none for any other path.
std::vector<cephfs::InodeNumber> find_snapshot_inodes(const CommittedPlan& plan, const std::string& path) {
  constexpr std::string_view kSnapDirectory = "/.snap/";
  const size_t begin = path.find(kSnapDirectory);
  if (begin == std::string::npos) return {};
  const std::string snapshot_path = path.substr(0, path.find('/', begin + kSnapDirectory.size()));
  const std::string head_path =
      normalize_path_argument(path.substr(0, begin) + path.substr(snapshot_path.size()));
  // A finding for a file's clones is at PARENT/.snap/*/NAME.
  const std::string clone_path = std::string(head_path).insert(head_path.rfind('/'), "/.snap/*");
  std::vector<cephfs::InodeNumber> inodes = find_head_inodes(plan, head_path);
  for_each_effective_record(plan, {}, [&](const AuditRecord& record) {
    if ((record.path == snapshot_path || record.path == head_path || record.path == clone_path ||
         record.previous_path == head_path) &&
        !absl::c_linear_search(inodes, record.inode))
      inodes.push_back(record.inode);
  });
  spdlog::info("findings in a snapshot are recorded at {} and at {}; the snapshot itself is not read",
               escape_name(snapshot_path), escape_name(head_path));
  if (inodes.empty()) throw Error("neither of these paths has a finding", ExitCode::kRefused);
  return inodes;
}

std::vector<cephfs::InodeNumber> find_inodes(const CommittedPlan& plan, const std::string& target) {
  if (const auto inode = report::parse_inode(target)) return {*inode};
  const std::string path = normalize_path_argument(target);
  std::vector<cephfs::InodeNumber> inodes = find_head_inodes(plan, path);
  if (inodes.empty()) inodes = find_snapshot_inodes(plan, path);
  if (inodes.empty()) {
    throw Error(
        fmt::format(
            "{0} is in neither the damaged nor the repaired tree; paths start at the filesystem's root, "
            "and `nsrebuild audit --path PATH` also searches last known paths",
            escape_name(path)),
        ExitCode::kRefused);
  }
  return inodes;
}

void print_claims(const AuditRecord& record) {
  const auto print_claim = [](std::string_view mark, const evidence::Claim& claim) {
    fmt::print("  {:<7} version {:<10} {:<21} '{}' in {}\n", mark, claim.version,
               evidence::get_source_name(claim.source), escape_name(claim.name), format_inode(claim.parent));
  };
  fmt::print("Claims, strongest first:\n");
  for (const evidence::Claim& claim : record.claims)
    print_claim(claim == record.winner ? "winner" : "", claim);
  if (record.winner && std::count(record.claims.begin(), record.claims.end(), *record.winner) == 0) {
    fmt::print("The name went to {}:\n",
               record.other_inode != 0 ? "inode " + format_inode(record.other_inode) : "a null dentry");
    print_claim("winner", *record.winner);
  }
  fmt::print("Rule: {}\n", evidence::get_rule_name(record.rule));
}

void print_explanation(cephfs::InodeNumber inode, const std::vector<AuditRecord>& records) {
  if (records.empty())
    return fmt::print(
        "Inode {} has no finding: it is intact, or does not exist. `nsrebuild audit --path` lists the "
        "findings below a directory.\n",
        format_inode(inode));
  const AuditRecord* previous = nullptr;
  for (const AuditRecord& record : records) {
    if (previous == nullptr || previous->path != record.path || previous->winner != record.winner) {
      fmt::print("Inode {} ({})\n", format_inode(inode), report::get_type_name(record.file_type));
      if (!record.path.empty()) fmt::print("Path: {}\n", escape_name(record.path));
      if (!record.previous_path.empty())
        fmt::print("Last known path: {}\n", escape_name(record.previous_path));
      if (!record.claims.empty()) print_claims(record);
    }
    const audit::FindingInfo& info = audit::get_finding_info(record.finding);
    fmt::print("{}: {} {}{}\n", info.code, info.problem, info.action,
               record.detail.empty() ? "" : " (" + record.detail + ")");
    if (record.likely_ownership)
      fmt::print("  Likely uid:gid and mode: {}\n", report::format_ownership(*record.likely_ownership));
    previous = &record;
  }
}

void run_explain(const CommonOptions& options, const std::string& target) {
  const CommittedPlan plan(options);
  nlohmann::ordered_json documents = nlohmann::ordered_json::array();
  for (const cephfs::InodeNumber inode : find_inodes(plan, target)) {
    std::vector<AuditRecord> records;
    for_each_effective_record(plan, {.inode = inode},
                              [&](const AuditRecord& record) { records.push_back(record); });
    if (!options.is_json()) print_explanation(inode, records);
    documents.push_back({{"inode", format_inode(inode)}, {"records", nlohmann::ordered_json::array()}});
    for (const AuditRecord& record : records)
      documents.back()["records"].push_back(report::make_record_json(record));
  }
  if (options.is_json()) print_json(documents);
}

}  // namespace

void register_explain_command(CLI::App& app, CommonOptions& options) {
  const auto target = std::make_shared<std::string>();
  CLI::App& command =
      add_command(app, options, "explain", "Show an inode's competing claims, the rule and the result");
  add_job_option(command, options);
  command
      .add_option("TARGET", *target,
                  "A path from the filesystem's root, before or after the repair, or an inode number")
      ->required();
  command.callback([&options, target] { run_explain(options, *target); });
}

}  // namespace nsrebuild::cli
