// The OSD maps that the monitors still keep.
#pragma once

#include "store/ceph_json.h"
#include "store/rados_client.h"

namespace nsrebuild::store {

// Returns null if the monitors have trimmed the map. Without `epoch`, returns the newest.
nlohmann::json read_osd_map(RadosClient& client, std::optional<uint64_t> epoch);

}  // namespace nsrebuild::store
