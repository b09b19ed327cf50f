// The program loads the host's librados, which can be of any Ceph release.
#pragma once

#include <optional>
#include <string_view>

#include "store/cluster.h"

namespace nsrebuild::store {

// Accepts, for example, "16.2.15" and "16.2.13-5-gabcdef".
std::optional<Release> parse_release(std::string_view version);

// Returns the Ceph version of the loaded librados, such as "16.2.15", or nothing if it does not export one.
std::string_view get_library_version();

// Throws Error(kRefused) in these cases:
// - librados of `version` ignores the mtime of an asynchronous write. A publication would replace the object
//   mtimes from which a later recovery takes the times of files.
// - The loaded librados lacks a function that the program calls.
// - `version` is unknown or newer than the tested releases, unless NSREBUILD_ALLOW_UNTESTED_LIBRADOS is 1.
//   The C++ interface of librados can change between major releases.
void require_supported_library(std::string_view version);

}  // namespace nsrebuild::store
