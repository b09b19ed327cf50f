#include "cli/own_process.h"

#include <thread>

#include "device/osd_survey.h"

namespace nsrebuild::cli {

admin::AgentAdvertisement describe_own_process(const Connection& connection, const CommonOptions& options) {
  const std::optional<device::DiscoveryOptions>& discovery = connection.get_discovery_options();
  device::OsdSurvey survey = discovery ? device::survey_osds(*discovery) : device::OsdSurvey{};
  return {.process_id = engine::get_system_runtime().generate_random(),
          .filesystem_name = options.selector.filesystem_name,
          .state_pool_name = options.selector.get_state_pool_name(),
          .build_id = engine::get_build_id(),
          .host = options.worker.host,
          .thread_count = options.worker.thread_count,
          .core_count = std::max(1U, std::thread::hardware_concurrency()),
          .readable_osds = std::move(survey.readable_osds),
          .unknown_format_osds = std::move(survey.unknown_format_osds)};
}

}  // namespace nsrebuild::cli
