// The result of the preflight, for the operator.
#pragma once

#include "admin/preflight.h"

namespace nsrebuild::cli {

// The time estimates assume that each storage server runs as many threads as this process: `thread_count`.
std::string format_preflight(const admin::Preflight& preflight, uint32_t thread_count);

}  // namespace nsrebuild::cli
