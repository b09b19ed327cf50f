#include "cli/advice.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <map>
#include <vector>

namespace nsrebuild::cli {
namespace {

constexpr std::string_view kCommandPrefix = "`nsrebuild ";

// By command, the name and the quoted value of each original option that it accepts.
std::map<std::string, std::vector<std::pair<std::string, std::string>>> original_options;
std::string original_command;

// The runbook gives these commands keys that cannot run the others.
bool accepts_restricted_key(std::string_view command) {
  return std::ranges::count(std::array{"status", "audit", "explain", "report", "mount"}, command) > 0;
}

bool is_key_option(const std::pair<std::string, std::string>& option) {
  return option.first == "--id" || option.first == "--keyring";
}

std::string quote_shell_word(const std::string& word) {
  const bool is_literal = !word.empty() && std::ranges::all_of(word, [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("_-./").find(character) != std::string::npos;
  });
  return is_literal ? word : "'" + absl::StrReplaceAll(word, {{"'", "'\\''"}}) + "'";
}

std::string format_missing_options(const std::string& arguments) {
  const std::vector<std::string> words = absl::StrSplit(arguments, ' ');
  const auto options = original_options.find(words.front());
  if (options == original_options.end()) return "";
  std::string text;
  for (const auto& [name, value] : options->second) {
    if (std::ranges::count(words, name) == 0) text += fmt::format(" {} {}", name, value);
  }
  return text;
}

class MessageFormatter : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    output.append(complete_advised_commands({message.payload.data(), message.payload.size()}));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<MessageFormatter>();
  }
};

}  // namespace

void record_original_options(const CLI::App& app) {
  const CLI::App& original = *app.get_subcommands().front();
  original_command = original.get_name();
  for (const char* name : {"--fs", "--state-pool", "--job", "--conf", "--id", "--keyring"}) {
    const CLI::Option* option = original.get_option_no_throw(name);
    if (option == nullptr || option->results().empty()) continue;
    for (const CLI::App* command : app.get_subcommands({})) {
      if (command->get_option_no_throw(name) != nullptr)
        original_options[command->get_name()].emplace_back(name, quote_shell_word(option->results().back()));
    }
  }
}

void omit_restricted_key(const std::function<bool()>& is_key_restricted) {
  if (!accepts_restricted_key(original_command) ||
      std::ranges::none_of(original_options[original_command], is_key_option) || !is_key_restricted())
    return;
  for (auto& [command, options] : original_options) {
    if (!accepts_restricted_key(command)) std::erase_if(options, is_key_option);
  }
}

std::string complete_advised_commands(std::string_view message) {
  std::string text;
  for (size_t begin = 0; (begin = message.find(kCommandPrefix)) != std::string_view::npos;) {
    begin += kCommandPrefix.size();
    const size_t end = message.find('`', begin);
    if (end == std::string_view::npos) break;
    text += message.substr(0, end);
    text += format_missing_options(std::string(message.substr(begin, end - begin))) + "`";
    message.remove_prefix(end + 1);
  }
  return text.append(message);
}

void set_log_prefix(const std::string& prefix) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<MessageFormatter>('*').set_pattern(prefix + "%*");
  spdlog::set_formatter(std::move(formatter));
}

}  // namespace nsrebuild::cli
