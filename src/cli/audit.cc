#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/plan_access.h"
#include "cli/standard_output.h"
#include "report/audit_json.h"
#include "report/audit_log.h"

namespace nsrebuild::cli {
namespace {

struct AuditOptions {
  std::vector<std::string> codes;
  std::optional<std::string> inode;
  std::optional<std::string> path;
};

report::AuditFilter make_filter(const AuditOptions& options) {
  report::AuditFilter filter;
  for (const std::string& code : options.codes) {
    const std::optional<audit::Finding> finding = audit::parse_finding_code(code);
    if (!finding)
      throw Error(fmt::format("unknown finding code '{}'; `nsrebuild findings` lists them", code),
                  ExitCode::kUsage);
    filter.findings.insert(*finding);
  }
  if (options.inode) filter.inode = parse_inode_argument(*options.inode);
  return filter;
}

void set_audit_exported(const job::RecoveryJob& job, bool is_exported) {
  try {
    job.get_control_object().update_control(
        [&](job::Control& control) { control.is_audit_exported = is_exported; });
  } catch (const store::StoreError& error) {
    if (error.get_error_number() != EPERM) throw;  // A read-only client may read the log too.
  }
}

std::string format_record_text(const rules::AuditRecord& record) {
  std::string text =
      fmt::format("{} {}", audit::get_finding_info(record.finding).code, report::format_inode(record.inode));
  if (!record.path.empty()) text += " " + escape_name(record.path);
  if (!record.previous_path.empty()) text += fmt::format(" (was {})", escape_name(record.previous_path));
  return record.detail.empty() ? text : text + ": " + record.detail;
}

void run_audit(const CommonOptions& options, const AuditOptions& audit_options, bool prints_text) {
  report::AuditFilter filter = make_filter(audit_options);
  const CommittedPlan plan(options);
  if (audit_options.path) {
    filter.path = resolve_path_argument(plan, *audit_options.path);
    filter.path_inode = find_repaired_inode(plan, *filter.path).value_or(0);
    filter.parent_inode =
        find_repaired_inode(plan, std::filesystem::path(*filter.path).parent_path()).value_or(0);
  }
  const bool is_export = filter.is_empty() && !prints_text && isatty(STDOUT_FILENO) == 0;
  // The shell may just have truncated the file of an earlier export.
  if (is_export) set_audit_exported(plan.job, false);
  bool has_match = false;
  report::for_each_audit_record(*plan.datasets, filter, [&](const rules::AuditRecord& record) {
    has_match = true;
    fmt::print("{}\n", prints_text ? format_record_text(record) : report::make_record_json(record).dump());
  });
  sync_standard_output("the audit log");
  if (!has_match) fmt::print(stderr, "No audit record of job {} matches.\n", plan.job.get_number());
  if (is_export) set_audit_exported(plan.job, true);
}

}  // namespace

void register_audit_command(CLI::App& app, CommonOptions& options) {
  const auto audit_options = std::make_shared<AuditOptions>();
  CLI::App& command = add_command(app, options, "audit", "Print a job's audit log as JSON Lines");
  add_job_option(command, options);
  command.add_option("--code", audit_options->codes, "Only this finding code; repeatable")->delimiter(',');
  command.add_option("--inode", audit_options->inode, "Only this inode: 0x and hex digits, or decimal");
  command.add_option("--path", audit_options->path, "Only what is or was at or below this path");
  command.callback([&options, &command, audit_options] {
    run_audit(options, *audit_options, command.count("--format") > 0 && !options.is_json());
  });
}

}  // namespace nsrebuild::cli
