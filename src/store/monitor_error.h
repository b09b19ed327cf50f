// Interprets a monitor's answer to a command that failed.
#pragma once

#include <string>
#include <string_view>

#include "store/object_store.h"

namespace nsrebuild::store {

// `status` is the monitor's message. The result has EPERM only if `client_name` lacks a capability, and
// ECANCELED if the monitors refuse the command `prefix` for another reason.
StoreError make_monitor_error(std::string_view prefix, std::string_view client_name, int error_number,
                              std::string status);

}  // namespace nsrebuild::store
