#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/job_json.h"
#include "cli/plan_access.h"
#include "report/html_report.h"

namespace nsrebuild::cli {
namespace {

void require_written(std::ofstream& file, const std::filesystem::path& path) {
  if (!file.flush()) throw fmt::system_error(errno, "cannot write {}", path.string());
}

void run_report(const CommonOptions& options, const std::filesystem::path& html_path) {
  const CommittedPlan plan(options);
  const std::filesystem::path csv_path =
      html_path.parent_path() / (html_path.stem().string() + "-lost-found.csv");
  std::ofstream html(html_path);
  require_written(html, html_path);
  std::ofstream csv(csv_path);
  require_written(csv, csv_path);
  report::write_report(*plan.datasets, make_job_json(plan.job), csv_path.filename(), html, csv);
  require_written(html, html_path);
  require_written(csv, csv_path);
  if (options.is_json()) return print_json({{"html", html_path}, {"csv", csv_path}});
  fmt::print("Wrote {} and {}. Both list file names from the whole filesystem.\n", html_path.string(),
             csv_path.string());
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
