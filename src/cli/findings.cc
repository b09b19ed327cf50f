#include <fmt/format.h>

#include "audit/finding.h"
#include "cli/commands.h"

namespace nsrebuild::cli {

void register_findings_command(CLI::App& app) {
  app.add_subcommand("findings", "List the finding codes as a Markdown table")->callback([] {
    fmt::print("| Code | Severity | Problem | Action |\n|---|---|---|---|\n");
    for (const audit::FindingInfo& info : audit::list_findings()) {
      fmt::print("| `{}` | {} | {} | {} |\n", info.code, audit::get_severity_name(info.severity),
                 info.problem, info.action);
    }
  });
}

}  // namespace nsrebuild::cli
