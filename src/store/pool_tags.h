// The application tags of a pool, which outlive the MDS map.
#pragma once

#include "store/cluster.h"

namespace nsrebuild::store {

// Returns the name of the filesystem that has, or last had, `pool` as its metadata pool. Empty if none.
inline std::string get_metadata_tag(const PoolInfo& pool) {
  const auto tags = pool.applications.find("cephfs");
  return tags != pool.applications.end() && tags->second.contains("metadata") ? tags->second.at("metadata")
                                                                              : "";
}

}  // namespace nsrebuild::store
