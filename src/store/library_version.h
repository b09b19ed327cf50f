// Older releases of librados ignore the mtime of an asynchronous write. A publication would then replace the
// object mtimes from which a later recovery takes the times of files.
#pragma once

#include <optional>
#include <string_view>

#include "store/cluster.h"

namespace nsrebuild::store {

// Accepts, for example, "16.2.15" and "16.2.13-5-gabcdef".
std::optional<Release> parse_release(std::string_view version);

// Returns the Ceph version of the loaded librados, such as "16.2.15", or nothing if it does not export one.
std::string_view get_library_version();

// Throws Error(kRefused) if librados of `version` is known to ignore that mtime.
void require_supported_library(std::string_view version);

}  // namespace nsrebuild::store
