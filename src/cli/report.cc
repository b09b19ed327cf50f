#include <dirent.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/effective_findings.h"
#include "cli/job_json.h"
#include "cli/plan_access.h"
#include "cli/summary.h"
#include "planner/losses.h"
#include "planner/missing_entry_report.h"
#include "report/html_report.h"

namespace nsrebuild::cli {
namespace {

void require_written(std::ofstream& file, const std::filesystem::path& path) {
  if (!file.flush()) throw fmt::system_error(errno, "cannot write {}", path.string());
}

// The report names every user's files.
std::ofstream open_private_file(const std::filesystem::path& path) {
  using std::filesystem::perms;
  umask(S_IRWXG | S_IRWXO);
  if (std::filesystem::is_regular_file(path))
    std::filesystem::permissions(path, perms::group_all | perms::others_all,
                                 std::filesystem::perm_options::remove);
  std::ofstream file(path);
  require_written(file, path);
  return file;
}

// The finding counts are those of for_each_effective_record.
nlohmann::ordered_json make_effective_job_json(const CommittedPlan& plan) {
  plan::PlanSummary summary = plan.job.read_plan_summary().value();
  for_each_inherited_record(plan, {}, [&](const rules::AuditRecord& record) {
    ++summary.finding_counts[record.finding];
    const bool is_lost = record.path.empty() || record.path.starts_with("/lost+found");
    const std::string& path = is_lost && !record.previous_path.empty() ? record.previous_path : record.path;
    if (path.empty()) return;
    const std::string name = planner::get_project_name(path, record.file_type == DT_DIR);
    auto project = std::ranges::find(summary.projects, name, &plan::ProjectSummary::name);
    if (project == summary.projects.end()) project = summary.projects.insert(project, {name});
    ++project->finding_counts[record.finding];
    if (record.finding == audit::Finding::kAttributesLost && record.file_type == DT_REG && record.size == 0)
      ++project->possible_symlink_count;
    if (record.finding == audit::Finding::kEntriesMissing)
      project->missing_entry_count += planner::parse_entry_count(record);
  });
  nlohmann::ordered_json document = make_job_json(plan.job);
  document["plan"] = make_summary_json(summary);
  return document;
}

void run_report(const CommonOptions& options, const std::filesystem::path& html_path) {
  const CommittedPlan plan(options);
  const std::filesystem::path csv_path =
      html_path.parent_path() / (html_path.stem().string() + "-lost-found.csv");
  std::ofstream html = open_private_file(html_path);
  std::ofstream csv = open_private_file(csv_path);
  report::write_report(std::bind_front(for_each_effective_record, std::cref(plan)),
                       make_effective_job_json(plan), csv_path.filename(), html, csv);
  require_written(html, html_path);
  require_written(csv, csv_path);
  if (options.is_json()) return print_json({{"html", html_path}, {"csv", csv_path}});
  fmt::print("Wrote {} and {}. Both list file names from the whole filesystem, so only you can read them.\n",
             html_path.string(), csv_path.string());
}

}  // namespace

void register_report_command(CLI::App& app, CommonOptions& options) {
  const auto html_path = std::make_shared<std::string>("nsrebuild-report.html");
  CLI::App& command = add_command(app, options, "report",
                                  "Write an HTML report for the filesystem's users, and lost+found as CSV");
  add_job_option(command, options);
  command.add_option("-o,--output", *html_path, "The HTML file; the CSV file is written beside it")
      ->capture_default_str();
  command.callback([&options, html_path] { run_report(options, *html_path); });
}

}  // namespace nsrebuild::cli
