#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/path.h"
#include "base/text.h"
#include "base/time_text.h"
#include "cli/commands.h"
#include "cli/effective_findings.h"
#include "cli/plan_access.h"
#include "cli/wrapped_list.h"
#include "report/audit_json.h"
#include "report/audit_log.h"
#include "report/inode_neighbors.h"
#include "report/path_lookup.h"

namespace nsrebuild::cli {
namespace {

using Json = nlohmann::ordered_json;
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

constexpr std::string_view kSnapDirectory = "/.snap/";

// Whether `record` is at the snapshot that `snapshot_path`, DIR/.snap/NAME, enters. A directory below that of
// a snapshot has it both as NAME and as _NAME_INODE.
bool is_record_of_snapshot(const AuditRecord& record, std::string_view snapshot_path) {
  const size_t record_end = record.path.find(kSnapDirectory);
  if (record_end == std::string::npos) return false;
  const std::string_view record_name =
      std::string_view(record.path).substr(record_end + kSnapDirectory.size());
  const size_t end = snapshot_path.find(kSnapDirectory);
  const std::string_view name = snapshot_path.substr(end + kSnapDirectory.size());
  return (name == record_name &&
          is_within_subtree(snapshot_path.substr(0, end), record.path.substr(0, record_end))) ||
         name == fmt::format("_{}_{}", record_name, record.inode);
}

// For DIR/.snap/NAME/ENTRY, returns the inodes that have a finding at the snapshot or at DIR/ENTRY, and those
// that DIR/ENTRY names outside snapshots. Returns none for any other path.
std::vector<cephfs::InodeNumber> find_snapshot_inodes(const CommittedPlan& plan, const std::string& path) {
  const size_t begin = path.find(kSnapDirectory);
  if (begin == std::string::npos) return {};
  const std::string snapshot_path = path.substr(0, path.find('/', begin + kSnapDirectory.size()));
  const std::string head_path =
      normalize_path_argument(path.substr(0, begin) + path.substr(snapshot_path.size()));
  // A finding for a file's clones is at PARENT/.snap/*/NAME.
  const std::string clone_path = std::string(head_path).insert(head_path.rfind('/'), "/.snap/*");
  std::vector<cephfs::InodeNumber> inodes = find_head_inodes(plan, head_path);
  for_each_effective_record(plan, {}, [&](const AuditRecord& record) {
    if ((is_record_of_snapshot(record, snapshot_path) || record.path == head_path ||
         record.path == clone_path || record.previous_path == head_path) &&
        !absl::c_linear_search(inodes, record.inode))
      inodes.push_back(record.inode);
  });
  spdlog::info("findings in a snapshot are recorded at {} and at {}; the snapshot itself is not read",
               escape_name(snapshot_path), escape_name(head_path));
  if (inodes.empty()) throw Error("neither of these paths has a finding", ExitCode::kRefused);
  return inodes;
}

// The inodes that the plan removes from `path` or from a directory that has moved, or sends to lost+found.
std::vector<cephfs::InodeNumber> find_former_inodes(const CommittedPlan& plan, const std::string& path) {
  std::vector<cephfs::InodeNumber> inodes;
  for_each_effective_record(plan, {}, [&](const AuditRecord& record) {
    if (record.previous_path == path && !absl::c_linear_search(inodes, record.inode))
      inodes.push_back(record.inode);
  });
  return inodes;
}

// The inodes that have `path` after the plan has moved a directory above it.
std::vector<cephfs::InodeNumber> find_moved_inodes(const CommittedPlan& plan, const std::string& path) {
  const report::RecordSource source = [&](const auto& findings, const report::RecordConsumer& consume) {
    for_each_effective_record(plan, {findings}, consume);
  };
  std::vector<cephfs::InodeNumber> inodes;
  for (const std::string& moved_path :
       report::list_current_subtrees(source, path, report::Departures::kOnlyToLostFound)) {
    if (const auto inode = find_repaired_inode(plan, moved_path)) inodes.push_back(*inode);
  }
  return inodes;
}

// The inodes that had `path` between two renames.
std::vector<cephfs::InodeNumber> find_claiming_inodes(const CommittedPlan& plan, const std::string& path) {
  const cephfs::InodeNumber parent =
      find_repaired_inode(plan, std::filesystem::path(path).parent_path()).value_or(0);
  std::vector<cephfs::InodeNumber> inodes;
  if (parent == 0) return inodes;
  for_each_effective_record(plan, {}, [&](const AuditRecord& record) {
    if (report::has_claim_at(record, parent, path) && !absl::c_linear_search(inodes, record.inode))
      inodes.push_back(record.inode);
  });
  return inodes;
}

// Returns what the findings of the directories above `path` mean for it, the topmost directory first.
std::vector<std::string> describe_ancestors(const CommittedPlan& plan, const std::filesystem::path& path,
                                            bool exists) {
  std::vector<std::string> sentences;
  std::filesystem::path directory;
  for (const std::filesystem::path& name : path.parent_path()) {
    const std::optional<cephfs::InodeNumber> inode = find_repaired_inode(plan, directory /= name);
    if (!inode) break;
    std::set<audit::Finding> findings;
    for_each_effective_record(plan, {.inode = inode},
                              [&](const AuditRecord& record) { findings.insert(record.finding); });
    if (findings.contains(audit::Finding::kAttributesLost))
      sentences.push_back(fmt::format("The directory {} has lost its owner and mode, which can deny access.",
                                      escape_name(directory.native())));
    if (!exists && (findings.contains(audit::Finding::kEntriesMissing) ||
                    findings.contains(audit::Finding::kEntriesUncertain)))
      sentences.push_back(fmt::format("The directory {} may have lost entries whose names are unknown.",
                                      escape_name(directory.native())));
  }
  return sentences;
}

std::string describe_uncertain_subtree(const AuditRecord& subtree) {
  const rules::LostChanges& changes = subtree.lost_changes.value();
  return fmt::format(
      "It lies in {}, {} the damaged journal of rank {} covered. Changes since {} may be lost.",
      escape_name(subtree.path), changes.is_partial ? "a part of which" : "which",
      fmt::join(changes.ranks, " or "),
      changes.start_seconds == 0 ? "an unknown time" : format_time(changes.start_seconds));
}

std::vector<cephfs::InodeNumber> find_path_inodes(const CommittedPlan& plan, const std::string& path,
                                                  const report::UncertainSubtrees& subtrees) {
  for (const auto find_inodes : {find_head_inodes, find_snapshot_inodes, find_former_inodes,
                                 find_moved_inodes, find_claiming_inodes}) {
    if (std::vector<cephfs::InodeNumber> inodes = find_inodes(plan, path); !inodes.empty()) return inodes;
  }
  const AuditRecord* subtree = subtrees.find_covering_subtree(path);
  std::vector<std::string> sentences = describe_ancestors(plan, path, false);
  sentences.push_back(subtree != nullptr ? describe_uncertain_subtree(*subtree)
                                         : "Paths start at the filesystem's root.");
  throw Error(fmt::format("{} does not exist: it is in neither the damaged nor the repaired tree, and no "
                          "finding has it as a last "
                          "known path. {}",
                          escape_name(path), fmt::join(sentences, " ")),
              ExitCode::kRefused);
}

struct Explanation {
  cephfs::InodeNumber inode = 0;
  std::vector<AuditRecord> records;
  std::string path;  // In the repaired tree, or else the last known one. It may be empty.
  const AuditRecord* subtree = nullptr;
  report::InodeNeighbors neighbors;  // These two are for a nameless file.
  std::vector<std::string> fitting_paths;
  std::vector<std::string> caveats;  // Sentences about its ancestors and about earlier recoveries.
};

std::string find_repaired_path(const CommittedPlan& plan, cephfs::InodeNumber inode) {
  if (inode == cephfs::kRootInode) return "/";
  for (const bool is_directory : {false, true}) {
    if (auto location = report::find_inode_location(*plan.datasets, plan.job.get_backend().store,
                                                    plan.job.get_parameters().settings, inode, is_directory))
      return std::move(location->path);
  }
  return "";
}

// `path` is the one by which the operator has named the inode, or empty.
Explanation explain_inode(const CommittedPlan& plan, cephfs::InodeNumber inode, const std::string& path,
                          const report::UncertainSubtrees& subtrees) {
  Explanation explanation{.inode = inode, .path = path};
  const std::string primary_path = find_repaired_path(plan, inode);
  if (!path.empty() && !primary_path.empty() && find_repaired_inode(plan, path) != inode)
    explanation.path = primary_path;
  for_each_effective_record(plan, {.inode = inode}, [&](const AuditRecord& record) {
    explanation.records.push_back(record);
    if (explanation.path.empty())
      explanation.path = record.previous_path.empty() ? record.path : record.previous_path;
    if (record.finding != audit::Finding::kNoBacktrace) return;
    explanation.neighbors = report::NeighborFinder(plan.job.get_backend().store,
                                                   plan.job.get_parameters().settings.data_pools.front())
                                .find_neighbors(inode);
    for (const AuditRecord* subtree : subtrees.list_fitting_subtrees(record))
      explanation.fitting_paths.push_back(escape_name(subtree->path));
  });
  if (explanation.path.empty()) explanation.path = primary_path;
  // An inode's changes are in the journal of its primary dentry's rank, which is that of the parent
  // directory.
  for (const std::string& covered :
       {path, explanation.path, std::filesystem::path(primary_path).parent_path().native()}) {
    if (explanation.subtree == nullptr && !report::is_lost_found_path(covered))
      explanation.subtree = subtrees.find_covering_subtree(covered);
  }
  explanation.caveats = describe_ancestors(plan, explanation.path, true);
  for (const job::RecoveryJob& earlier : list_earlier_jobs_with_losses(plan))
    explanation.caveats.push_back(fmt::format(
        "An earlier recovery had losses. Its findings are shown with `--job {}`.", earlier.get_number()));
  return explanation;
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

void print_records(cephfs::InodeNumber inode, const std::vector<AuditRecord>& records) {
  const AuditRecord* previous = nullptr;
  for (const AuditRecord& record : records) {
    if (previous == nullptr || previous->path != record.path || previous->winner != record.winner) {
      fmt::print("Inode {} ({})\n", format_inode(inode), report::get_type_name(record.file_type));
      if (record.path.starts_with('~') && !record.previous_path.empty()) {
        fmt::print("It was deleted, and only snapshots keep it.\n");
      } else if (!record.path.empty()) {
        fmt::print("Path: {}\n", escape_name(record.path));
      }
      if (!record.previous_path.empty())
        fmt::print("Last known path: {}\n", escape_name(record.previous_path));
      if (!record.claims.empty()) print_claims(record);
    }
    const audit::FindingInfo& info = audit::get_finding_info(record.finding);
    fmt::print("{}: {} {}{}\n", info.code, info.problem, info.action,
               record.detail.empty() ? "" : " (" + record.detail + ")");
    if (const auto& owner = record.likely_ownership)
      fmt::print("  Likely uid:gid: {}\n", report::format_likely_owner(owner->uid, owner->gid));
    if (record.change_seconds != 0 && info.severity == audit::Severity::kLostFound)
      fmt::print("  {} bytes, last changed at {}\n", record.size, format_time(record.change_seconds));
    previous = &record;
  }
}

void print_explanation(const Explanation& explanation) {
  const auto& [inode, records, path, subtree, neighbors, fitting_paths, caveats] = explanation;
  if (!records.empty()) {
    print_records(inode, records);
  } else if (path.empty()) {
    fmt::print("Inode {} does not exist in the repaired tree, and has no finding.\n", format_inode(inode));
  } else {
    fmt::print(
        "{} (inode {}) has no finding: {}. `nsrebuild audit --path` lists the findings below a directory.\n",
        escape_name(path), format_inode(inode),
        subtree == nullptr && caveats.empty() ? "it is intact" : "it is as it was last stored");
  }
  for (const std::string& caveat : caveats) fmt::print("{}\n", caveat);
  if (subtree != nullptr) fmt::print("{}\n", describe_uncertain_subtree(*subtree));
  if (!fitting_paths.empty())
    fmt::print("{}", format_wrapped_list("Its rank and pool fit these subtrees:", fitting_paths));
  if (!neighbors.lower_path.empty())
    fmt::print("The next lower inode with a name is {}\n", escape_name(neighbors.lower_path));
  if (!neighbors.higher_path.empty())
    fmt::print("The next higher inode with a name is {}\n", escape_name(neighbors.higher_path));
}

Json make_explanation_json(const Explanation& explanation) {
  const auto& [inode, records, path, subtree, neighbors, fitting_paths, caveats] = explanation;
  Json document = {{"inode", format_inode(inode)},
                   {"path", path.empty() ? Json() : Json(escape_name(path))},
                   {"uncertain_subtree", subtree == nullptr ? Json() : Json(escape_name(subtree->path))},
                   {"records", Json::array()}};
  for (const AuditRecord& record : records) document["records"].push_back(report::make_record_json(record));
  if (!caveats.empty()) document["caveats"] = caveats;
  if (!fitting_paths.empty()) document["fitting_subtrees"] = fitting_paths;
  if (!neighbors.lower_path.empty()) document["lower_neighbor_path"] = escape_name(neighbors.lower_path);
  if (!neighbors.higher_path.empty()) document["higher_neighbor_path"] = escape_name(neighbors.higher_path);
  return document;
}

void run_explain(const CommonOptions& options, const std::string& target) {
  const CommittedPlan plan(options);
  const report::UncertainSubtrees subtrees = read_uncertain_subtrees(plan);
  const std::optional<cephfs::InodeNumber> target_inode = report::parse_inode(target);
  const std::string path = target_inode ? "" : resolve_path_argument(plan, target);
  Json documents = Json::array();
  for (const cephfs::InodeNumber inode :
       target_inode ? std::vector{*target_inode} : find_path_inodes(plan, path, subtrees)) {
    // The inodes of a path in a snapshot are those outside it.
    const bool is_in_snapshot = path.find(kSnapDirectory) != std::string::npos;
    Explanation explanation = explain_inode(plan, inode, is_in_snapshot ? "" : path, subtrees);
    if (is_in_snapshot && explanation.records.empty())
      explanation.caveats.emplace_back(
          "That is the inode outside snapshots. The snapshot may have another one.");
    if (!options.is_json()) print_explanation(explanation);
    documents.push_back(make_explanation_json(explanation));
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
