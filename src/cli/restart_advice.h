// The errors for a corrupt job come from layers that do not know the job's options.
#pragma once

#include "cli/command.h"

namespace nsrebuild::cli {

// If `message` advises `nsrebuild recover --restart` without options, adds those of the newest job, which it
// reads through a new connection. If they are unreadable, it appends the names of the possible options.
std::string complete_restart_advice(std::string message, const CommonOptions& options);

}  // namespace nsrebuild::cli
