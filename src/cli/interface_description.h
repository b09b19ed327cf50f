// The visible commands and options of a CLI::App, from which the man page and the completion are generated.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

namespace nsrebuild::cli {

struct OptionDescription {
  std::vector<std::string> names;  // With their dashes. Empty for a positional argument.
  std::string value_name;          // Empty for a flag.
  std::vector<std::string> choices;
  std::string help;
  bool is_required = false;
};

struct CommandDescription {
  std::string name;
  std::string help;
  std::vector<OptionDescription> options;
};

// Describes the options of `command`, but not its subcommands.
CommandDescription describe_command(const CLI::App& command);
std::vector<CommandDescription> describe_subcommands(const CLI::App& app);

}  // namespace nsrebuild::cli
