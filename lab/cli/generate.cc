#include "lab/cli/commands.h"
#include "lab/cli/ground_truth.h"
#include "lab/damage/injector.h"

namespace nsrebuild::lab {

void add_generate_command(CLI::App& app, const ConnectionOptions& connection) {
  CLI::App* command = app.add_subcommand(
      "generate",
      "Fail the filesystem and replace its contents with a seeded namespace for all of its ranks");
  const auto options = std::make_shared<ShardOptions>(*command);
  const auto output = std::make_shared<OutputOptions>(*command);
  const auto namespace_options = std::make_shared<NamespaceOptions>(*command);
  command->callback([&connection, options, output, namespace_options] {
    LabFilesystem filesystem(connection, options->filesystem_name);
    NamespaceParameters parameters = namespace_options->get_parameters();
    parameters.rank_count = filesystem.get_info().in_ranks.size();
    parameters.metadata_pool = filesystem.get_info().metadata_pool;
    parameters.data_pool = filesystem.get_info().data_pools.front();
    const nlohmann::ordered_json description = describe_namespace(parameters);  // Validates the parameters.

    filesystem.fail_filesystem();
    if (options->shard.index == 0) filesystem.store_parameters(parameters, std::nullopt);
    const WriteCounts counts =
        write_filesystem(filesystem.get_store(), parameters, {}, filesystem.add_placement(options->shard));
    output->print_result({{"namespace", description},
                          {"written_objects", counts.written_count},
                          {"removed_objects", counts.removed_count}});
  });
}

}  // namespace nsrebuild::lab
