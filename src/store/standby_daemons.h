// Which standby MDS daemons the monitors would give a rank of a filesystem.
#pragma once

#include "store/ceph_json.h"
#include "store/cluster.h"

namespace nsrebuild::store {

// Sets the fields of `filesystem` that describe standbys. `standbys` and `mds_map` are parts of `fs dump`.
void add_standbys(const nlohmann::json& standbys, const nlohmann::json& mds_map, FilesystemInfo& filesystem);

}  // namespace nsrebuild::store
