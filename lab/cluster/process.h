// Child processes of the lab: short-lived tools, and daemons that outlive the command that started them.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace nsrebuild::lab {

using CommandLine = std::vector<std::string>;

// Runs `command_line` to completion with its output appended to `log_file`. Throws if it fails or times out.
void run_tool(const CommandLine& command_line, const std::filesystem::path& log_file);

// Starts `command_line` in a new session with its output appended to `log_file`.
pid_t spawn_process(const CommandLine& command_line, const std::filesystem::path& log_file);

// Returns whether process `pid` is running with `argument` on its command line. The argument distinguishes
// the process from an unrelated one that reuses its pid.
bool is_process_running(pid_t pid, const std::string& argument);

// Sends SIGKILL to every process and waits until all have exited.
void kill_processes(const std::vector<pid_t>& pids);

}  // namespace nsrebuild::lab
