// The operator's changes to the MDS map that no command of nsrebuild makes.
#pragma once

#include "lab/simulation/sequence/site.h"

namespace nsrebuild::lab {

store::FilesystemInfo get_mds_map(Site& site);
void update_mds_map(Site& site, const std::function<void(store::FilesystemInfo&)>& update);

// `ceph fs rm` and `ceph fs new --force --recover`. No MDS may hold a rank.
void recreate_mds_map(Site& site);
// `ceph fs set down true` and `ceph fs reset`.
void stop_mds_cleanly(Site& site);

}  // namespace nsrebuild::lab
