// Exceptions that end a command, and the process exit codes that they map to.
#pragma once

#include <stdexcept>
#include <string>

namespace nsrebuild {

enum class ExitCode {
  kSuccess = 0,
  kFailure = 1,       // An operation failed. Repeating the command resumes the job.
  kUsage = 2,         // The command line is invalid.
  kRefused = 3,       // A precondition does not hold. Nothing was changed.
  kInconsistent = 4,  // A check found a violation.
  kPaused = 5,        // The job was interrupted or declined. Repeating the command resumes it.
};

// An error whose message is written for the operator.
class Error : public std::runtime_error {
 public:
  explicit Error(const std::string& message, ExitCode exit_code = ExitCode::kFailure)
      : std::runtime_error(message), exit_code_(exit_code) {}
  ExitCode get_exit_code() const { return exit_code_; }

 private:
  ExitCode exit_code_;
};

}  // namespace nsrebuild
