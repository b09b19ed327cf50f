#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/path.h"
#include "base/text.h"
#include "cli/commands.h"
#include "cli/effective_findings.h"
#include "cli/job_json.h"
#include "cli/plan_access.h"
#include "report/audit_file.h"
#include "report/report_files.h"

namespace nsrebuild::cli {
namespace {

using Json = nlohmann::ordered_json;
using report::Audience;

constexpr const char* kDefaultHtmlName = "nsrebuild-report.html";

struct ReportOptions {
  std::string output_path = kDefaultHtmlName;
  std::optional<std::string> path;
  std::string split_by;
  std::optional<std::string> audit_path;
};

report::ReportRequest make_request(const ReportOptions& options) {
  report::ReportRequest request{.html_path = options.output_path};
  if (!request.html_path.has_filename()) std::filesystem::create_directories(request.html_path);
  if (std::filesystem::is_directory(request.html_path)) request.html_path /= kDefaultHtmlName;
  if (options.path) request.path = normalize_path_argument(*options.path);
  if (!options.split_by.empty())
    request.audience_kind = options.split_by == "owner" ? Audience::kUser : Audience::kGroup;
  return request;
}

report::ReportResult report_exported_log(report::ReportRequest request, const CommonOptions& options,
                                         const std::string& audit_path) {
  request.for_each_record = std::bind_front(report::for_each_exported_record, audit_path);
  request.input_path = audit_path;
  request.job = {{"filesystem", options.selector.filesystem_name}};
  if (request.path) {
    const auto has_record = [&](const std::string& path) {
      bool is_found = false;
      request.for_each_record({}, [&](const rules::AuditRecord& record) {
        is_found |= is_within_subtree(record.path, path) || is_within_subtree(record.previous_path, path);
      });
      return is_found;
    };
    if (const std::string unescaped = report::unescape_name(*request.path);
        unescaped != *request.path && has_record(unescaped)) {
      request.path = unescaped;
    } else if (!has_record(*request.path)) {
      spdlog::warn("no record is at or below {}, and the export cannot tell whether that path exists",
                   escape_name(*request.path));
    }
  }
  return report::write_reports(request);
}

// The job's document also has the clients' addresses, and paths from the whole tree.
void describe_job(const job::RecoveryJob& job, report::ReportRequest& request) {
  const Json document = make_job_json(job);
  Json stages = Json::array();
  for (const Json& stage : document.at("stages"))
    stages.push_back({{"phase", stage.at("phase")},
                      {"start_time", stage.at("start_time")},
                      {"seconds", stage.at("seconds")}});
  request.job = {{"filesystem", document.at("filesystem")},
                 {"number", document.at("job")},
                 {"phase", document.at("phase")},
                 {"start_time", stages.empty() ? Json() : stages.front().at("start_time")}};
  const plan::LossSummary blocked = job.read_plan_summary().value().losses[plan::LossKind::kBlocked];
  for (const auto& [path, amount] : blocked.directories) request.blocked_counts[path] = amount.count;
  request.statistics = {{"file_count", document.at("plan").at("file_count")},
                        {"directory_count", document.at("plan").at("directory_count")},
                        {"blocked_count", blocked.total.count},
                        {"scan", document.at("scan")},
                        {"stages", std::move(stages)}};
}

// A lost journal may have had the only record of a path.
void require_known_path(const CommittedPlan& plan, const std::string& path) {
  bool has_inherited_record = false;
  if (is_known_path(plan, path) || read_uncertain_subtrees(plan).find_covering_subtree(path) != nullptr)
    return;
  for_each_inherited_record(plan, {.path = path}, [&](const auto&) { has_inherited_record = true; });
  if (has_inherited_record) return;
  throw Error(fmt::format("--path {} is in neither the damaged nor the repaired tree. Paths start at the "
                          "filesystem's root, without a mount point",
                          escape_name(path)),
              ExitCode::kRefused);
}

report::ReportResult report_job(report::ReportRequest request, const CommonOptions& options) {
  const CommittedPlan plan(options);
  if (request.path) require_known_path(plan, *(request.path = resolve_path_argument(plan, *request.path)));
  for (const job::RecoveryJob& earlier : list_earlier_jobs_with_losses(plan)) {
    request.earlier_job_numbers.push_back(earlier.get_number());
    spdlog::warn("the report lacks the losses of an earlier recovery; `nsrebuild report --job {}` has them",
                 earlier.get_number());
  }
  const bool is_split = request.audience_kind != Audience::kUnrestricted;
  request.for_each_record = [&](const std::set<audit::Finding>& findings,
                                const report::RecordConsumer& consume) {
    // Only a recorded path has readers.
    for_each_effective_record(plan, {findings}, consume,
                              is_split ? InheritedPaths::kRecordedInSameParent : InheritedPaths::kCurrent);
  };
  describe_job(plan.job, request);
  request.pool_names = read_pool_names(plan);
  report::NeighborFinder neighbor_finder(plan.job.get_backend().store,
                                         plan.job.get_parameters().settings.data_pools.front());
  request.neighbor_finder = &neighbor_finder;
  report::ReportResult result = report::write_reports(request);
  if (neighbor_finder.is_incomplete())
    spdlog::warn(
        "some nameless files lack the paths of their neighbors; `nsrebuild explain INODE` finds them");
  return result;
}

Json make_files_json(const report::ReportFiles& files) {
  return {{"html", files.html_path}, {"csv", files.lost_found_path}, {"findings_csv", files.findings_path}};
}

void print_split_result(const report::ReportResult& result, const CommonOptions& options) {
  if (result.has_outdated_readers)
    spdlog::warn(
        "the findings of another release are on no page, because they do not say reliably who may see them");
  Json reports = Json::array();
  for (const report::ReportFiles& files : result.reports) {
    const auto [kind, id] = files.audience;
    reports.push_back(make_files_json(files));
    if (kind != Audience::kEveryone)
      reports.back().update({{kind == Audience::kUser ? "uid" : "gid", id}, {"name", files.account_name}});
    if (!options.is_json())
      fmt::print("{}  {}\n", files.html_path.string(),
                 kind == Audience::kEveryone ? "for all others" : files.account_name);
  }
  if (options.is_json())
    return print_json(
        {{"reports", std::move(reports)}, {"unassigned_finding_count", result.unassigned_count}});
  fmt::print(
      "Wrote these {} pages, each with two CSV files. Only you can read them until you hand them out.\n",
      result.reports.size());
  if (result.unassigned_count > 0) {
    fmt::print(
        "Findings that need attention and are on no page, since it is unknown who may see them: {}. The "
        "report without --split-by has them.\n",
        result.unassigned_count);
  }
}

void run_report(const CommonOptions& options, const ReportOptions& own) {
  const report::ReportRequest request = make_request(own);
  const report::ReportResult result =
      own.audit_path ? report_exported_log(request, options, *own.audit_path) : report_job(request, options);
  if (!own.split_by.empty()) return print_split_result(result, options);
  const report::ReportFiles& files = result.reports.front();
  if (options.is_json()) return print_json(make_files_json(files));
  fmt::print(
      "Wrote {}, {} and {}.\nThey list file names from {}, private ones too, so only you can read them. "
      "--split-by gives each user or group its own.\n",
      files.html_path.string(), files.findings_path.string(), files.lost_found_path.string(),
      request.path ? "all of " + escape_name(*request.path) : "the whole filesystem");
}

}  // namespace

void register_report_command(CLI::App& app, CommonOptions& options) {
  const auto own = std::make_shared<ReportOptions>();
  CLI::App& command = add_command(app, options, "report",
                                  "Write an HTML report for the filesystem's users, and its lists as CSV");
  add_job_option(command, options);
  command
      .add_option("-o,--output", own->output_path,
                  "The HTML file, or its directory; the other files are written beside it")
      ->capture_default_str();
  command.add_option("--path", own->path, "Only what is or was at or below this path")->type_name("PATH");
  command
      .add_option("--split-by", own->split_by,
                  "Write a report for each user or group, with only the names that it may see")
      ->check(CLI::IsMember({"owner", "group"}).description(""))
      ->type_name("owner|group");
  command
      .add_option("--from-audit", own->audit_path,
                  "Read this export of `audit` instead of the cluster, as after `cleanup`")
      ->type_name("FILE")
      ->excludes("--job");
  command.callback([&options, own] { run_report(options, *own); });
}

}  // namespace nsrebuild::cli
