#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/progress.h"
#include "cli/request.h"
#include "recovery/verification.h"

namespace nsrebuild::cli {
namespace {

nlohmann::ordered_json make_report_json(const verify::Report& report) {
  auto violations = nlohmann::ordered_json::array();
  for (const verify::Violation& violation : report.violations) {
    violations.push_back({{"code", violation.code},
                          {"inode", fmt::format("{:#x}", violation.inode)},
                          {"detail", violation.detail}});
  }
  return {{"consistent", report.is_consistent()}, {"digest", report.digest},
          {"objects", report.object_count},       {"directories", report.directory_count},
          {"files", report.file_count},           {"violation_counts", report.violation_counts},
          {"violations", std::move(violations)}};
}

void print_report(const verify::Report& report) {
  for (const verify::Violation& violation : report.violations) {
    fmt::print("{} {:#x}: {}\n", violation.code, violation.inode, violation.detail);
  }
  fmt::print("Checked {} objects: {} directories and {} files.\nDigest: {}\n", report.object_count,
             report.directory_count, report.file_count, report.digest);
  if (report.is_consistent()) fmt::print("Every inode is reachable at exactly one path.\n");
}

void run_verify(const CommonOptions& options, const scan::ScanOptions& scan_options) {
  const Connection connection(options);
  ProgressPrinter printer(stderr);
  const verify::Report report = recovery::verify_filesystem(
      connection.get_backend(), options.selector, make_interruptible_worker(options), scan_options,
      [&](const engine::JobStatus& status) { printer.print_progress(status); });
  printer.clear_display();
  if (options.is_json()) {
    print_json(make_report_json(report));
  } else {
    print_report(report);
  }
  if (report.is_consistent()) return;
  std::vector<std::string> counts;
  for (const auto& [code, count] : report.violation_counts)
    counts.push_back(fmt::format("{} {}", count, code));
  throw Error(fmt::format("the tree is inconsistent: {}", fmt::join(counts, ", ")), ExitCode::kInconsistent);
}

}  // namespace

void register_verify_command(CLI::App& app, CommonOptions& options) {
  CLI::App& command = add_command(
      app, options, "verify",
      "Check that every inode of a stopped filesystem is reachable at exactly one path, and print a digest");
  add_worker_options(command, options);
  const auto scan_options = std::make_shared<scan::ScanOptions>();
  add_scan_options(command, *scan_options);
  command.callback([&options, scan_options] { run_verify(options, *scan_options); });
}

}  // namespace nsrebuild::cli
