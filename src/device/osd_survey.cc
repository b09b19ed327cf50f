#include "device/osd_survey.h"

#include <spdlog/spdlog.h>

#include <future>

#include "device/reader_process.h"

namespace nsrebuild::device {

OsdSurvey survey_osds(const DiscoveryOptions& options) {
  std::map<int32_t, std::future<scan::DeviceReply>> replies;
  for (const auto& [osd, devices] : discover_osds(options)) {
    replies[osd] = std::async(std::launch::async, check_osd_devices, devices,
                              bluestore::OsdIdentity{options.cluster_id, osd});
  }
  OsdSurvey survey;
  for (auto& [osd, future] : replies) {
    const scan::DeviceReply reply = future.get();
    if (reply.failure) spdlog::debug("osd.{}: {}", osd, reply.failure_message);
    if (reply.failure == scan::DeviceFailure::kUnknownFormat) survey.unknown_format_osds.insert(osd);
    if (!reply.failure || reply.failure == scan::DeviceFailure::kIncompleteCopy)
      survey.readable_osds.insert(osd);
  }
  return survey;
}

}  // namespace nsrebuild::device
