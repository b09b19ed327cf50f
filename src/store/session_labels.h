// A text that a process of nsrebuild attaches to its monitor sessions. It needs no pool, and ends with the
// process.
#pragma once

#include <string>
#include <vector>

#include "store/rados.h"

namespace nsrebuild::store {

constexpr char kOwnHostPrefix[] = "nsrebuild@";

// The name that Ceph's tools would use, whatever the label.
const std::string& get_short_host_name();

// Applies to later connections. Call it while the process has none. `label` has no dot.
void set_session_label(const std::string& label);

// Returns the label of each session. Throws StoreError with EPERM if the key may not list the sessions.
std::vector<std::string> list_session_labels(const ConnectionOptions& options);

}  // namespace nsrebuild::store
