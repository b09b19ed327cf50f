#include "cli/restart_advice.h"

#include <spdlog/spdlog.h>

#include "job/job_parameters.h"

namespace nsrebuild::cli {
namespace {

constexpr std::string_view kRestartAdvice = "`nsrebuild recover --restart`";

std::optional<job::JobParameters> query_newest_parameters(const CommonOptions& options) {
  try {
    const Connection connection(options);
    const job::Backend backend = connection.get_backend();
    const std::optional<job::JobCounter> counter = job::JobCounter::find(backend, options.selector);
    return counter ? job::read_newest_parameters(backend, *counter) : std::nullopt;
  } catch (const std::exception& error) {
    spdlog::debug("cannot read the job's options: {}", error.what());
    return std::nullopt;
  }
}

}  // namespace

std::string complete_restart_advice(std::string message, const CommonOptions& options) {
  const size_t offset = message.find(kRestartAdvice);
  if (offset == std::string::npos) return message;
  const std::optional<job::JobParameters> parameters = query_newest_parameters(options);
  if (!parameters) return message + "; add --prefer-dentries and --infer-owners if the job had them";
  return message.insert(offset + kRestartAdvice.size() - 1,
                        job::format_planner_options(parameters->settings));
}

}  // namespace nsrebuild::cli
