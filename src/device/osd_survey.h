// Finds out which of this host's OSDs a scan could read, from their labels and BlueFS logs.
#pragma once

#include <set>

#include "device/osd_discovery.h"

namespace nsrebuild::device {

struct OsdSurvey {
  std::set<int32_t> readable_osds;
  std::set<int32_t> unknown_format_osds;  // Their devices are accessible.
};

OsdSurvey survey_osds(const DiscoveryOptions& options);

}  // namespace nsrebuild::device
