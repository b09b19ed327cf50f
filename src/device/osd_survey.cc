#include "device/osd_survey.h"

#include <spdlog/spdlog.h>

#include <cerrno>

#include "bluestore/bluefs.h"

namespace nsrebuild::device {

OsdSurvey survey_osds(const DiscoveryOptions& options) {
  OsdSurvey survey;
  for (const auto& [osd, devices] : discover_osds(options)) {
    try {
      bluestore::BlueFs({devices.block, devices.db, devices.wal, {options.cluster_id, osd}})
          .list_current_files();
      survey.readable_osds.insert(osd);
    } catch (const store::StoreError& error) {
      spdlog::debug("osd.{}: {}", osd, error.what());
      if (error.get_error_number() == EOPNOTSUPP) survey.unknown_format_osds.insert(osd);
      if (error.get_error_number() == EBUSY) survey.readable_osds.insert(osd);
    }
  }
  return survey;
}

}  // namespace nsrebuild::device
