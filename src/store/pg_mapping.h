// The mapping of PGs to OSDs, computed from an OSD map by Ceph's osdmaptool.
//
// librados has no call for it. `pg dump` needs ceph-mgr, and `pg map` costs the monitors one audited command
// for each PG.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>
#include <vector>

#include "store/object_store.h"

namespace nsrebuild::store {

struct PgMapping {
  int32_t primary_osd = -1;
  int32_t acting_osd_count = 0;
};

// Takes the first OSD for the primary, which is right unless the OSD map overrides it.
PgMapping make_pg_mapping(std::vector<int32_t> acting_osds);

// By PG index. Returns no mappings if osdmaptool is missing or fails.
std::map<uint32_t, PgMapping> compute_pg_mappings(std::string_view encoded_osd_map, PoolId pool);

}  // namespace nsrebuild::store
