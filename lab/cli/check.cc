#include "lab/checker/checker.h"
#include "lab/cli/commands.h"
#include "lab/cli/lab_filesystem.h"
#include "lab/cli/options.h"

namespace nsrebuild::lab {
namespace {

nlohmann::ordered_json describe_report(const CheckReport& report) {
  auto violations = nlohmann::ordered_json::object();
  for (const auto& [violation, count] : report.violation_counts) {
    violations[std::string(get_violation_name(violation))] = count;
  }
  return {{"files", report.file_count},
          {"directories", report.directory_count},
          {"data_objects", report.data_object_count},
          {"lost_and_found", report.lost_and_found_count},
          {"violations", violations},
          {"examples", report.examples}};
}

}  // namespace

void add_check_command(CLI::App& app, const ConnectionOptions& connection) {
  CLI::App* command = app.add_subcommand(
      "check", "Compare the stored tree with the one that a correct recovery makes of the injected damage");
  const auto options = std::make_shared<ShardOptions>(*command);
  const auto output = std::make_shared<OutputOptions>(*command);
  command->callback([&connection, options, output] {
    LabFilesystem filesystem(connection, options->filesystem_name);
    const CheckReport report =
        check_filesystem(filesystem.get_store(), filesystem.load_namespace_parameters(),
                         filesystem.load_damage_parameters().value_or(DamageParameters{}), options->shard);
    output->print_result(describe_report(report));
    if (!report.violation_counts.empty()) {
      throw Error("the stored tree differs from the expected tree", ExitCode::kInconsistent);
    }
  });
}

}  // namespace nsrebuild::lab
