// Makes the `nsrebuild COMMAND` that a message advises address the same cluster, filesystem and job.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <string_view>

namespace nsrebuild::cli {

// Call it once, after `app` has parsed the command line and before any thread starts.
void record_original_options(const CLI::App& app);

// Omits --id and --keyring from the advised commands that the key cannot run. Call it before any other thread
// logs.
void omit_restricted_key(const std::function<bool()>& is_key_restricted);

// Appends the recorded options to each command in backquotes that accepts and lacks them.
std::string complete_advised_commands(std::string_view message);

// Sets the default logger's pattern to `prefix` and the message with completed commands.
void set_log_prefix(const std::string& prefix);

}  // namespace nsrebuild::cli
