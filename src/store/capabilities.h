// Reads the text of cephx capabilities, for the questions that no probe can answer.
#pragma once

#include <set>
#include <string>
#include <string_view>

namespace nsrebuild::store {

// Whether `osd_capabilities` let a client read and write all of the pool `pool_name`, which is tagged with
// `application`.
bool allows_pool_access(std::string_view osd_capabilities, std::string_view pool_name,
                        std::string_view application);

// Whether `osd_capabilities` have a grant, and each grant covers only the filesystem's pools.
bool is_confined_to_pools(std::string_view osd_capabilities, std::string_view filesystem_name,
                          const std::set<std::string>& pool_names);

// Whether `monitor_capabilities` have a grant, and each grant names the filesystem, as `ceph fs authorize`
// writes it.
bool is_confined_to_filesystem(std::string_view monitor_capabilities, std::string_view filesystem_name);

}  // namespace nsrebuild::store
