#include "store/monitor_error.h"

#include <fmt/format.h>

#include <cerrno>
#include <system_error>

namespace nsrebuild::store {

StoreError make_monitor_error(std::string_view prefix, std::string_view client_name, int error_number,
                              std::string status) {
  // Only the check of a grant's `fsname` reports a missing capability with EPERM.
  if (error_number == EACCES || (error_number == EPERM && status.starts_with("Permission denied"))) {
    status = fmt::format("{} lacks a monitor capability for it ({})", client_name, status);
    error_number = EPERM;
  } else if (error_number == ETIMEDOUT) {
    status = "no monitor quorum answered";
  } else {
    if (status.empty()) status = std::generic_category().message(error_number);
    if (error_number == EPERM) error_number = ECANCELED;
  }
  return {fmt::format("monitor command '{}' failed: {}", prefix, status), error_number};
}

}  // namespace nsrebuild::store
