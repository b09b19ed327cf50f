#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/job_json.h"
#include "cli/plan_access.h"
#include "recovery/inherited_evidence.h"
#include "report/html_report.h"
#include "report/path_lookup.h"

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

// The published part of a replaced job stays in the tree, and only that job has its findings.
void for_each_effective_record(const CommittedPlan& plan, const report::AuditFilter& filter,
                               const report::RecordConsumer& consume) {
  std::vector<std::unique_ptr<engine::DatasetReader>> earlier_plans;
  for (const job::RecoveryJob& predecessor : recovery::list_required_predecessors(plan.job))
    earlier_plans.push_back(predecessor.get_engine_job().open_datasets());
  report::for_each_audit_record(*plan.datasets, filter, consume);

  std::vector<engine::DatasetReader*> later_plans{plan.datasets.get()};
  for (const auto& earlier_plan : earlier_plans) {
    report::for_each_audit_record(*earlier_plan, filter, [&](const merge::AuditRecord& record) {
      bool is_repeated = false;
      for (engine::DatasetReader* later_plan : later_plans) {
        report::for_each_audit_record(*later_plan, {{record.finding}, record.inode},
                                      [&](const merge::AuditRecord&) { is_repeated = true; });
      }
      if (!is_repeated &&
          report::find_path_inode(*plan.datasets, plan.job.get_backend().store,
                                  plan.job.get_parameters().settings.metadata_pool, record.path,
                                  report::TreeVersion::kRepaired) == record.inode) {
        consume(record);
      }
    });
    later_plans.push_back(earlier_plan.get());
  }
}

void run_report(const CommonOptions& options, const std::filesystem::path& html_path) {
  const CommittedPlan plan(options);
  const std::filesystem::path csv_path =
      html_path.parent_path() / (html_path.stem().string() + "-lost-found.csv");
  std::ofstream html = open_private_file(html_path);
  std::ofstream csv = open_private_file(csv_path);
  report::write_report(std::bind_front(for_each_effective_record, std::cref(plan)), make_job_json(plan.job),
                       csv_path.filename(), html, csv);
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
