#include "cli/interface_description.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

namespace nsrebuild::cli {
namespace {

// CLI11 hides an option or a command whose group is empty.
constexpr auto kIsVisible = [](const auto* item) { return !item->get_group().empty(); };

// A type name is "TEXT", "TEXT:<validator>", "TEXT:{choice,choice}" or "choice|choice".
void describe_value(const std::string& type_name, OptionDescription& description) {
  description.value_name = type_name.substr(0, type_name.find(':'));
  if (const size_t brace = type_name.find('{'); brace != std::string::npos) {
    description.choices = absl::StrSplit(type_name.substr(brace), absl::ByAnyChar("{,}"), absl::SkipEmpty());
  } else if (description.value_name.find('|') != std::string::npos) {
    description.choices = absl::StrSplit(description.value_name, '|');
  }
}

OptionDescription describe_option(const CLI::Option& option) {
  OptionDescription description{.help = option.get_description(), .is_required = option.get_required()};
  if (option.get_positional()) {
    description.value_name = absl::AsciiStrToUpper(option.get_name());
    return description;
  }
  for (const std::string& name : option.get_snames()) description.names.push_back("-" + name);
  for (const std::string& name : option.get_lnames()) description.names.push_back("--" + name);
  if (option.get_expected_max() == 0) return description;
  describe_value(option.get_type_name(), description);
  if (!option.get_default_str().empty()) description.help += " (default: " + option.get_default_str() + ")";
  return description;
}

}  // namespace

CommandDescription describe_command(const CLI::App& command) {
  CommandDescription description{.name = command.get_name(), .help = command.get_description()};
  for (const CLI::Option* option : command.get_options(kIsVisible)) {
    description.options.push_back(describe_option(*option));
  }
  return description;
}

std::vector<CommandDescription> describe_subcommands(const CLI::App& app) {
  std::vector<CommandDescription> descriptions;
  for (const CLI::App* command : app.get_subcommands(kIsVisible)) {
    descriptions.push_back(describe_command(*command));
  }
  return descriptions;
}

}  // namespace nsrebuild::cli
