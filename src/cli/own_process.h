// What this process can contribute to a job.
#pragma once

#include "admin/agent_advertisement.h"
#include "cli/command.h"

namespace nsrebuild::cli {

admin::AgentAdvertisement describe_own_process(const Connection& connection, const CommonOptions& options);

}  // namespace nsrebuild::cli
