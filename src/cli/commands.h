// The commands of nsrebuild. Each is defined in the file of its name, and registered in main.cc.
#pragma once

#include "cli/command.h"

namespace nsrebuild::cli {}  // namespace nsrebuild::cli
